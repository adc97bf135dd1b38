package meridian.testkit.live;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/// Pays pacs.008 by `submit`.
final class Messages {
    private Messages() {}

    /// Returns the pacs.002, whatever the exit code.
    static String reportOn(LiveCluster cluster, Path folder, String message) throws IOException, InterruptedException {
        Path report = folder.resolve(UUID.randomUUID() + ".xml");
        cluster.run("submit --timeout 60 --report", report, Files.writeString(folder.resolve("message.xml"), message));
        return Files.readString(report);
    }
}
