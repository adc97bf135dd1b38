package meridian.cli.layout;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;

/// Works on many banks' files at once, so that their syncs overlap. A bank has about twenty.
final class AtOnce {
    private static final int AT_ONCE = 32;

    interface Work<T> {
        T on(String name) throws IOException;
    }

    private AtOnce() {}

    /// The results are in the order of the names.
    static <T> List<T> map(List<String> names, Work<T> work) throws IOException {
        try {
            return names.stream()
                    .gather(Gatherers.mapConcurrent(AT_ONCE, name -> unchecked(work, name)))
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private static <T> T unchecked(Work<T> work, String name) {
        try {
            return work.on(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
