package meridian.protocol.evidence;

import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Certificate;
import org.jspecify.annotations.Nullable;

/// What a node keeps, beside its block log, so that a fork with an early certificate can be traced to those who caused
/// it. Any method may read the disk.
public interface Records {
    /// Those of a node that has never voted.
    Records NONE = new Records() {
        @Override
        public @Nullable Certificate<?> decision(long epoch) {
            return null;
        }

        @Override
        public @Nullable BlockHeader header(Hash block) {
            return null;
        }

        @Override
        public @Nullable Opening opening(Hash lineage) {
            return null;
        }
    };

    /// The newest finalization or early certificate by which the node decided a block of that epoch.
    @Nullable
    Certificate<?> decision(long epoch);

    /// A header that the block log may lack: one that is not final yet, was undone, or is void.
    @Nullable
    BlockHeader header(Hash block);

    /// An opening on the chain, even if its block has been pruned.
    @Nullable
    Opening opening(Hash lineage);
}
