package meridian.replica.packing;

import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Operations;
import meridian.protocol.wire.BigEndian;
import meridian.protocol.wire.Writer;

/// Codes one bank's operations. An id is given by how it differs from the one before, so that ids which count or
/// hold a time shrink. A transfer's fields are numbers, and whatever else an operation holds stays as it is.
final class OperationColumns {
    private static final int KIND_MASK = 0x1F;
    private static final int PLAIN_TRANSFER = Kind.TRANSFER.ordinal();

    private final Column idHighs = new Column();
    private final Column idLows = new Column();
    private final Column payers = new Column();
    private final Column payeeBanks = new Column();
    private final Column payees = new Column();
    private final Column amounts = new Column();
    private final Column seens = new Column();
    private final Column branches = new Column();
    private final Column restLengths = new Column();
    private int head = PLAIN_TRANSFER;
    private long idHigh;
    private long idLow;
    private long seen;
    private long branch;

    void write(BitWriter out, byte[] packed) {
        for (var operation = new OperationCursor(0, packed); operation.next(); ) {
            int nextHead = Byte.toUnsignedInt(packed[operation.start()]);
            if (!out.flag(nextHead == head)) out.bits(nextHead, Byte.SIZE);
            head = nextHead;
            idHighs.write(out, operation.idHigh() ^ idHigh);
            idLows.write(out, operation.idLow() ^ idLow);
            idHigh = operation.idHigh();
            idLow = operation.idLow();
            if (isTransfer()) {
                payers.write(out, AccountId.numberOf(operation.accountKey()));
                payeeBanks.write(out, AccountId.bankOf(operation.counterpartyKey()));
                payees.write(out, AccountId.numberOf(operation.counterpartyKey()));
                amounts.write(out, operation.amount());
            }
            if (head == PLAIN_TRANSFER) continue;
            int rest = operation.start() + (isTransfer() ? Operations.TRANSFER_BYTES : Operations.MIN_BYTES);
            if (operation.isChecked()) {
                seens.write(out, operation.seen() ^ seen);
                branches.write(out, operation.branch() ^ branch);
                seen = operation.seen();
                branch = operation.branch();
                rest += 2 * Long.BYTES;
            }
            restLengths.write(out, operation.end() - rest);
            out.raw(packed, rest, operation.end());
        }
    }

    byte[] read(BitReader in, int count) {
        var packed = new Writer(count * Operations.TRANSFER_BYTES);
        var payer = new byte[Long.BYTES];
        for (int i = 0; i < count; i++) {
            if (!in.flag()) head = (int) in.bits(Byte.SIZE);
            idHigh ^= idHighs.read(in);
            idLow ^= idLows.read(in);
            packed.u8(head).i64(idHigh).i64(idLow);
            if (isTransfer()) {
                BigEndian.putLong(payer, 0, payers.read(in) << (Long.SIZE - AccountId.NUMBER_BITS));
                packed.raw(payer, 0, AccountId.NUMBER_BITS / Byte.SIZE);
                packed.i64(AccountId.key(payeeBanks.readCount(in, AccountId.MAX_BANK), payees.read(in)));
                packed.i64(amounts.read(in));
            }
            if (Operations.isChecked(head)) {
                seen ^= seens.read(in);
                branch ^= branches.read(in);
                packed.i64(seen).i64(branch);
            }
            if (head != PLAIN_TRANSFER) packed.raw(in.raw(restLengths.readCount(in, Operations.MAX_BYTES)));
        }
        return packed.toBytes();
    }

    private boolean isTransfer() {
        return (head & KIND_MASK) == PLAIN_TRANSFER || Operations.isChecked(head);
    }
}
