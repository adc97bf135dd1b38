package meridian.testkit.simulation;

import meridian.client.ClientSettings;
import meridian.protocol.roster.Parameters;
import meridian.replica.consensus.OrderingSettings;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.storage.StorageSettings;

/// The settings of every process in a run.
public record Tuning(
        OrderingSettings ordering, FollowerSettings follower, ClientSettings client, Parameters parameters) {
    private static final int SEGMENT_BYTES = 16 << 10;

    /// Production's timing, with sizes so small that a short run fills segments, takes snapshots and pages replies.
    public static final Tuning SMALL = new Tuning(
            withSegments(OrderingSettings.DEFAULT, SEGMENT_BYTES),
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

    private static OrderingSettings withSegments(OrderingSettings usual, int segmentBytes) {
        return new OrderingSettings(
                usual.blockInterval(),
                usual.idleInterval(),
                usual.heartbeatInterval(),
                usual.tick(),
                usual.baseTimeout(),
                usual.maxTimeout(),
                usual.coldAllowance(),
                segmentBytes);
    }
}
