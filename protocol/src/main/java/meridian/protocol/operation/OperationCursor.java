package meridian.protocol.operation;

import static meridian.protocol.wire.MalformedException.require;

import java.util.Arrays;
import java.util.UUID;
import meridian.protocol.crypto.Signature;
import meridian.protocol.wire.BigEndian;
import org.jspecify.annotations.Nullable;

/// Walks packed operations without allocating. [#next] checks the structure as it goes, so the bytes
/// may be hostile. A field that the current kind lacks reads as zero.
public final class OperationCursor {
    private static final Kind[] KINDS = Kind.values();
    /// The head byte of a transfer with no options.
    private static final int PLAIN_TRANSFER = Kind.TRANSFER.ordinal();

    /// In [#options], above the bits of the head.
    private static final int CHECKED = 0x100;

    private final int bank;
    private final byte[] packed;
    private int start;
    private int end;
    private int options;
    /// An index into [#KINDS], since storing a reference for each operation would run the collector's barriers.
    private int kindCode = Kind.CANCEL.ordinal();

    private long accountKey;
    private long counterpartyKey;
    private long amount;
    private int holdIdAt;
    private long deadlineMs;
    private int referenceBytes;

    /// A cursor that stands before the first operation of one bank's batch.
    public OperationCursor(int bank, byte[] packed) {
        this.bank = bank;
        this.packed = packed;
    }

    /// Moves to the next operation, or returns false at the end.
    public boolean next() {
        if (end == packed.length) return false;
        start = end;
        if (packed[start] == PLAIN_TRANSFER && packed.length - start >= Operations.TRANSFER_BYTES) readPlainTransfer();
        else readAny();
        return true;
    }

    /// Nearly every operation is one, and this is small enough to be compiled into the caller's loop.
    private void readPlainTransfer() {
        kindCode = PLAIN_TRANSFER;
        options = 0;
        end = start + 1 + Layout.ID_BYTES;
        accountKey = AccountId.key(bank, takeNumber());
        counterpartyKey = takeLong();
        amount = takeLong();
        deadlineMs = Operation.NO_DEADLINE;
        referenceBytes = 0;
    }

    private void readAny() {
        Kind kind = readHead(Byte.toUnsignedInt(packed[start]));
        int checkBytes = isChecked() ? CopyCheck.BYTES : 0;
        require(Layout.fixedBytes(kind, options) + checkBytes <= packed.length - start, "an operation ends too early");
        end = start + 1 + Layout.ID_BYTES;
        accountKey = (kind.fields & Layout.ACCOUNT) == 0 ? 0 : AccountId.key(bank, takeNumber());
        counterpartyKey = (kind.fields & Layout.COUNTERPARTY) == 0 ? 0 : takeLong();
        amount = (kind.fields & Layout.AMOUNT) == 0 ? 0 : takeLong();
        end += checkBytes;
        holdIdAt = end;
        if ((kind.fields & Layout.HOLD_ID) != 0) end += Layout.ID_BYTES;
        deadlineMs = (options & Layout.DEADLINE) == 0 ? Operation.NO_DEADLINE : takeDeadline();
        if (Layout.isSigned(kind, options)) end += Signature.BYTES;
        referenceBytes = (options & Layout.REFERENCE) == 0 ? 0 : takeReference();
        if (isChecked()) requireWellChecked();
    }

    private void requireWellChecked() {
        require(!linked() && hasLongSeal(), "a checked transfer has a long seal, and is not linked");
        require(seen() >= 0 && matchCode() < CopyCheck.Match.BY_CODE.length, "a transfer's check is out of range");
    }

    /// Makes [#next] read the operation at this offset, which [#start] gave earlier.
    public void seek(int offset) {
        end = offset;
    }

    public int bank() {
        return bank;
    }

    /// The offset of the current operation's first byte.
    public int start() {
        return start;
    }

    /// The offset just after its last byte.
    public int end() {
        return end;
    }

    public Kind kind() {
        return KINDS[kindCode];
    }

    public long idHigh() {
        return BigEndian.getLong(packed, start + 1);
    }

    public long idLow() {
        return BigEndian.getLong(packed, start + 1 + Long.BYTES);
    }

    public UUID id() {
        return new UUID(idHigh(), idLow());
    }

    /// The [AccountId#key] of the bank's own account: the payer, or the payee in a decision on a hold.
    public long accountKey() {
        return accountKey;
    }

    /// The [AccountId#key] of the other account, at any bank.
    public long counterpartyKey() {
        return counterpartyKey;
    }

    /// In minor units, and not necessarily positive. For [Kind#CLOSE_DAY], the day.
    public long amount() {
        return amount;
    }

    /// The hold that a post or a void decides.
    public UUID holdId() {
        return new UUID(BigEndian.getLong(packed, holdIdAt), BigEndian.getLong(packed, holdIdAt + Long.BYTES));
    }

    public long deadlineMs() {
        return deadlineMs;
    }

    public boolean linked() {
        return (options & Layout.LINKED) != 0;
    }

    /// Whether it is a transfer with a [CopyCheck], whose fields the next three methods then give.
    public boolean isChecked() {
        return (options & CHECKED) != 0;
    }

    public long seen() {
        return BigEndian.getLong(packed, start + Operations.TRANSFER_BYTES);
    }

    public long branch() {
        return BigEndian.getLong(packed, start + Operations.TRANSFER_BYTES + Long.BYTES);
    }

    public CopyCheck.Match match() {
        return CopyCheck.Match.BY_CODE[matchCode()];
    }

    private int matchCode() {
        return Byte.toUnsignedInt(packed[start + Operations.TRANSFER_BYTES + 2 * Long.BYTES]);
    }

    /// Whether it may be part of a linked group.
    public boolean canBeLinked() {
        return kind() == Kind.TRANSFER && !isChecked();
    }

    public boolean hasLongSeal() {
        return referenceBytes > Reference.MAX_BYTES;
    }

    /// The length of the reference, which is the operation's last field.
    public int referenceBytes() {
        return referenceBytes;
    }

    public Reference reference() {
        return Reference.of(packed, end - referenceBytes, referenceBytes);
    }

    byte referenceTag() {
        return packed[end - referenceBytes];
    }

    long longBeforeEnd(int bytes) {
        return BigEndian.getLong(packed, end - bytes);
    }

    /// The current operation as a value.
    public Operation operation() {
        var own = AccountId.ofKey(accountKey);
        var other = AccountId.ofKey(counterpartyKey);
        Kind kind = kind();
        return switch (kind) {
            case TRANSFER ->
                new Operation.Transfer(
                        id(),
                        own,
                        other,
                        amount,
                        deadlineMs,
                        reference(),
                        linked(),
                        isChecked() ? new CopyCheck(seen(), branch(), match()) : null);
            case CANCEL -> new Operation.Cancel(id(), reference());
            case OPEN, FREEZE, UNFREEZE, CLOSE -> new Operation.AccountChange(kind, id(), own);
            case HOLD -> new Operation.Hold(id(), own, other, amount, deadlineMs, reference());
            case POST_HOLD, VOID_HOLD ->
                new Operation.HoldDecision(kind, id(), holdId(), other, own, amount, reference());
            case APPROVE_ISSUE, APPROVE_REDEEM ->
                new Operation.Funding(kind, id(), other, amount, reference(), consent());
            case ISSUE, REDEEM -> new Operation.Funding(kind, id(), own, amount, reference());
            case CLOSE_DAY -> new Operation.CloseDay(id(), amount);
        };
    }

    private @Nullable Consent consent() {
        if (!Layout.isSigned(kind(), options)) return null;
        int after = start + Layout.fixedBytes(kind(), options);
        return new Consent(deadlineMs, Signature.of(Arrays.copyOfRange(packed, after - Signature.BYTES, after)));
    }

    private Kind readHead(int head) {
        boolean isChecked = (head & Layout.KIND_MASK) == Layout.CHECKED_TRANSFER;
        int code = isChecked ? PLAIN_TRANSFER : head & Layout.KIND_MASK;
        require(code < KINDS.length, "unknown kind of operation");
        kindCode = code;
        Kind kind = KINDS[code];
        options = head & ~Layout.KIND_MASK;
        require((options & ~kind.allowedOptions) == 0, "an operation has an option that its kind does not allow");
        require((kind.requiredOptions & ~options) == 0, "an operation lacks an option that its kind requires");
        if (isChecked) options |= CHECKED;
        return kind;
    }

    private long takeNumber() {
        end += Layout.NUMBER_BYTES;
        // The id lies just before, so eight bytes can be read at once.
        return BigEndian.getLong(packed, end - Long.BYTES) & AccountId.MAX_NUMBER;
    }

    private long takeLong() {
        end += Long.BYTES;
        return BigEndian.getLong(packed, end - Long.BYTES);
    }

    private long takeDeadline() {
        long deadline = takeLong();
        require(deadline >= 0 && deadline != Operation.NO_DEADLINE, "a deadline is out of range");
        return deadline;
    }

    private int takeReference() {
        require(end < packed.length, "an operation ends too early");
        int length = Byte.toUnsignedInt(packed[end++]);
        require(length <= packed.length - end, "an operation ends too early");
        require(
                length > Reference.MAX_BYTES
                        ? kind().canBeSealed() && SealNames.isLongSeal(length, packed[end + Reference.MAX_BYTES])
                        : length > 0,
                "a reference must have 1 to 32 bytes");
        end += length;
        return length;
    }
}
