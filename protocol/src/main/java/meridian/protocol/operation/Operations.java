package meridian.protocol.operation;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;

/// A batch's operations, packed side by side, and the Merkle tree that has one leaf for each.
public final class Operations {
    /// The size of a transfer with no deadline and no reference.
    public static final int TRANSFER_BYTES = 39;

    public static final int MIN_BYTES = 17;
    /// Of one with no long seal.
    public static final int MAX_TRANSFER_BYTES = 80;
    /// A checked transfer with the longest seal.
    public static final int MAX_BYTES =
            MAX_TRANSFER_BYTES - Reference.MAX_BYTES + SealNames.LONGEST_SEAL_BYTES + CopyCheck.BYTES;

    private Operations() {}

    /// The root that a batch's header signs.
    ///
    /// @throws MalformedException unless the bytes are exactly `count` well-formed operations
    public static Hash root(byte[] packed, int count) {
        return tree(packed, count).root();
    }

    /// The tree under [#root], for the path of one operation.
    public static Merkle tree(byte[] packed, int count) {
        require(count > 0 && count <= packed.length / MIN_BYTES, "the operations do not match their count");
        var leaves = new byte[count * Hash.BYTES];
        var hasher = Sha256.bulk();
        var cursor = new OperationCursor(0, packed);
        boolean linked = false;
        for (int i = 0; i < count; i++) {
            require(cursor.next(), "the operations do not match their count");
            require(!linked || cursor.canBeLinked(), "a transfer is linked to another kind of operation");
            linked = cursor.linked();
            Merkle.leafInto(hasher, packed, cursor.start(), cursor.end() - cursor.start(), leaves, i * Hash.BYTES);
        }
        hasher.flush();
        require(cursor.end() == packed.length, "the operations do not match their count");
        require(!linked, "the last transfer is linked to nothing");
        return new Merkle(leaves);
    }

    /// Whether any has a long seal, which no release before 5.0.0 can read.
    public static boolean haveLongSeal(byte[] packed) {
        for (var cursor = new OperationCursor(0, packed); cursor.next(); ) {
            if (cursor.hasLongSeal()) return true;
        }
        return false;
    }

    /// Whether any has a [CopyCheck], which no release before 6.0.0 can read.
    public static boolean haveCheck(byte[] packed) {
        for (var cursor = new OperationCursor(0, packed); cursor.next(); ) {
            if (cursor.isChecked()) return true;
        }
        return false;
    }

    /// Whether an operation with this first byte has a [CopyCheck].
    public static boolean isChecked(int head) {
        return (head & Layout.KIND_MASK) == Layout.CHECKED_TRANSFER;
    }

    /// The bytes that the checked transfer at `[start, end)` would have with no check.
    public static byte[] withoutCheck(byte[] packed, int start, int end) {
        byte[] terms = Arrays.copyOfRange(packed, start, end - CopyCheck.BYTES);
        terms[0] &= (byte) ~Layout.KIND_MASK;
        System.arraycopy(
                packed, start + TRANSFER_BYTES + CopyCheck.BYTES, terms, TRANSFER_BYTES, terms.length - TRANSFER_BYTES);
        return terms;
    }

    /// Whether one operation repeats the other. Their checks may differ, since each offer is accepted anew.
    public static boolean areSame(byte[] one, int start, int end, byte[] other, int otherStart, int otherEnd) {
        if (start == end || otherStart == otherEnd) return end - start == otherEnd - otherStart;
        if (isChecked(one[start]))
            return areSame(
                    other, otherStart, otherEnd, withoutCheck(one, start, end), 0, end - start - CopyCheck.BYTES);
        return isChecked(other[otherStart])
                ? areSame(other, otherStart, otherEnd, one, start, end)
                : Arrays.equals(one, start, end, other, otherStart, otherEnd);
    }

    public static byte[] pack(int bank, List<? extends Operation> operations) {
        var builder = new OperationsBuilder(bank, operations.size());
        operations.forEach(builder::add);
        return builder.bytes();
    }

    public static List<Operation> unpack(int bank, byte[] packed) {
        var operations = new ArrayList<Operation>();
        for (var cursor = new OperationCursor(bank, packed); cursor.next(); ) operations.add(cursor.operation());
        return operations;
    }
}
