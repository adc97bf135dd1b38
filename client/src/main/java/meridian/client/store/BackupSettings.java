package meridian.client.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.port.ObjectStore;
import meridian.transport.process.FolderStore;

/// Where a gateway's automatic backups go, and how often.
///
/// @param store any number of gateways, banks and ledgers may share it. Whoever opened it closes it
/// @param gateway the name by which it knows its own backups. No twin may have it. It is empty for one that is known
///     by its folder's path and its role
public record BackupSettings(ObjectStore store, Duration interval, String gateway) {
    public static final Duration DEFAULT_INTERVAL = Duration.ofMinutes(1);

    public BackupSettings {
        if (!interval.isPositive()) throw new IllegalArgumentException("the interval must be positive");
    }

    public BackupSettings(ObjectStore store, Duration interval) {
        this(store, interval, "");
    }

    /// The default: `data-backups` for a folder `data`.
    public static BackupSettings beside(Path data) {
        return new BackupSettings(FolderStore.madeOnDemand(folderBeside(data)), DEFAULT_INTERVAL);
    }

    /// Whether the banks in this folder have backups that are neither in the default place nor in a store that the
    /// folder has a note of, as after an upgrade.
    public static boolean hasUnnotedStore(Path data) {
        if (!Files.isDirectory(data)) return false;
        try (Stream<Path> listing = Files.list(data)) {
            List<Path> entries = listing.toList();
            return entries.stream().noneMatch(FolderStore::isNoteOfAStore)
                    && entries.stream()
                            .map(bank -> LastBackup.in(bank).read())
                            .anyMatch(last -> last != null && !isBeside(data, last));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Whether the loss of this file's disk may lose the store too.
    public boolean sharesDiskWith(Path file) {
        try {
            return store instanceof FolderStore folder && !folder.outlivesDiskOf(file);
        } catch (IOException _) {
            return true;
        }
    }

    private static boolean isBeside(Path data, Manifest backup) {
        IndexSummary of = backup.ids();
        Path pieces = folderBeside(data).resolve(BackupShelf.piecesOf(of.ledger(), of.bank()));
        return backup.hashes().stream().allMatch(hash -> Files.exists(pieces.resolve(hash.toString())));
    }

    private static Path folderBeside(Path data) {
        Path folder = data.toAbsolutePath().normalize();
        return folder.resolveSibling(folder.getFileName() + "-backups");
    }
}
