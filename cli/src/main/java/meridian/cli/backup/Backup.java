package meridian.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.RepairableFolder;
import meridian.replica.storage.SnapshotStore;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// A copy of a node's data folder, with a list of its files that is written last.
///
/// A running node need not help. Its snapshots never change, and its logs only grow, with the mark of what is synced
/// at the head of each file, so a copy looks just like the disk after a power loss. The order of the folders makes
/// each part cover whatever the parts before it refer to. The voting key and its record are never copied,
/// and nor is what lies in an object store.
///
/// @param contents what its first check found, which every later one must find too; null until it is sealed
/// @param node whose data it is; null until it is sealed, and in a backup of version 1
record Backup(
        Path folder,
        List<String> files,
        @Nullable String contents,
        @Nullable String node) {
    private static final String LIST = "backup.txt";
    private static final String FORMAT = "meridian-node-backup/2";
    private static final String FIRST_FORMAT = "meridian-node-backup/1";
    private static final String SEALED = "sealed";
    private static final String SEALED_INDEX = "sealed-index";
    private static final List<String> FOLDERS = List.of(
            SEALED, "snapshots", "block-index", "backfill", "blocks", SEALED_INDEX, "epochs", "annals", "evidence", "");

    /// Release 1.0.0 left an empty file named `spare` in the folder of a node with no seat.
    private static final Set<String> OF_THIS_NODE_ALONE = Set.of(FolderLock.FILE_NAME, "spare");

    /// The files at the top of a data folder that are true of every node. The others, such as an archive's promise, are
    /// restored only to the node that wrote them.
    private static final Pattern OF_EVERY_NODE = Pattern.compile(".*/.*|(format|ledger|heap|archived)-.*");

    /// The files that no check of the blocks and the state reads whole.
    private static final Pattern DIGESTED = Pattern.compile("(epochs|annals|evidence)/.*");

    private static final Pattern FILE = Pattern.compile("(" + String.join("/|", FOLDERS) + ")[\\w-][\\w.-]*");

    /// Copies `data` to `folder`, which must be empty or missing.
    ///
    /// @param earlier a backup whose unchanged files are shared by hard links instead of being copied again
    static Backup make(Path data, Path folder, @Nullable Backup earlier) throws IOException {
        if (!Files.isDirectory(data)) throw new CommandFailure("there is no data folder " + data);
        FolderLock.requireWhole(data);
        var copy = new FolderCopy(data, folder, earlier == null ? null : earlier.folder);
        for (String part : FOLDERS) {
            if (part.equals("blocks")) copy.updateLog(part, () -> worthCopying(data, part));
            else copy.update(part, worthCopying(data, part));
            if (part.equals(SEALED_INDEX)) catchUpWithSealing(data, copy);
        }
        return new Backup(folder, copy.files(), null, null);
    }

    /// The sealed segments came first, since they take longest. More have been sealed or uploaded meanwhile.
    private static void catchUpWithSealing(Path data, FolderCopy copy) throws IOException {
        do copy.update(SEALED, worthCopying(data, SEALED));
        while (copy.update(SEALED_INDEX, worthCopying(data, SEALED_INDEX)));
    }

    /// Writes the list, without which the folder is no backup.
    void seal(Hash ledger, String name, String found) throws IOException {
        var lines = Stream.concat(
                Stream.of(String.join(" ", FORMAT, ledger.toString(), name, digest()), found), files.stream());
        DurableFiles.replace(
                folder.resolve(LIST), lines.collect(joining("\n", "", "\n")).getBytes(UTF_8));
    }

    /// Opens a backup that is complete and of this ledger.
    static Backup open(Path folder, Hash ledger) throws IOException {
        if (!Files.isRegularFile(folder.resolve(LIST))) {
            throw new CommandFailure(folder + " is not a node's backup, or was never finished");
        }
        List<String> lines = new String(Files.readAllBytes(folder.resolve(LIST)), UTF_8)
                .lines()
                .toList();
        List<String> head =
                lines.size() < 2 ? List.of() : List.of(lines.getFirst().split(" ", -1));
        boolean isFirstFormat = head.size() == 2 && head.getFirst().equals(FIRST_FORMAT);
        if (!isFirstFormat && (head.size() != 4 || !head.getFirst().equals(FORMAT))) {
            throw new CommandFailure(folder + " is damaged, or of a newer format than " + FORMAT);
        }
        if (!head.get(1).equals(ledger.toString())) throw new CommandFailure(folder + " is a backup of another ledger");
        List<String> files = lines.subList(2, lines.size());
        for (String file : files) {
            if (!FILE.matcher(file).matches()) throw new CommandFailure(folder + " lists the foreign file " + file);
            if (!Files.isRegularFile(folder.resolve(file))) throw new CommandFailure(folder + " has lost " + file);
        }
        var backup = new Backup(folder, files, lines.get(1), isFirstFormat ? null : head.get(2));
        if (!isFirstFormat && !backup.digest().equals(head.get(3))) {
            throw new CommandFailure(
                    "the backup " + folder + " is not sound: its epochs, annals or evidence have changed");
        }
        return backup;
    }

    private String digest() throws IOException {
        var all = new Writer();
        for (String file : files.stream().filter(DIGESTED.asMatchPredicate()).toList()) {
            MessageDigest digest = Sha256.newDigest();
            try (var sink = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
                Files.copy(folder.resolve(file), sink);
            }
            all.text(file).raw(digest.digest());
        }
        return Hash.of(Sha256.newDigest().digest(all.toBytes())).toString();
    }

    /// Copies what may be true of the node of this name into its empty data folder.
    void copyTo(Path data, String name) throws IOException {
        var progress = new Progress();
        for (String part : FOLDERS) SecretFiles.createFolder(data.resolve(part));
        for (String file : files) {
            if (name.equals(node) || OF_EVERY_NODE.matcher(file).matches())
                DurableFiles.copy(folder.resolve(file), data.resolve(file));
            progress.report(() -> "Restoring " + file);
        }
    }

    /// Those that a backup of this folder would have.
    static List<String> filesIn(Path data) throws IOException {
        var files = new ArrayList<String>();
        for (String part : FOLDERS) files.addAll(worthCopying(data, part));
        return files;
    }

    private static List<String> worthCopying(Path data, String part) throws IOException {
        if (!Files.isDirectory(data.resolve(part))) return List.of();
        try (Stream<Path> entries = Files.list(data.resolve(part))) {
            List<String> names = entries.filter(Files::isRegularFile)
                    .map(file -> data.relativize(file).toString())
                    .filter(name -> FILE.matcher(name).matches() && !OF_THIS_NODE_ALONE.contains(name))
                    .filter(name -> !isDraft(part, name) && !name.contains("/" + RepairableFolder.SET_ASIDE))
                    .sorted()
                    .toList();
            return part.equals(SnapshotStore.FOLDER) ? newestSnapshotAmong(names) : names;
        }
    }

    private static List<String> newestSnapshotAmong(List<String> files) {
        String folder = SnapshotStore.FOLDER + "/";
        List<String> names =
                files.stream().map(file -> file.substring(folder.length())).toList();
        return SnapshotStore.newestAmong(names).stream().map(folder::concat).toList();
    }

    /// Whether the file is still being prepared, and is of no use under its present name.
    private static boolean isDraft(String part, String file) {
        return switch (part) {
            case SEALED -> !file.endsWith(".seg");
            case SEALED_INDEX -> !file.endsWith(".page");
            case SnapshotStore.FOLDER, "evidence", "" -> false;
            default -> !file.endsWith(".log");
        };
    }
}
