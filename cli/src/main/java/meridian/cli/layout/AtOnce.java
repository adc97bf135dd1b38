package meridian.cli.layout;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/// Works on many banks' files at once, so that their syncs overlap. A bank has about twenty.
final class AtOnce {
    private static final int AT_ONCE = 32;

    interface Work<T> {
        T on(String name) throws IOException;
    }

    private AtOnce() {}

    /// The results are in the order of the names.
    ///
    /// The threads are not virtual. In a cold JVM those that wait for a class to be initialized keep their
    /// carriers, and can leave none for the one that holds a lock which the initializer needs.
    static <T> List<T> map(List<String> names, Work<T> work) throws IOException {
        try (var threads = Executors.newFixedThreadPool(AT_ONCE)) {
            List<Future<T>> coming = names.stream()
                    .map(name -> threads.submit(() -> work.on(name)))
                    .toList();
            try {
                var results = new ArrayList<T>();
                for (Future<T> each : coming) results.add(resultOf(each));
                return results;
            } finally {
                coming.forEach(each -> each.cancel(false));
            }
        }
    }

    private static <T> T resultOf(Future<T> coming) throws IOException {
        try {
            return coming.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            if (e.getCause() instanceof UncheckedIOException cause) throw cause.getCause();
            if (e.getCause() instanceof RuntimeException cause) throw cause;
            throw new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("it was interrupted", e);
        }
    }
}
