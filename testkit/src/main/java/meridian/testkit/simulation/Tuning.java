package meridian.testkit.simulation;

import java.time.Duration;
import meridian.client.ClientSettings;
import meridian.protocol.roster.Parameters;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.seat.OrderingSettings;
import meridian.replica.storage.StorageSettings;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// The settings of every process in a run.
public record Tuning(
        OrderingSettings ordering, FollowerSettings follower, ClientSettings client, Parameters parameters) {
    private static final int SEGMENT_BYTES = 16 << 10;

    /// Production's timing for code that is warm from the start, with sizes
    /// so small that a short run fills segments, takes snapshots and pages replies.
    public static final Tuning SMALL = new Tuning(
            new OrderingSettings(Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO), SEGMENT_BYTES),
            FollowerSettings.defaults()
                    .withStorage(
                            new StorageSettings(StorageSettings.Retention.KEEP, SEGMENT_BYTES, 4L * SEGMENT_BYTES, 0))
                    .withSizes(5_000, 1, 16 << 10),
            ClientSettings.DEFAULT,
            Parameters.defaults());

    public Tuning with(OrderingSettings other) {
        return new Tuning(other, follower, client, parameters);
    }

    public Tuning with(FollowerSettings other) {
        return new Tuning(ordering, other, client, parameters);
    }

    public Tuning with(ClientSettings other) {
        return new Tuning(ordering, follower, other, parameters);
    }

    public Tuning with(Parameters other) {
        return new Tuning(ordering, follower, client, other);
    }

    /// For a story about one leader, which then keeps its turn unless it is deposed.
    public Tuning withoutTurns() {
        return with(Span.TURN, Duration.ofMillis(ordering.timing().millis(Span.VIEW)));
    }

    public Tuning with(Span span, Duration value) {
        return with(ordering.with(span, value));
    }
}
