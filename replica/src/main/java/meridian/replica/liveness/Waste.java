package meridian.replica.liveness;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.Limits;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.wire.Bytes;

/// What execution had no use for in a final block. It would pass for congestion, and every archive has to keep it.
///
/// @param actBytes of a block with acts that were refused
/// @param batchBytes those that were not next in their bank's chain, or under a key that was not in force
public record Waste(long actBytes, long batchBytes) {
    /// An act costs signature checks, so even the smallest counts for this much.
    private static final int LEAST_ACT_BYTES = 1024;

    /// An honest leader orders batches under a revoked key, and those that follow them, until it has executed the
    /// revocation. A bank can time that as it likes, so batches do not count just after a change to the banks.
    public long bytes(boolean banksJustChanged) {
        return actBytes + (banksJustChanged ? 0 : batchBytes);
    }

    /// The waiting acts that a leader may order next. Any may be refused when its turn comes, so with those that are
    /// in flight they risk no more than it can spare.
    public static List<Bytes> affordable(List<Bytes> waiting, List<Bytes> inFlight, long spareBytes) {
        long left = spareBytes
                - inFlight.stream()
                        .mapToLong(act -> act.size() + LEAST_ACT_BYTES)
                        .sum();
        var acts = new ArrayList<Bytes>();
        for (Bytes act : waiting) {
            if (inFlight.contains(act)) continue;
            left -= act.size() + LEAST_ACT_BYTES;
            if (left < 0 || acts.size() == Limits.BLOCK_ACTS) break;
            acts.add(act);
        }
        return acts;
    }

    public static Waste of(Block block, List<BatchResult> results, int enactedActs) {
        int refusedActs = block.header().acts().size() - enactedActs;
        long actBytes = refusedActs <= 0 ? 0 : block.header().actBytes() + (long) refusedActs * LEAST_ACT_BYTES;
        long batchBytes = 0;
        for (int i = 0; i < results.size(); i++) {
            if (results.get(i).verdict() != BatchResult.Verdict.APPLIED)
                batchBytes += block.batches().get(i).sizeBytes();
        }
        return new Waste(actBytes, batchBytes);
    }
}
