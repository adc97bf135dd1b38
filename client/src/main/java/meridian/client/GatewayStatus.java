package meridian.client;

/// A moment in a gateway's life, for health checks and metrics.
///
/// @param problem why the bank cannot pay through this gateway, or empty if it can: `no_quorum`, `bank_suspended`,
///     `key_not_in_force`, `key_unavailable`, `unknown_rules`, `chain_stuck`, `share_used_up`, `stalled`, `opening`,
///     `halted` or `stopped`
/// @param quorum whether a new certificate arrived recently enough to accept writes
/// @param height the highest certified height seen
/// @param indexedBatches how much of the bank's chain this gateway knows
/// @param chainBatches how long that chain is known to be
/// @param waitingOperations accepted, but not yet signed
/// @param batchesInFlight signed, but not yet certified
/// @param earlyCertificates those that callers were answered from, and that no COMMIT certificate has followed yet
public record GatewayStatus(
        GatewayState state,
        String problem,
        boolean quorum,
        long epoch,
        long height,
        long indexedBatches,
        long chainBatches,
        int waitingOperations,
        int batchesInFlight,
        int earlyCertificates) {
    public boolean canPay() {
        return problem.isEmpty();
    }

    public GatewayStatus withProblem(String other) {
        return new GatewayStatus(
                state,
                other,
                quorum,
                epoch,
                height,
                indexedBatches,
                chainBatches,
                waitingOperations,
                batchesInFlight,
                earlyCertificates);
    }
}
