package meridian.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/// When a host is short of CPU, the nodes that nobody waits for give way.
final class Priority {
    static final int BACKGROUND = 19;

    private static final int WATCHER = 12;
    private static final int SESSION_TRIES = 20;
    private static final Duration SESSION_RETRY = Duration.ofMillis(25);

    private Priority() {}

    /// A standby may be seated at any moment, and an ordinary user cannot take a niceness back.
    static int niceness(ProcessKind kind) {
        return kind == ProcessKind.WATCHER ? WATCHER : 0;
    }

    static void yieldSession(Process background) throws InterruptedException {
        for (int i = 0; i < SESSION_TRIES && !applyToSession(BACKGROUND, background.pid()); i++) {
            Thread.sleep(SESSION_RETRY);
        }
    }

    /// Linux may share the CPU between sessions first, and each of our processes has its own, so `nice` alone would
    /// do nothing. The kernel lets an ordinary user change ten sessions a second, so callers repeat this.
    ///
    /// @return whether the session now has that niceness
    static boolean applyToSession(int niceness, long pid) {
        Path group = Path.of("/proc", Long.toString(pid), "autogroup");
        try {
            String current = Files.readString(group).strip();
            if (current.endsWith(" nice " + niceness)) return true;
            // Until the child has left our session, this file stands for the user's whole terminal.
            if (current.equals(Files.readString(Path.of("/proc/self/autogroup")).strip())) return false;
            Files.writeString(group, Integer.toString(niceness));
            return true;
        } catch (IOException unsupportedOrTooSoon) {
            return false;
        }
    }
}
