package meridian.client.store;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// A moment in a gateway's automatic backups.
///
/// @param age since its newest whole backup was taken, or since it started if it has none
/// @param height that this backup reaches, or 0
/// @param pendingBytes what the backup under way has yet to store
/// @param problem why the last attempt failed, or null if it did not
public record BackupStatus(
        Duration age,
        long height,
        long pendingBytes,
        @Nullable String problem) {
    private static final Duration STALE_AFTER = Duration.ofMinutes(30);

    /// The worse of both, at this one's height.
    public BackupStatus with(BackupStatus other) {
        return new BackupStatus(
                age.compareTo(other.age) >= 0 ? age : other.age,
                height,
                pendingBytes + other.pendingBytes,
                problem != null ? problem : other.problem);
    }

    public boolean isStale() {
        return age.compareTo(STALE_AFTER) > 0;
    }
}
