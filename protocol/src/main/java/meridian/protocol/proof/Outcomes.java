package meridian.protocol.proof;

import java.util.Arrays;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Outcome;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The outcomes of one batch's operations, a byte each. They are hashed in groups, which costs almost nothing for
/// each operation and still keeps a receipt small.
public record Outcomes(Bytes codes) implements Writable {
    public static final Outcomes NONE = new Outcomes(new Bytes(new byte[0]));

    /// The most that fit one SHA-256 block, rounded down.
    static final int GROUP = 48;

    public int size() {
        return codes.size();
    }

    public Outcome get(int position) {
        return Outcome.of(codes.array()[position]);
    }

    public Hash root() {
        return tree().root();
    }

    Merkle tree() {
        int groups = Math.ceilDiv(size(), GROUP);
        var leaves = new byte[groups * Hash.BYTES];
        var hasher = Sha256.bulk();
        for (int group = 0; group < groups; group++) {
            int length = Math.min(GROUP, size() - group * GROUP);
            Merkle.leafInto(hasher, codes.array(), group * GROUP, length, leaves, group * Hash.BYTES);
        }
        hasher.flush();
        return new Merkle(leaves);
    }

    /// The group that holds this position.
    Outcomes groupOf(int position) {
        int start = position / GROUP * GROUP;
        return new Outcomes(new Bytes(Arrays.copyOfRange(codes.array(), start, Math.min(size(), start + GROUP))));
    }

    public static Outcomes read(Reader in) {
        return new Outcomes(new Bytes(in.bytes(Limits.BATCH_OPERATIONS)));
    }

    @Override
    public void write(Writer out) {
        out.put(codes);
    }
}
