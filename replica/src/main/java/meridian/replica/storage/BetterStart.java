package meridian.replica.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/// Watches a node that has started without files which it could not read. If they can be read again and it stands
/// still, it stops, so that its next start has them. The same fault may have struck all who could bring it further.
final class BetterStart {
    static final Duration PAUSE = Duration.ofSeconds(2);

    /// A peer that is only a little further on brings it no blocks for so many looks.
    private static final int LOOKS_WITH_PROGRESS = 15;

    private final String what;
    private final BooleanSupplier hasRecovered;
    private final LongSupplier appendedBytes;
    private long lastBytes;
    private int looksWithProgress;

    BetterStart(String what, BooleanSupplier hasRecovered, LongSupplier appendedBytes) {
        this.what = what;
        this.hasRecovered = hasRecovered;
        this.appendedBytes = appendedBytes;
    }

    void look() {
        long before = lastBytes;
        lastBytes = appendedBytes.getAsLong();
        if (looksWithProgress == LOOKS_WITH_PROGRESS || !hasRecovered.getAsBoolean()) return;
        if (lastBytes == before) {
            String cause = what + " that could not be read at the start can be read now, so start the node again";
            throw new UncheckedIOException(cause, new IOException(cause));
        }
        looksWithProgress++;
    }
}
