package meridian.replica.packing;

import java.util.Arrays;
import meridian.protocol.chain.Limits;

/// Codes a series of encodings that are much alike, each by the bytes in which it differs from the one before.
final class Changes {
    private static final int GROUP = 8;

    private final Column lengths = new Column();
    private byte[] last = new byte[0];

    void write(BitWriter out, byte[] next) {
        if (out.flag(Arrays.equals(next, last))) return;
        lengths.write(out, next.length);
        byte[] before = Arrays.copyOf(last, next.length);
        for (int from = 0; from < next.length; from += GROUP) {
            int to = Math.min(next.length, from + GROUP);
            if (out.flag(Arrays.equals(next, from, to, before, from, to))) continue;
            for (int at = from; at < to; at++) {
                if (!out.flag(next[at] == before[at])) out.bits(next[at], Byte.SIZE);
            }
        }
        last = next;
    }

    /// The caller must not change the result.
    byte[] read(BitReader in) {
        if (in.flag()) return last;
        byte[] next = Arrays.copyOf(last, lengths.readCount(in, Limits.MESSAGE_BYTES));
        for (int from = 0; from < next.length; from += GROUP) {
            if (in.flag()) continue;
            for (int at = from; at < Math.min(next.length, from + GROUP); at++) {
                if (!in.flag()) next[at] = (byte) in.bits(Byte.SIZE);
            }
        }
        last = next;
        return next;
    }
}
