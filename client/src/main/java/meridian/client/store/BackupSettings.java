package meridian.client.store;

import java.nio.file.Path;
import java.time.Duration;
import meridian.protocol.port.ObjectStore;
import meridian.transport.process.FolderStore;

/// Where a gateway's automatic backups go, and how often.
///
/// @param store any number of gateways, banks and ledgers may share it. Whoever opened it closes it
public record BackupSettings(ObjectStore store, Duration interval) {
    public static final Duration DEFAULT_INTERVAL = Duration.ofMinutes(1);

    public BackupSettings {
        if (!interval.isPositive()) throw new IllegalArgumentException("the interval must be positive");
    }

    /// The default: `data-backups` for a folder `data`.
    public static BackupSettings beside(Path data) {
        Path folder = data.toAbsolutePath().normalize();
        return new BackupSettings(
                FolderStore.madeOnDemand(folder.resolveSibling(folder.getFileName() + "-backups")), DEFAULT_INTERVAL);
    }
}
