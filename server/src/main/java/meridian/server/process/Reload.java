package meridian.server.process;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// Takes up one thing anew when its files have changed, and again and again while that fails. For one thread at a time.
public final class Reload {
    private static final System.Logger LOG = System.getLogger(Reload.class.getName());

    private FileStamps taken = FileStamps.UNREAD;
    private volatile @Nullable StartupException refusal;

    /// Whatever `takeUp` throws is a refusal, since no edit of a file may stop a process that pays.
    public void ifChanged(List<Path> files, Runnable takeUp) {
        FileStamps now = FileStamps.of(files);
        StartupException before = refusal;
        if (now.equals(taken) && before == null) return;
        try {
            takeUp.run();
            taken = now;
            refusal = null;
        } catch (RuntimeException failure) {
            StartupException e = failure instanceof StartupException named
                    ? named
                    : new StartupException("bad_settings", files + ": " + failure);
            if (before == null || !Objects.equals(before.getMessage(), e.getMessage()))
                LOG.log(Level.WARNING, "cannot reload: " + e.getMessage());
            refusal = e;
        }
    }

    /// Why the last attempt failed, if it did. Any thread may ask.
    public @Nullable StartupException refusal() {
        return refusal;
    }
}
