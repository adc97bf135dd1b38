package meridian.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import meridian.replica.follower.Departure;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;

/// Sets a node's blocks and states aside when a [Departure] has asked for it. The voting key and its record, the
/// handovers and the evidence stay. The request is removed last, so a start that is cut short is finished by the next.
public final class AbandonedBranch {
    private static final System.Logger LOG = System.getLogger(AbandonedBranch.class.getName());
    private static final String ASIDE = "abandoned-";

    private AbandonedBranch() {}

    /// @param hasDeparted whether the node has just left a branch, of which it may have stored only the roster
    static void setAside(Path data, boolean hasDeparted) {
        try {
            if (!hasDeparted && requestsIn(data).isEmpty()) return;
            try (var _ = FolderLock.acquire(data)) {
                Pinning.voidKept(data);
                for (Path request : requestsIn(data)) {
                    LOG.log(Level.WARNING, "the abandoned branch is kept in " + moveAside(data, Departure.FOLDERS));
                    DurableFiles.delete(request);
                }
            }
        } catch (IOException e) {
            throw new StartupException("disk_failed", "cannot set the abandoned branch in " + data + " aside: " + e);
        }
    }

    /// Leaves a stopped node as if it were wiped, and returns where its files now are. The folder itself stays, since
    /// it may be a mount point or a link to one.
    public static Path setAllAside(Path data) throws IOException {
        try (var _ = FolderLock.acquire(data);
                Stream<Path> files = Files.list(data)) {
            var kept = List.of(
                    FolderLock.FILE_NAME,
                    FolderLock.FORMAT,
                    NewForms.FOLDER_MARK,
                    FourthRules.FOLDER_MARK,
                    FifthRules.PREVIEW_FOLDER_MARK,
                    FifthRules.FOLDER_MARK,
                    "lost+found");
            return moveAside(
                    data,
                    files.map(file -> file.getFileName().toString())
                            .filter(name -> !kept.contains(name) && !name.startsWith(ASIDE))
                            .toList());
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
        while (Files.exists(data.resolve(ASIDE + number))) number++;
        return data.resolve(ASIDE + number);
    }

    private static Path moveAside(Path data, List<String> names) throws IOException {
        Path aside = unusedFolder(data);
        DurableFiles.createFolder(aside);
        for (String name : names) {
            if (Files.exists(data.resolve(name))) DurableFiles.move(data.resolve(name), aside.resolve(name));
        }
        return aside;
    }
}
