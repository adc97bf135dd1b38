package meridian.replica.signing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// What a stopped member had accepted as final. Any of it may be behind a certificate that only a gateway holds: a
/// COMMIT leaves once the decision is synced, and is itself recorded only with the next sync.
public final class DecidedBlocks {
    static final int SEGMENT_BYTES = 4096;

    private DecidedBlocks() {}

    /// The blocks above `height` that lead to its last decision, oldest first, as far back as its journal reaches.
    /// A node without a readable signing record has none. The last may be void, if one before them ends the epoch.
    public static List<Block> above(long height, Platform platform, SignatureScheme scheme) {
        SigningRecord record = SigningRecord.open(platform, scheme, SEGMENT_BYTES);
        if (record == null) return List.of();
        List<Block> journaled = record.takeRecoveredBlocks();
        Marks marks = record.marks();
        record.close();
        // A key signs no COMMIT in an epoch whose handover the block log lacks.
        Certificate<Commit> handover = marks.handover();
        if (handover != null && handover.statement().height() > height)
            return leadingTo(handover.statement().block(), height, journaled);
        return marks.decided() == null ? List.of() : leadingTo(marks.decided().block(), height, journaled);
    }

    /// The key that made those decisions, or null if the node has no readable signing record.
    public static @Nullable PublicKey keyOf(Platform platform, SignatureScheme scheme) {
        SigningRecord record = SigningRecord.open(platform, scheme, SEGMENT_BYTES);
        if (record == null) return null;
        record.close();
        return record.signer().key();
    }

    /// The block `last` and its ancestors above `height`, oldest first, as far back as `among` has them.
    public static List<Block> leadingTo(Hash last, long height, List<Block> among) {
        var byHash = new HashMap<Hash, Block>();
        among.forEach(block -> byHash.put(block.hash(), block));
        var chain = new ArrayList<Block>();
        for (Block block = byHash.get(last);
                block != null && block.height() > height;
                block = byHash.get(block.header().parent())) chain.add(block);
        return List.copyOf(chain.reversed());
    }
}
