package meridian.replica.liveness;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.Limits;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.replica.flow.LogShares;

/// What a final block should not have held. It would pass for congestion, and every archive has to keep it.
///
/// @param actBytes of a block with acts that were refused
/// @param batchBytes those that were not next in their bank's chain, under a key that was not in force, or
///     beyond their bank's share of the log
public record Waste(long actBytes, long batchBytes) {
    /// An act costs signature checks, so even the smallest counts for this much.
    private static final int LEAST_ACT_BYTES = 1024;

    /// An honest leader orders batches under a revoked key, and those that follow them, until it has executed the
    /// revocation. A bank can time that as it likes, so batches do not count just after a change to the banks. Nor
    /// do they after a change to the parameters, which may have cut the shares of the log.
    public long bytes(boolean termsJustChanged) {
        return actBytes + (termsJustChanged ? 0 : batchBytes);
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

    /// Judges an executed block.
    ///
    /// @param banks their states after the block
    public static Waste of(
            Block block, List<BatchResult> results, int enactedActs, List<BankState> banks, Roster roster) {
        int refusedActs = block.header().acts().size() - enactedActs;
        long actBytes = refusedActs <= 0 ? 0 : block.header().actBytes() + (long) refusedActs * LEAST_ACT_BYTES;
        long batchBytes = 0;
        var applied = new ArrayList<Batch>(results.size());
        for (int i = 0; i < results.size(); i++) {
            Batch batch = block.batches().get(i);
            if (results.get(i).isApplied()) applied.add(batch);
            else batchBytes += batch.sizeBytes();
        }
        batchBytes +=
                LogShares.excessBytes(applied, banks, roster, block.header().timeMillis());
        return new Waste(actBytes, batchBytes);
    }
}
