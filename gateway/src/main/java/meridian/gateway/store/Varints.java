package meridian.gateway.store;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// Numbers in as few bytes as they need: seven bits in each, the lowest first.
final class Varints {
    private static final int MORE = 0x80;
    private static final int BITS = 7;

    private Varints() {}

    static void write(Writer out, long... numbers) {
        for (long number : numbers) {
            long rest = number;
            for (; (rest & -MORE) != 0; rest >>>= BITS) out.u8((int) (rest & (MORE - 1)) | MORE);
            out.u8((int) rest);
        }
    }

    static long read(Reader in) {
        long number = 0;
        for (int shift = 0; ; shift += BITS) {
            int next = in.u8();
            number |= (long) (next & (MORE - 1)) << shift;
            if (next < MORE) return number;
        }
    }
}
