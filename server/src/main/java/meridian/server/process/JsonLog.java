package meridian.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import meridian.transport.process.Fatal;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/// Writes each log record as one line of JSON, so that no text from a peer can pass for a record of its own.
public final class JsonLog extends Formatter {
    private static final JsonFactory JSON = new JsonFactory();
    private static final ScopedValue<Boolean> MUTED = ScopedValue.newInstance();

    private final String process;

    JsonLog(String process) {
        this.process = process;
    }

    /// Sends all of this JVM's logging to standard error, through a [LogQueue]. `-Dmeridian.debug=true` adds the debug
    /// records.
    public static void install(String process) {
        Console.format = new JsonLog(process);
        Logger root = Logger.getLogger("");
        for (Handler handler : root.getHandlers()) root.removeHandler(handler);
        root.addHandler(new Console());
        root.setLevel(Boolean.getBoolean("meridian.debug") ? Level.FINE : Level.INFO);
    }

    /// Runs the work, and drops what it logs on this thread.
    public static void muted(Runnable work) {
        ScopedValue.where(MUTED, true).run(work);
    }

    /// What libraries print goes the same way, so that it cannot block them either.
    static void takeOverStandardStreams() {
        var queued = new PrintStream(new Printed(), true, UTF_8);
        System.setOut(queued);
        System.setErr(queued);
    }

    static void flush() {
        Console.LINES.flush();
    }

    /// How many lines the log's reader was too slow for.
    public static long droppedLines() {
        return Console.LINES.dropped();
    }

    /// False once the reader has left so many audit records unread that more might be dropped.
    public static boolean hasRoomForAudit() {
        return Console.LINES.hasRoomForAudit();
    }

    private static final class Console extends Handler {
        static final LogQueue LINES = LogQueue.writingTo(new FileOutputStream(FileDescriptor.err), Console::drops);
        static volatile JsonLog format = new JsonLog("starting");

        private static byte[] drops(long count) {
            var record = new LogRecord(Level.WARNING, count + " lines were dropped, since the log did not take them");
            record.setLoggerName(JsonLog.class.getName());
            return format.format(record).getBytes(UTF_8);
        }

        @Override
        public void publish(LogRecord record) {
            if (MUTED.isBound()) return;
            byte[] line = format.format(record).getBytes(UTF_8);
            if ("meridian.audit".equals(record.getLoggerName())) LINES.addAudit(line);
            else if (Fatal.class.getName().equals(record.getLoggerName())) LINES.addLast(line);
            else LINES.add(line);
        }

        @Override
        public void flush() {
            LINES.flush();
        }

        @Override
        public void close() {}
    }

    private static final class Printed extends OutputStream {
        @Override
        public void write(int oneByte) {
            Console.LINES.add(new byte[] {(byte) oneByte});
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            Console.LINES.add(Arrays.copyOfRange(bytes, offset, offset + length));
        }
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
