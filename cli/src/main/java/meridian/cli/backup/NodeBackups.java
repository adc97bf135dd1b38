package meridian.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.node.NodeSettings;
import meridian.node.platform.FileDisk;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.ObjectStore;
import meridian.replica.archive.Archive;
import meridian.replica.catchup.ArchivedMark;
import meridian.transport.process.DraftFolder;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import org.jspecify.annotations.Nullable;

/// Makes and restores a node's backups, so that what a kill or a full disk leaves passes for nothing, and the same
/// command finishes it. Each returns what the new folder holds.
final class NodeBackups {
    private NodeBackups() {}

    static String make(NodeSettings node, Genesis genesis, Path folder, @Nullable Backup earlier) throws IOException {
        try (var draft = DraftFolder.of(folder)) {
            Backup backup = Backup.make(node.data(), draft.path(), earlier);
            String contents = BackupCheck.run(backup, genesis, node).contents();
            backup.seal(genesis.hash(), node.name(), contents);
            draft.publish();
            return contents;
        }
    }

    /// The data folder may be a mount point, so it is filled in place, under a mark that keeps a node out.
    static String restore(Backup backup, NodeSettings node, Genesis genesis) throws IOException {
        Path data = node.data();
        Path mark = data.resolve(FolderLock.UNFINISHED_RESTORE);
        try (var _ = FolderLock.acquireToRestore(data)) {
            if (!Files.exists(mark) && !contentsOf(data).isEmpty())
                throw new CommandFailure(data + " is not empty: move it away first");
            if (backup.folder().toRealPath().startsWith(data.toRealPath()))
                throw new CommandFailure("the backup must lie outside " + data);
            BackupCheck.Found found = BackupCheck.run(backup, genesis, node);
            DurableFiles.keep(Files.write(mark, new byte[0]));
            for (Path left : contentsOf(data)) DurableFiles.deleteTree(left);
            backup.copyTo(data, node.name());
            // What the backup lacks may never have been pledged, as in a watcher's.
            if (!node.name().equals(backup.node())) ArchivedMark.ensureIn(FileDisk.at(data));
            boolean hasForgotten = !node.name().equals(backup.node()) && forgetForeignSegments(node, genesis);
            if (!found.unproven().isEmpty()) UnprovenBlocks.drop(found.unproven(), data);
            if (hasForgotten || !found.unproven().isEmpty())
                found = BackupCheck.run(new Backup(data, Backup.filesIn(data), null, null), genesis, node);
            if (!found.unproven().isEmpty())
                throw new CommandFailure(
                        "the backup " + backup.folder() + " is not sound: it has sealed blocks with no certificate");
            DurableFiles.delete(mark);
            return found.contents();
        }
    }

    private static boolean forgetForeignSegments(NodeSettings node, Genesis genesis) {
        try (ObjectStore store = node.openObjectStore()) {
            return Archive.adopt(FileDisk.at(node.data()), store, genesis.hash());
        }
    }

    private static List<Path> contentsOf(Path data) throws IOException {
        var others = Set.of(FolderLock.FILE_NAME, FolderLock.UNFINISHED_RESTORE, "lost+found");
        try (Stream<Path> entries = Files.list(data)) {
            return entries.filter(entry -> !others.contains(entry.getFileName().toString()))
                    .toList();
        }
    }
}
