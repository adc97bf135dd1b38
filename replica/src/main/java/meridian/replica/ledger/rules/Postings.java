package meridian.replica.ledger.rules;

import java.util.Arrays;
import meridian.protocol.proof.Effects;
import meridian.protocol.wire.BigEndian;
import meridian.protocol.wire.Bytes;

/// Collects, for one block, the account's balance after each feed entry. Every rule notes them in the order in which
/// `FeedEntries` lists its entries: the payer's, then the payee's.
final class Postings {
    private static final int MAX_BYTES_PER_EVENT = 2 * Long.BYTES;

    private byte[] balances = new byte[0];
    private int size;

    /// Starts a block, and returns the array that its balances will be in until the next one starts.
    byte[] begin(int operations) {
        int bytes = (operations + Effects.MAX_EXPIRED) * MAX_BYTES_PER_EVENT;
        if (balances.length < bytes) balances = new byte[bytes + bytes / 4];
        size = 0;
        return balances;
    }

    void note(long balance) {
        BigEndian.putLong(balances, size, balance);
        size += Long.BYTES;
    }

    int mark() {
        return size;
    }

    void rewind(int mark) {
        size = mark;
    }

    Bytes take() {
        return new Bytes(Arrays.copyOf(balances, size));
    }
}
