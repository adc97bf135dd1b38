package meridian.replica.signing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SignatureScheme;
import meridian.replica.port.Platform;

/// What a stopped member had accepted as final. Any of it may be behind a certificate that only a gateway holds: a
/// COMMIT leaves once the decision is synced, and is itself recorded only with the next sync.
public final class DecidedBlocks {
    private static final int SEGMENT_BYTES = 4096;

    private DecidedBlocks() {}

    /// The blocks above `height` that lead to its last decision, oldest first, as far back as its journal reaches. A
    /// node without a readable signing record has none. The last may be void, if one before them ends the epoch.
    public static List<Block> above(long height, Platform platform, SignatureScheme scheme) {
        SigningRecord record = SigningRecord.open(platform, scheme, SEGMENT_BYTES);
        if (record == null) return List.of();
        var byHash = new HashMap<Hash, Block>();
        record.takeRecoveredBlocks().forEach(block -> byHash.put(block.hash(), block));
        Decision last = record.marks().decided();
        record.close();
        var chain = new ArrayList<Block>();
        Block block = last == null ? null : byHash.get(last.block());
        for (;
                block != null && block.height() > height;
                block = byHash.get(block.header().parent())) chain.add(block);
        return List.copyOf(chain.reversed());
    }
}
