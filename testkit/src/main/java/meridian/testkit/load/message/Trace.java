package meridian.testkit.load.message;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What befell each payment, in one array, so that millions cost the collector nothing. Zero means that a thing has not
/// happened. Each fact has one writer, the payer's thread or the payee's, and nobody else reads it until the load ends.
final class Trace implements Writable {
    private static final Fact[] FACTS = Fact.values();
    private static final int INDEX_BITS = 24;

    /// Times are nanoseconds from the start of the run.
    enum Fact {
        /// How long after it was due the payer came to it.
        PAYER_LATE,
        /// How long it then waited for a connection.
        HELD,
        SENDS,
        STATUS_AT,
        /// An [Ending].
        STATUS,
        STATUS_PLACE,
        STATUS_ID_HIGH,
        STATUS_ID_LOW,

        OFFER_AT,
        OFFER_ID_HIGH,
        OFFER_ID_LOW,
        /// How long after it had thought the payee came to its verdict.
        PAYEE_LATE,
        VERDICT_AT,
        OUTCOME_AT,
        /// An [Ending].
        OUTCOME,
        OUTCOME_PLACE,
        /// A hash of the `ref` under which it was credited.
        CREDIT_REF
    }

    private final long[] cells;

    Trace(int payments) {
        long size = (long) payments * FACTS.length;
        if (size >= Integer.MAX_VALUE
                || size * Long.BYTES > Runtime.getRuntime().maxMemory() / 2) {
            throw new IllegalArgumentException(
                    "the record of %,d payments takes %,d MiB, and may have half of the heap; shorten the run"
                            .formatted(payments, (size * Long.BYTES) >> 20));
        }
        cells = new long[(int) size];
    }

    long get(int payment, Fact fact) {
        return cells[payment * FACTS.length + fact.ordinal()];
    }

    boolean has(int payment, Fact fact) {
        return get(payment, fact) != 0;
    }

    void set(int payment, Fact fact, long value) {
        cells[payment * FACTS.length + fact.ordinal()] = value;
    }

    static long place(long height, int index) {
        return height << INDEX_BITS | index;
    }

    static long heightOf(long place) {
        return place >>> INDEX_BITS;
    }

    static int indexOf(long place) {
        return (int) (place & ((1 << INDEX_BITS) - 1));
    }

    /// Adds what another host wrote.
    void addAll(Reader other) {
        for (int first = 0; first < cells.length; first += FACTS.length) {
            for (int known = other.u32(); known != 0; known &= known - 1)
                cells[first + Integer.numberOfTrailingZeros(known)] = other.i64();
        }
    }

    @Override
    public void write(Writer out) {
        for (int first = 0; first < cells.length; first += FACTS.length) {
            int known = 0;
            for (int fact = 0; fact < FACTS.length; fact++) known |= cells[first + fact] == 0 ? 0 : 1 << fact;
            out.u32(known);
            for (; known != 0; known &= known - 1) out.i64(cells[first + Integer.numberOfTrailingZeros(known)]);
        }
    }
}
