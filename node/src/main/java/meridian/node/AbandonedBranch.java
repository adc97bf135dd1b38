package meridian.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.replica.follower.Departure;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;

/// Sets a node's blocks and states aside when a [Departure] has asked for it. The voting key and its record, the
/// handovers and the evidence stay. The request is removed last, so a start that is cut short is finished by the next.
final class AbandonedBranch {
    private static final System.Logger LOG = System.getLogger(AbandonedBranch.class.getName());

    private AbandonedBranch() {}

    static void setAside(Path data) {
        try {
            if (requestsIn(data).isEmpty()) return;
            try (var _ = FolderLock.acquire(data)) {
                for (Path request : requestsIn(data)) {
                    moveTo(data, unusedFolder(data));
                    DurableFiles.delete(request);
                }
            }
        } catch (IOException e) {
            throw new StartupException("disk_failed", "cannot set the abandoned branch in " + data + " aside: " + e);
        }
    }

    private static List<Path> requestsIn(Path data) throws IOException {
        if (!Files.isDirectory(data)) return List.of();
        try (Stream<Path> files = Files.list(data)) {
            return files.filter(file -> file.getFileName().toString().startsWith(Departure.PENDING))
                    .toList();
        }
    }

    private static Path unusedFolder(Path data) {
        int number = 1;
        while (Files.exists(data.resolve("abandoned-" + number))) number++;
        return data.resolve("abandoned-" + number);
    }

    private static void moveTo(Path data, Path aside) throws IOException {
        DurableFiles.createFolder(aside);
        for (String name : Departure.FOLDERS) {
            if (Files.exists(data.resolve(name))) DurableFiles.move(data.resolve(name), aside.resolve(name));
        }
        LOG.log(Level.WARNING, "the abandoned branch is kept in " + aside);
    }
}
