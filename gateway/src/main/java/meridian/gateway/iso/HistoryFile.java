package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.gateway.csv.CsvInput;
import meridian.gateway.iso.AgentHistory.Entry;
import meridian.transport.process.DurableFiles;
import org.apache.commons.csv.CSVFormat;

/// Keeps the [AgentHistory] beside the directory, for all the processes that read that. Unlike an index it is no cache.
///
/// @param spareFolder takes its place if the directory's own folder cannot be written
record HistoryFile(Path directory, Path spareFolder) {
    static final String NAME = "directory-history.csv";

    /// A file lock keeps out other processes, but not this one's other threads.
    private static final Object WRITING = new Object();

    AgentHistory read() throws IOException {
        var entries = new ArrayList<Entry>();
        for (Path file : List.of(directory.resolveSibling(NAME), spareFolder.resolve(NAME))) {
            if (Files.exists(file)) CsvInput.read(file, DirectoryReader.COLUMNS, row -> entries.add(entry(row)));
        }
        return new AgentHistory(entries);
    }

    /// Returns what is stored and then whatever `seen` adds, once that is durable too.
    AgentHistory add(AgentHistory seen) throws IOException {
        AgentHistory stored = read();
        if (stored.then(seen).equals(stored)) return stored;
        Path folder = DirectoryIndex.writableFolder(directory, spareFolder);
        synchronized (WRITING) {
            try (var channel = FileChannel.open(folder.resolve(NAME + ".lock"), CREATE, WRITE);
                    var _ = channel.lock()) {
                AgentHistory all = read().then(seen);
                DurableFiles.replace(folder.resolve(NAME), csv(all));
                return all;
            }
        }
    }

    private static Entry entry(CsvInput.Row row) {
        boolean isBic = row.text("type").equalsIgnoreCase("bic");
        if (!isBic && !row.text("type").equalsIgnoreCase("member")) throw row.failure("the type must be bic or member");
        return new Entry(
                new AgentHistory.Key(isBic, DirectoryReader.agentIn(row, isBic)), row.get("target", name -> name));
    }

    private static byte[] csv(AgentHistory history) {
        var text = new StringBuilder("type,identifier,target\n");
        for (Entry entry : history.entries()) {
            String type = entry.key().isBic() ? "bic" : "member";
            text.append(CSVFormat.DEFAULT.format(type, entry.key().identifier(), entry.bank()))
                    .append('\n');
        }
        return text.toString().getBytes(UTF_8);
    }
}
