package meridian.replica.ledger.rules;

import java.util.Arrays;
import java.util.List;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.FeedEntries;
import meridian.protocol.wire.BigEndian;
import meridian.protocol.wire.Bytes;

/// Collects, for one block, the account's balance after each feed entry, and the reference of each hold that ends.
/// Every rule notes them in the order in which
/// `FeedEntries` lists its entries: the payer's, then the payee's.
final class Postings {
    private static final int MAX_BYTES_PER_EVENT = 2 * Long.BYTES;

    private byte[] balances = new byte[0];
    private int size;
    private Reference[] holdReferences = new Reference[0];
    private int holdsEnded;

    /// Starts a block, and returns what lists its entries from the notes, which stay in place until the next one
    /// starts.
    FeedEntries begin(int operations, FeedEntries.Sink sink) {
        int events = operations + Effects.MAX_EXPIRED;
        if (holdReferences.length < events) {
            holdReferences = new Reference[events + events / 4];
            balances = new byte[holdReferences.length * MAX_BYTES_PER_EVENT];
        }
        size = 0;
        holdsEnded = 0;
        Reference[] references = holdReferences;
        return new FeedEntries(balances, position -> references[position], sink);
    }

    void noteEndOfHold(Reference reference) {
        holdReferences[holdsEnded++] = reference;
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

    Effects effects(List<Effects.ExpiredHold> expired, long closedDay) {
        List<Reference> ended = Arrays.asList(holdReferences).subList(0, holdsEnded);
        List<Reference> references = ended.stream().allMatch(Reference::isEmpty) ? List.of() : List.copyOf(ended);
        return new Effects(new Bytes(Arrays.copyOf(balances, size)), expired, closedDay, references);
    }
}
