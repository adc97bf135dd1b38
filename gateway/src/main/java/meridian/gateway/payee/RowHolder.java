package meridian.gateway.payee;

import java.nio.ByteBuffer;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// The offer that has reserved one place in a payment's row, as the reference of that cancel names it.
record RowHolder(int payer, long deadlineMs, long amount) {
    private static final byte TAG = 0x1A;
    private static final int BYTES = 1 + Short.BYTES + 2 * Long.BYTES;

    /// An id that the bank has used for anything else reserves nothing.
    private static final RowHolder NOBODY = new RowHolder(-1, 0, 0);

    static RowHolder of(OfferTerms offer) {
        return new RowHolder(offer.payer(), offer.ticket().deadlineMs(), offer.amount());
    }

    static RowHolder in(Operation operation) {
        if (!(operation instanceof Operation.Cancel cancel)) return NOBODY;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes());
        if (bytes.remaining() != BYTES || bytes.get() != TAG) return NOBODY;
        return new RowHolder(Short.toUnsignedInt(bytes.getShort()), bytes.getLong(), bytes.getLong());
    }

    Reference reference() {
        var bytes = ByteBuffer.allocate(BYTES).put(TAG).putShort((short) payer);
        return Reference.of(bytes.putLong(deadlineMs).putLong(amount).array());
    }
}
