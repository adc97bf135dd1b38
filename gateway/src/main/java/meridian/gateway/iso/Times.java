package meridian.gateway.iso;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import meridian.protocol.proof.FeedEntry;

/// Spells the times of a report's entries in UTC, always with milliseconds, so that they sort as text. For one thread.
public final class Times {
    private static final DateTimeFormatter FORM =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private long lastMs = FeedEntry.NO_TIME;
    private String last = "";

    /// Empty for [FeedEntry#NO_TIME].
    public String of(long timeMs) {
        if (timeMs != lastMs) last = timeMs == FeedEntry.NO_TIME ? "" : FORM.format(Instant.ofEpochMilli(timeMs));
        lastMs = timeMs;
        return last;
    }
}
