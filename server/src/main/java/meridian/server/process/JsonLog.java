package meridian.server.process;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.logging.ConsoleHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/// Writes each log record as one line of JSON, so that no text from a peer can pass for a record of its own.
public final class JsonLog extends Formatter {
    private static final JsonFactory JSON = new JsonFactory();

    private final String process;

    JsonLog(String process) {
        this.process = process;
    }

    /// Sends all of this JVM's logging to standard error. `-Dmeridian.debug=true` adds the debug records.
    public static void install(String process) {
        LogManager.getLogManager().reset();
        var handler = new ConsoleHandler();
        handler.setFormatter(new JsonLog(process));
        handler.setLevel(Level.ALL);
        Logger root = Logger.getLogger("");
        root.addHandler(handler);
        root.setLevel(Boolean.getBoolean("meridian.debug") ? Level.FINE : Level.INFO);
    }

    @Override
    public String format(LogRecord record) {
        var line = new StringWriter();
        try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), line)) {
            json.writeStartObject();
            json.writeStringProperty("time", record.getInstant().toString());
            json.writeStringProperty("level", levelName(record.getLevel()));
            json.writeStringProperty("process", process);
            json.writeStringProperty("message", formatMessage(record));
            json.writeStringProperty("source", record.getLoggerName());
            if (record.getThrown() != null) json.writeStringProperty("stack", stackOf(record.getThrown()));
            json.writeEndObject();
        }
        return line + "\n";
    }

    private static String levelName(Level level) {
        if (level.intValue() >= Level.SEVERE.intValue()) return "error";
        if (level.intValue() >= Level.WARNING.intValue()) return "warning";
        return level.intValue() >= Level.INFO.intValue() ? "info" : "debug";
    }

    private static String stackOf(Throwable thrown) {
        var text = new StringWriter();
        thrown.printStackTrace(new PrintWriter(text));
        return text.toString();
    }
}
