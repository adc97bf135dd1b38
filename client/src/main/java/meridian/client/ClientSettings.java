package meridian.client;

import java.time.Duration;
import meridian.protocol.chain.Limits;

/// A gateway's sizes and periods. They affect speed, never an answer's truth.
///
/// @param spare do not open at the start, but only once a caller waits and no other gateway writes
/// @param maxBatchOperations only a linked group makes a batch longer
/// @param batchInterval a busy gateway signs a batch that is not full at most this often; an idle one signs at once.
///     It stretches up to threefold while the ledger is slow
/// @param batchTick the time between the moments of the wall clock at which a busy gateway signs, or zero for the
///     batch interval. Gateways with the same tick sign together, so their batches share a block and wake each node
/// once
/// @param windowBatches how many batches may be signed and not yet certified
/// @param maxQueuedOperations beyond this many waiting for the window or the index, writes are refused as overloaded
/// @param resendAfter when no batch has been certified for this long, send them all again and ask what became of them
/// @param quorumTimeout after this long without a new certificate, writes are refused
/// @param hedgeAfter a question that one node has not answered in this time also goes to another
/// @param idHorizon after this long, [StampedIds] are forgotten and answered `expired`. That bounds the index of a bank
///     that uses only those. It is zero by default, for never, so that any resend gets its outcome. Set it when the
///     index outgrows its machine: see `journal/id-horizon.md`
public record ClientSettings(
        boolean spare,

        int maxBatchOperations,
        Duration batchInterval,
        Duration batchTick,
        int windowBatches,
        int maxQueuedOperations,
        Duration resendAfter,
        Duration quorumTimeout,
        Duration hedgeAfter,
        Duration idHorizon) {

    /// Every node checks one signature a batch, and a transfer waits half of this on average.
    public static final Duration BATCH_INTERVAL = Duration.ofMillis(6);

    /// As many as the nodes admit of one bank.
    public static final int MAX_GATEWAYS = 8;

    public static final ClientSettings DEFAULT = new ClientSettings(
            false,
            Limits.BATCH_OPERATIONS,
            BATCH_INTERVAL,
            Duration.ZERO,
            Limits.WINDOW_BATCHES,
            100_000,
            Duration.ofMillis(200),
            Duration.ofSeconds(2),
            Duration.ofMillis(100),
            Duration.ZERO);

    public ClientSettings {

        requireWithin("maxBatchOperations", maxBatchOperations, Limits.BATCH_OPERATIONS);
        requireWithin("windowBatches", windowBatches, Limits.WINDOW_BATCHES);
        requireWithin("maxQueuedOperations", maxQueuedOperations, 10_000_000);
        if (batchInterval.isNegative()
                || batchTick.isNegative()
                || idHorizon.isNegative()
                || !resendAfter.isPositive()
                || !quorumTimeout.isPositive()
                || !hedgeAfter.isPositive()) {
            throw new IllegalArgumentException("a gateway's periods must be positive");
        }
    }

    public ClientSettings withSpare(boolean value) {
        return with(value, maxBatchOperations, batchTick, windowBatches, maxQueuedOperations);
    }

    public ClientSettings withMaxBatchOperations(int value) {
        return with(spare, value, batchTick, windowBatches, maxQueuedOperations);
    }

    public ClientSettings withBatchTick(Duration value) {
        return with(spare, maxBatchOperations, value, windowBatches, maxQueuedOperations);
    }

    public ClientSettings withWindowBatches(int value) {
        return with(spare, maxBatchOperations, batchTick, value, maxQueuedOperations);
    }

    public ClientSettings withMaxQueuedOperations(int value) {
        return with(spare, maxBatchOperations, batchTick, windowBatches, value);
    }

    public ClientSettings withIdHorizon(Duration value) {
        return new ClientSettings(
                spare,
                maxBatchOperations,
                batchInterval,
                batchTick,
                windowBatches,
                maxQueuedOperations,
                resendAfter,
                quorumTimeout,
                hedgeAfter,
                value);
    }

    private ClientSettings with(boolean isSpare, int batch, Duration tick, int window, int queued) {
        return new ClientSettings(
                isSpare, batch, batchInterval, tick, window, queued, resendAfter, quorumTimeout, hedgeAfter, idHorizon);
    }

    private static void requireWithin(String name, int value, int max) {
        if (value < 1 || value > max) throw new IllegalArgumentException(name + " must be from 1 to " + max);
    }
}
