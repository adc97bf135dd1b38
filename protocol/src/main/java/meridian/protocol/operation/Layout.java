package meridian.protocol.operation;

import meridian.protocol.crypto.Signature;
/// The packed form of one operation: a head byte (kind and options), the id, the kind's fields in the
/// order below, then the deadline and the reference if the head names them. An approval's deadline is that of its
/// [Consent], whose signature follows it. A [CopyCheck] follows the amount.

final class Layout {
    static final int KIND_MASK = 0x1F;
    static final int LINKED = 0x20;
    static final int DEADLINE = 0x40;
    static final int REFERENCE = 0x80;

    /// The code of a transfer with a [CopyCheck], which is no [Kind] of its own outside a batch.
    static final int CHECKED_TRANSFER = 16;

    /// A number only: the bank is the one that signed the batch, so no other bank's account can be named.
    static final int ACCOUNT = 1;

    static final int COUNTERPARTY = 2;
    static final int AMOUNT = 4;
    static final int HOLD_ID = 8;

    static final int ID_BYTES = 16;
    static final int NUMBER_BYTES = 6;

    private Layout() {}

    /// The size up to the reference's length byte, if there is one.
    static int fixedBytes(Kind kind, int options) {
        return 1
                + ID_BYTES
                + ((kind.fields & ACCOUNT) == 0 ? 0 : NUMBER_BYTES)
                + ((kind.fields & COUNTERPARTY) == 0 ? 0 : Long.BYTES)
                + ((kind.fields & AMOUNT) == 0 ? 0 : Long.BYTES)
                + ((kind.fields & HOLD_ID) == 0 ? 0 : ID_BYTES)
                + ((options & DEADLINE) == 0 ? 0 : Long.BYTES)
                + (isSigned(kind, options) ? Signature.BYTES : 0);
    }

    static boolean isSigned(Kind kind, int options) {
        return (options & DEADLINE) != 0 && kind.isApproval();
    }
}
