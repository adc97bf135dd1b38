package meridian.replica.storage;

import java.io.UncheckedIOException;
import meridian.protocol.port.GuardedLoop;
import meridian.replica.port.Platform;

/// A loop whose tasks use the disk. A failed write or sync stops the node with one line that names the cause: after a
/// failed sync nobody knows what the disk holds, and a second sync that succeeds would prove nothing.
public final class DiskLoop extends GuardedLoop {
    private final Platform platform;

    public DiskLoop(Platform platform, String name) {
        super(platform.loop(name));
        this.platform = platform;
    }

    @Override
    protected void run(Runnable task) {
        try {
            task.run();
        } catch (UncheckedIOException e) {
            platform.stop("the data disk failed: " + e.getMessage());
        }
    }
}
