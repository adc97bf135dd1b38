package meridian.protocol.operation;

import java.util.UUID;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// Packs one bank's operations. Equal operations give equal bytes, so a retry can be compared by its bytes.
public final class OperationsBuilder {
    /// No operation begins with it.
    private static final int TAG = 0xFF;

    private static final int TAG_BYTES = 3;

    private final int bank;
    private final Writer out;
    private int count;

    public OperationsBuilder(int bank) {
        this(bank, 1);
    }

    public OperationsBuilder(int bank, int expectedCount) {
        this.bank = bank;
        this.out = new Writer(expectedCount * Operations.TRANSFER_BYTES);
    }

    /// Adds a plain transfer without allocating.
    ///
    /// @param toKey the payee's [AccountId#key]
    public OperationsBuilder transfer(long idHigh, long idLow, long fromNumber, long toKey, long amount) {
        if (fromNumber != AccountId.numberOf(fromNumber)) throw new IllegalArgumentException("not an account number");
        count++;
        out.u8(Kind.TRANSFER.ordinal()).i64(idHigh).i64(idLow);
        number(fromNumber).i64(toKey).i64(amount);
        return this;
    }

    /// Adds any operation.
    ///
    /// @throws IllegalArgumentException if it acts on another bank's account or has an impossible
    ///     deadline, or a reference of over 32 bytes; nothing is added then
    public OperationsBuilder add(Operation operation) {
        if (referenceOf(operation).isLongSeal()) throw new IllegalArgumentException("a reference is up to 32 bytes");
        return addSealed(operation);
    }

    /// The same, but a transfer or a cancel may have a [long seal][SealNames]. That needs version 4 of the rules,
    /// and a [CopyCheck] version 5.
    public OperationsBuilder addSealed(Operation operation) {
        switch (operation) {
            case Operation.Transfer transfer -> addTransfer(transfer);
            case Operation.Cancel cancel -> {
                head(cancel, optionFor(cancel.reference()));
                reference(cancel.reference());
            }
            case Operation.AccountChange change -> head(change, 0, change.account());
            case Operation.Hold hold -> addHold(hold);
            case Operation.HoldDecision decision -> {
                head(decision, optionFor(decision.reference()), decision.to())
                        .i64(decision.from().key())
                        .i64(decision.amount());
                id(decision.holdId());
                reference(decision.reference());
            }
            case Operation.Funding funding -> addFunding(funding);
            case Operation.CloseDay close -> head(close, 0).i64(close.day());
        }
        return this;
    }

    public int count() {
        return count;
    }

    public int sizeBytes() {
        return out.size();
    }

    /// For a gateway. An operation has only the number of its own bank's account, so these bytes name the bank too.
    public byte[] packed() {
        return new Writer(TAG_BYTES + out.size()).u8(TAG).u16(bank).raw(bytes()).toBytes();
    }

    /// The operations alone, as in a batch.
    public byte[] bytes() {
        return out.toBytes();
    }

    /// The [#bytes] in either form.
    ///
    /// @throws IllegalArgumentException if they were [#packed] for another bank
    public static byte[] bytesOf(byte[] packed, int bank) {
        if (packed.length < TAG_BYTES) return packed;
        var in = new Reader(packed);
        if (in.u8() != TAG) return packed;
        if (in.u16() != bank) throw new IllegalArgumentException("the operations were packed for another bank");
        return in.raw(in.remaining());
    }

    private void addTransfer(Operation.Transfer transfer) {
        boolean timed = transfer.deadlineMs() != Operation.NO_DEADLINE;
        if (timed) requireTime(transfer.deadlineMs());
        int options = (transfer.linked() ? Layout.LINKED : 0) | (timed ? Layout.DEADLINE : 0);
        CopyCheck check = transfer.check();
        // A transfer's own code is zero.
        if (check != null) options |= Layout.CHECKED_TRANSFER;
        head(transfer, options | optionFor(transfer.reference()), transfer.from());
        out.i64(transfer.to().key()).i64(transfer.amount());
        if (check != null)
            out.u64(check.seen()).i64(check.branch()).u8(check.match().ordinal());
        if (timed) out.i64(transfer.deadlineMs());
        reference(transfer.reference());
    }

    private void addHold(Operation.Hold hold) {
        requireTime(hold.expiresMs());
        head(hold, Layout.DEADLINE | optionFor(hold.reference()), hold.from());
        out.i64(hold.to().key()).i64(hold.amount()).i64(hold.expiresMs());
        reference(hold.reference());
    }

    private void addFunding(Operation.Funding funding) {
        Consent consent = funding.consent();
        if (consent != null) requireTime(consent.expiresMs());
        if ((funding.kind().fields & Layout.ACCOUNT) != 0) head(funding, Layout.REFERENCE, funding.account());
        else
            head(funding, Layout.REFERENCE | (consent == null ? 0 : Layout.DEADLINE))
                    .i64(funding.account().key());
        out.i64(funding.amount());
        if (consent != null) out.i64(consent.expiresMs()).put(consent.signature());
        reference(funding.reference());
    }

    private Writer head(Operation operation, int options, AccountId own) {
        if (own.bank() != bank) throw new IllegalArgumentException("the account belongs to another bank");
        head(operation, options);
        return number(own.number());
    }

    private Writer head(Operation operation, int options) {
        count++;
        out.u8(operation.kind().ordinal() | options);
        return id(operation.id());
    }

    private Writer id(UUID id) {
        return out.i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
    }

    private Writer number(long number) {
        return out.u16((int) (number >>> 32))
                .u16((int) (number >>> 16) & 0xffff)
                .u16((int) number & 0xffff);
    }

    private void reference(Reference reference) {
        if (reference.isEmpty()) return;
        byte[] bytes = reference.bytes();
        out.u8(bytes.length).raw(bytes);
    }

    private static Reference referenceOf(Operation operation) {
        return switch (operation) {
            case Operation.Transfer transfer -> transfer.reference();
            case Operation.Cancel cancel -> cancel.reference();
            case Operation.Hold hold -> hold.reference();
            case Operation.HoldDecision decision -> decision.reference();
            case Operation.Funding funding -> funding.reference();
            case Operation.AccountChange _, Operation.CloseDay _ -> Reference.NONE;
        };
    }

    private static int optionFor(Reference reference) {
        return reference.isEmpty() ? 0 : Layout.REFERENCE;
    }

    private static void requireTime(long timeMs) {
        if (timeMs < 0 || timeMs == Operation.NO_DEADLINE) throw new IllegalArgumentException("deadline out of range");
    }
}
