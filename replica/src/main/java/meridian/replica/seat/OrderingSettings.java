package meridian.replica.seat;

import java.time.Duration;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// How one node orders.
public record OrderingSettings(Timing timing, int journalSegmentBytes) {
    public static final OrderingSettings DEFAULT = new OrderingSettings(Timing.DEFAULT, 32 << 20);

    public OrderingSettings with(Timing other) {
        return new OrderingSettings(other, journalSegmentBytes);
    }

    public OrderingSettings with(Span span, Duration value) {
        return with(timing.with(span, value));
    }
}
