package meridian.gateway.iso;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;

/// Two bytes of a long seal for each of a transaction's `InstrId`, `EndToEndId`, `TxId` and `MsgId`. By them any
/// gateway of either bank can tell whether a message quotes that payment's, with no copy of the payment.
/// The first bit of all is set for a pacs.009. A return has that bit, and zero for its
/// `InstrId`.
public final class IdentifierCheck {
    private static final int AT = SealNames.NAMES_AT - SealNames.CHECK_BYTES;
    private static final int MESSAGE_AT = SealNames.NAMES_AT - Short.BYTES;

    private static final short OF_A_RETURN = Short.MIN_VALUE;

    private IdentifierCheck() {}

    static Reference addedTo(Reference seal, UUID id, Identity identity, boolean isBankTransfer) {
        if (identity.identifiers().isEmpty()) return seal;
        var bytes = ByteBuffer.wrap(seal.bytes()).position(AT);
        for (String name : List.of(identity.instructionId(), identity.endToEndId(), identity.transactionId()))
            bytes.putShort(checkOf(id, name));
        bytes.putShort(MESSAGE_AT, checkOf(id, Identity.nameIn(identity.messageId())));
        if (isBankTransfer) bytes.put(AT, (byte) (bytes.get(AT) | Byte.MIN_VALUE));
        if (identity.isReturn()) bytes.putShort(AT, OF_A_RETURN);
        return Reference.of(bytes.array());
    }

    /// Whether a transfer's long seal is that of a return or a pacs.009, whose message follows it.
    public static boolean announcesMessage(Reference stored) {
        return stored.isLongSeal()
                && Seal.isAccepted(stored)
                && ByteBuffer.wrap(stored.bytes()).getShort(AT) < 0;
    }

    /// Whether a transfer's reference shows that it is a return.
    public static boolean isOfReturn(Reference stored) {
        return isIn(stored) && ByteBuffer.wrap(stored.bytes()).getShort(AT) == OF_A_RETURN;
    }

    /// Whether it gives anything that can be checked.
    public static boolean appliesTo(Original quoted) {
        return givesAType(quoted) || givesAName(quoted);
    }

    private static boolean givesAName(Original quoted) {
        return namesIn(quoted.references()).stream().anyMatch(name -> !name.isEmpty());
    }

    static boolean isIn(Reference stored) {
        return stored.isLongSeal() && ByteBuffer.wrap(stored.bytes()).getShort(AT) != 0;
    }

    /// Unless the transfer with this id and reference shows that it has another identifier or type.
    public static boolean allows(Original quoted, UUID id, Reference stored) {
        var bytes = ByteBuffer.wrap(stored.bytes());
        if (!isIn(stored)) return true;
        if (givesAType(quoted) && isOfReturn(stored)) return false;
        if (givesAType(quoted) && Kind.BANK_TRANSFER.mayBe(quoted.type()) != (bytes.get(AT) < 0)) return false;
        bytes.position(AT);
        for (String name : namesIn(quoted.references())) {
            int check = bytes.getShort() & Short.MAX_VALUE;
            if (!name.isEmpty() && check != checkOf(id, name)) return false;
        }
        return true;
    }

    /// Whether a long seal is of the message with this `MsgId`. A resend with another gets the same status.
    static boolean isOfMessage(String messageId, UUID id, Reference stored) {
        return ByteBuffer.wrap(stored.bytes()).getShort(MESSAGE_AT) == checkOf(id, Identity.nameIn(messageId));
    }

    static boolean givesAType(Original quoted) {
        return Kind.PAYMENT.mayBe(quoted.type()) != Kind.BANK_TRANSFER.mayBe(quoted.type());
    }

    private static List<String> namesIn(References quoted) {
        return Stream.of(quoted.instruction(), quoted.endToEnd(), quoted.transaction())
                .map(Identity::nameIn)
                .toList();
    }

    /// It is 1 for an identifier that is missing, and never 0.
    private static short checkOf(UUID id, String name) {
        if (name.isEmpty()) return 1;
        Hash hash = Sha256.of(
                "identifier-check/1",
                out -> out.i64(id.getMostSignificantBits())
                        .i64(id.getLeastSignificantBits())
                        .text(name));
        return (short) Math.max(2, hash.a() >>> (Long.SIZE - Short.SIZE + 1));
    }
}
