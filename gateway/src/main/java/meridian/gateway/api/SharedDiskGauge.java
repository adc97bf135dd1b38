package meridian.gateway.api;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.store.BackupSettings;

/// Says whether the loss of a bank's disk may take its backups too. Either disk may hang, so each reading gives what
/// the one before has found.
final class SharedDiskGauge {
    private final BackupSettings backups;
    private final Path data;
    private final AtomicBoolean isLooking = new AtomicBoolean();
    private volatile double found = Double.NaN;

    SharedDiskGauge(BackupSettings backups, Path data) {
        this.backups = backups;
        this.data = data;
    }

    /// 1 or 0, and NaN at first.
    double read() {
        if (isLooking.compareAndSet(false, true))
            Thread.ofPlatform().name("disk-of-backups").daemon().start(this::look);
        return found;
    }

    private void look() {
        try {
            found = backups.sharesDiskWith(data) ? 1 : 0;
        } finally {
            isLooking.set(false);
        }
    }
}
