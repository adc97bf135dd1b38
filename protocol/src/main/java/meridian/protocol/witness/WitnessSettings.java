package meridian.protocol.witness;

import java.time.Duration;

/// The periods and bounds of a [Witness].
///
/// @param gather how long arrivals pile up before the witness is woken for all of them
/// @param tick the pause between rounds of judging and reporting
/// @param patience how long a statement may wait for its height's result before it counts as a stray
/// @param retention how long statements are kept, within `retainedBytes`
/// @param straysPerSecond how many strays of one signer are checked and passed on; twice that may come at once
public record WitnessSettings(
        Duration gather,
        Duration tick,
        Duration patience,
        Duration retention,
        long retainedBytes,
        int straysPerSecond,
        Reported reported) {
    /// The results whose digests it reports.
    public enum Reported {
        EVERY,
        /// A node's latest covers its whole history.
        LATEST,
        NONE
    }

    public static WitnessSettings node() {
        return new WitnessSettings(
                Duration.ofMillis(10),
                Duration.ofMillis(200),
                Duration.ofMillis(800),
                Duration.ofSeconds(60),
                80 << 20,
                32,
                Reported.LATEST);
    }

    /// For a gateway's own, which holds only its last results: see [WitnessPool].
    public static WitnessSettings gateway() {
        return new WitnessSettings(
                Duration.ofMillis(100),
                Duration.ofMillis(200),
                Duration.ofMillis(800),
                Duration.ofSeconds(60),
                32 << 10,
                32,
                Reported.EVERY);
    }

    /// For a [CommonWitness].
    static WitnessSettings common() {
        WitnessSettings node = node();
        return new WitnessSettings(
                Duration.ofMillis(50),
                node.tick,
                node.patience,
                node.retention,
                node.retainedBytes,
                node.straysPerSecond,
                Reported.NONE);
    }
}
