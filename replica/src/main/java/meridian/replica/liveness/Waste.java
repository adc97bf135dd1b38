package meridian.replica.liveness;

import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.proof.BatchResult;

/// What execution had no use for in a final block. It would pass for congestion, and every archive has to keep it.
///
/// @param spentBytes batches that were not next in their bank's chain, and acts that were refused
/// @param revokedBytes batches under a key that was not in force
public record Waste(long spentBytes, long revokedBytes) {
    /// An act costs signature checks, so even the smallest counts for this much.
    private static final int LEAST_ACT_BYTES = 1024;

    /// An honest leader orders batches under a revoked key until it has executed the revocation, and a bank can
    /// time that as it likes. So those do not count just after a change to the banks.
    public long bytes(boolean banksJustChanged) {
        return spentBytes + (banksJustChanged ? 0 : revokedBytes);
    }

    public static Waste of(Block block, List<BatchResult> results, int enactedActs) {
        int refusedActs = block.header().acts().size() - enactedActs;
        long spentBytes = refusedActs <= 0 ? 0 : block.header().actBytes() + (long) refusedActs * LEAST_ACT_BYTES;
        long revokedBytes = 0;
        for (int i = 0; i < results.size(); i++) {
            int bytes = block.batches().get(i).sizeBytes();
            switch (results.get(i).verdict()) {
                case APPLIED -> {}
                case NOT_AT_HEAD -> spentBytes += bytes;
                case KEY_NOT_IN_FORCE -> revokedBytes += bytes;
            }
        }
        return new Waste(spentBytes, revokedBytes);
    }
}
