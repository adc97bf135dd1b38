package meridian.cli.payment;

import java.util.BitSet;
import java.util.UUID;
import meridian.client.Turn;

/// Numbers the requests to one gateway, so that it takes them in order although several are under way. Thread-safe.
public final class Series {
    /// Enough that reading, the ledger and writing all have work.
    public static final int MOST_UNDER_WAY = 6;

    private final long name = UUID.randomUUID().getLeastSignificantBits();
    private final BitSet settled = new BitSet();
    private int issued;

    public synchronized int next() {
        return issued++;
    }

    /// For each attempt anew.
    public synchronized Turn turnOf(int number) {
        boolean isFirstOpen = settled.nextClearBit(0) >= number;
        return new Turn(new UUID(name, number), isFirstOpen ? null : new UUID(name, number - 1));
    }

    /// All of this request has final answers.
    public synchronized void settle(int number) {
        settled.set(number);
    }
}
