package meridian.replica.packing;

import meridian.protocol.wire.MalformedException;

/// Codes a series of unsigned numbers in about as many bits as the recent ones needed: an exponential Golomb code
/// whose order follows their mean width. One instance either writes a series or reads it.
final class Column {
    private static final int FRACTION_BITS = 4;
    /// Each number moves the mean by an eighth of its distance.
    private static final int INERTIA_BITS = 3;

    private static final int HALF = 1 << (FRACTION_BITS - 1);

    private int meanWidth;
    private boolean isFresh = true;

    void write(BitWriter out, long value) {
        int order = order();
        int width = Long.SIZE - Long.numberOfLeadingZeros(value);
        int excess = Math.max(0, width - order);
        out.bits(0, excess);
        out.bits(1, 1);
        // Beyond the order, the highest bit is known to be set.
        out.bits(value, excess == 0 ? order : width - 1);
        learn(width);
    }

    long read(BitReader in) {
        int order = order();
        int width = order;
        while (!in.flag()) MalformedException.require(++width <= Long.SIZE, "a packed number is too wide");
        long value = width == order ? in.bits(order) : 1L << (width - 1) | in.bits(width - 1);
        learn(Long.SIZE - Long.numberOfLeadingZeros(value));
        return value;
    }

    /// A count or length of at most `max`.
    int readCount(BitReader in, int max) {
        long count = read(in);
        MalformedException.require(count >= 0 && count <= max, "a packed count is too large");
        return (int) count;
    }

    private int order() {
        return (meanWidth + HALF) >> FRACTION_BITS;
    }

    private void learn(int width) {
        meanWidth += ((width << FRACTION_BITS) - meanWidth) >> (isFresh ? 0 : INERTIA_BITS);
        isFresh = false;
    }
}
