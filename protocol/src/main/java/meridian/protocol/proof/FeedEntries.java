package meridian.protocol.proof;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.BankOperations;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.proof.FeedEntry.Event;
import meridian.protocol.wire.BigEndian;
import meridian.protocol.wire.MalformedException;

/// Lists a block's [FeedEntry] bytes without allocating for each. Execution hashes them and a node that serves a feed
/// copies them, so the two cannot disagree.
public final class FeedEntries {
    /// Hears each entry in order, and then the time that ends each bank's [FeedSection]. The array is reused.
    @FunctionalInterface
    public interface Sink {
        void entry(int bank, byte[] bytes, int length);

        default boolean wants(int bank) {
            return true;
        }
    }

    private static final int EVENT = 4;
    private static final int PAYEE = 5;
    private static final int ID = 6;
    private static final int ACCOUNT = 22;
    private static final int COUNTERPARTY = 30;
    private static final int AMOUNT = 38;
    private static final int BALANCE = 46;
    private static final int TAIL = 54;

    private final byte[] entry = new byte[TAIL + 1 + SealNames.LONGEST_SEAL_BYTES];
    private final byte[] balances;
    private final IntFunction<Reference> holdReferences;
    private final Sink sink;
    private final BitSet banksWithEntries = new BitSet();
    private int holdsEnded;
    private int balancesRead;
    private int index;
    private int length;

    /// Lists a block in steps: [#addBatch] for each batch, then [#addEndOfBlock].
    ///
    /// @param balances begins with [Effects#balances], of which each step needs only its own to be there yet
    /// @param holdReferences gives [Effects#holdReferences] by position, on the same terms
    public FeedEntries(byte[] balances, IntFunction<Reference> holdReferences, Sink sink) {
        this.holdReferences = holdReferences;
        this.balances = balances;
        this.sink = sink;
    }

    /// Lists the entries of all `banks` banks.
    ///
    /// @throws MalformedException if the results cannot be those of these batches
    public static void list(
            List<? extends BankOperations> batches,
            List<BlockResults.OfBatch> results,
            Effects effects,
            int banks,
            Sink sink) {
        var entries = new FeedEntries(effects.balances().array(), effects::holdReference, sink);
        for (int i = 0; i < batches.size(); i++)
            entries.addBatch(batches.get(i), results.get(i).outcomes());
        entries.addEndOfBlock(effects, banks);
    }

    /// Whether more than a section's time follows this position.
    static boolean hasEntry(byte[] packed, int at) {
        return packed.length - at > Long.BYTES;
    }

    static long indexOf(byte[] packed, int at) {
        return BigEndian.getLong(packed, at) >>> Integer.SIZE;
    }

    /// Of the two accounts of the entry that begins at this position.
    static int higherBank(byte[] packed, int at) {
        return Math.max(
                AccountId.bankOf(BigEndian.getLong(packed, at + ACCOUNT)),
                AccountId.bankOf(BigEndian.getLong(packed, at + COUNTERPARTY)));
    }

    /// Where the entry that begins at this position ends.
    static int endOfEntry(byte[] packed, int at) {
        int reference = at + TAIL + (packed[at + EVENT] == Event.HOLD_PLACED.ordinal() ? Long.BYTES : 0);
        MalformedException.require(reference < packed.length, "a feed entry is cut short");
        return reference + 1 + Byte.toUnsignedInt(packed[reference]);
    }

    public void addEndOfBlock(Effects effects, int banks) {
        effects.expired().forEach(this::addExpiry);
        if (effects.closedDay() != 0) addEndOfDay(effects.closedDay(), banks);
        if (effects.timeMs() != 0) addTime(effects.timeMs());
        MalformedException.require(balancesRead == effects.balances().size(), "more balances than entries");
        MalformedException.require(holdsEnded >= effects.holdReferences().size(), "more references than holds");
    }

    public void addBatch(BankOperations batch, Outcomes outcomes) {
        var operation = new OperationCursor(batch.bank(), batch.operations());
        for (byte outcome : outcomes.codes().array()) {
            operation.next();
            if (outcome == Outcome.APPLIED.code()) addOperation(operation, batch.operations());
            index++;
        }
    }

    private void addOperation(OperationCursor operation, byte[] packed) {
        long own = operation.accountKey();
        long other = operation.counterpartyKey();
        switch (operation.kind()) {
            case TRANSFER -> describe(Event.TRANSFER, operation, packed).sendBoth(own, other);
            case HOLD -> describe(Event.HOLD_PLACED, operation, packed).sendBoth(own, other);
            case POST_HOLD -> describeDecision(Event.HOLD_POSTED, operation).sendBoth(other, own);
            case VOID_HOLD -> describeDecision(Event.HOLD_VOIDED, operation).sendBoth(other, own);
            case ISSUE -> describe(Event.ISSUE, operation, packed).send(own, own, true);
            case REDEEM -> describe(Event.REDEEM, operation, packed).send(own, own, false);
            case CANCEL, OPEN, FREEZE, UNFREEZE, CLOSE, APPROVE_ISSUE, APPROVE_REDEEM, CLOSE_DAY -> {}
        }
    }

    private void addExpiry(Effects.ExpiredHold hold) {
        begin(
                Event.HOLD_EXPIRED,
                hold.id().getMostSignificantBits(),
                hold.id().getLeastSignificantBits(),
                hold.amount());
        addHoldReference();
        sendBoth(hold.fromKey(), hold.toKey());
        index++;
    }

    private void addEndOfDay(long day, int banks) {
        begin(Event.DAY_CLOSED, 0, 0, day);
        setSide(0, 0, false, 0);
        for (int bank = 0; bank < banks; bank++) {
            if (sink.wants(bank)) sendTo(bank);
        }
    }

    private void addTime(long timeMs) {
        BigEndian.putLong(entry, 0, timeMs);
        for (int bank = banksWithEntries.nextSetBit(0); bank >= 0; bank = banksWithEntries.nextSetBit(bank + 1))
            sink.entry(bank, entry, Long.BYTES);
    }

    private void sendTo(int bank) {
        banksWithEntries.set(bank);
        sink.entry(bank, entry, length);
    }

    private FeedEntries describe(Event event, OperationCursor operation, byte[] packed) {
        begin(event, operation.idHigh(), operation.idLow(), operation.amount());
        int at = TAIL;
        if (event == Event.HOLD_PLACED) {
            BigEndian.putLong(entry, at, operation.deadlineMs());
            at += Long.BYTES;
        }
        int referenceBytes = operation.referenceBytes();
        entry[at++] = (byte) referenceBytes;
        if (referenceBytes > 0) System.arraycopy(packed, operation.end() - referenceBytes, entry, at, referenceBytes);
        length = at + referenceBytes;
        return this;
    }

    private FeedEntries describeDecision(Event event, OperationCursor operation) {
        var hold = operation.holdId();
        begin(event, hold.getMostSignificantBits(), hold.getLeastSignificantBits(), operation.amount());
        addHoldReference();
        return this;
    }

    private void addHoldReference() {
        Reference reference = holdReferences.apply(holdsEnded++);
        if (reference.isEmpty()) return;
        byte[] bytes = reference.encoded();
        System.arraycopy(bytes, 0, entry, TAIL, bytes.length);
        length = TAIL + bytes.length;
    }

    /// Writes what both sides' entries share, with an empty reference.
    private void begin(Event event, long idHigh, long idLow, long amount) {
        BigEndian.putInt(entry, 0, index);
        entry[EVENT] = (byte) event.ordinal();
        BigEndian.putLong(entry, ID, idHigh);
        BigEndian.putLong(entry, ID + Long.BYTES, idLow);
        BigEndian.putLong(entry, AMOUNT, amount);
        entry[TAIL] = 0;
        length = TAIL + 1;
    }

    private void sendBoth(long fromKey, long toKey) {
        send(fromKey, toKey, false);
        send(toKey, fromKey, true);
    }

    private void send(long accountKey, long counterpartyKey, boolean payee) {
        MalformedException.require(balances.length - balancesRead >= Long.BYTES, "fewer balances than entries");
        long balance = BigEndian.getLong(balances, balancesRead);
        balancesRead += Long.BYTES;
        if (!sink.wants(AccountId.bankOf(accountKey))) return;
        setSide(accountKey, counterpartyKey, payee, balance);
        sendTo(AccountId.bankOf(accountKey));
    }

    private void setSide(long accountKey, long counterpartyKey, boolean payee, long balance) {
        entry[PAYEE] = (byte) (payee ? 1 : 0);
        BigEndian.putLong(entry, ACCOUNT, accountKey);
        BigEndian.putLong(entry, COUNTERPARTY, counterpartyKey);
        BigEndian.putLong(entry, BALANCE, balance);
    }
}
