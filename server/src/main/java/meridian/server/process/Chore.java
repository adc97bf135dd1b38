package meridian.server.process;

import java.time.Duration;

/// Light work that is repeated on a thread of its own, until it is closed.
public final class Chore implements AutoCloseable {
    @FunctionalInterface
    public interface Step {
        /// Returns the pause before the next.
        Duration run() throws InterruptedException;
    }

    private final Thread thread;

    public Chore(String name, Step step) {
        thread = Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                while (true) Thread.sleep(step.run());
            } catch (InterruptedException _) {
                // It has been closed.
            }
        });
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
