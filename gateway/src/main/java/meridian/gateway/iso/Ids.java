package meridian.gateway.iso;

import java.util.HexFormat;
import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Writer;

/// The ledger's names for things, spelled to fit the schemas' identifiers of at most 35 characters.
final class Ids {
    private static final HexFormat HEX = HexFormat.of();

    private Ids() {}

    /// The id of a transaction that has a `TxId` and no UETR.
    static UUID ofTransaction(String agent, String transactionId, String day) {
        return derived(Sha256.of(
                "pacs.008-id/2", out -> out.text(agent).text(transactionId).text(day)));
    }

    /// The id of one that has neither and, up to release 3.0.0, of any that has no UETR.
    ///
    /// @param identifiers a line for each
    /// @param place among its message's transactions that have these, from 1
    static UUID derived(String identifiers, int place) {
        var out = new Writer().text("pacs.008-id/1");
        for (String identifier : identifiers.split("\n", -1)) out.text(identifier);
        return derived(Hash.at(Sha256.digest().digest(out.u32(place).toBytes()), 0));
    }

    /// Gives the name that a transaction has by its message.
    static UUID ofMessageName(String messageId, String instructionId, String endToEndId, String day) {
        return derived(Sha256.of(
                "pacs.008-name/1",
                out -> out.text(messageId).text(instructionId).text(endToEndId).text(day)));
    }

    /// A key of [EarlierPayments].
    ///
    /// @param to the number of the payee's account, or what stands for it there
    static UUID ofLookalike(EarlierPayments.Origin kind, AccountId from, int payee, long to, long amount) {
        return derived(Sha256.of(
                "pacs.008-lookalike/1",
                out -> out.u8(kind.ordinal()).i64(from.key()).i64(payee).i64(to).i64(amount)));
    }

    /// Under which a transaction is rejected that only announces a cover.
    static UUID ofAnnouncement(UUID uetr) {
        return derived(Sha256.of("announcement-id/1", out -> out.text(uetr.toString())));
    }

    /// The id of a return. It has a name or a message's id, and the other is empty.
    static UUID ofReturn(String original, String name, String messageId) {
        return derived(
                Sha256.of("pacs.004-id/1", out -> out.text(original).text(name).text(messageId)));
    }

    /// One of the row of ids that [Claims] use, from 1.
    static UUID ofClaim(int payer, UUID original, int place) {
        return derived(Sha256.of(
                "pacs.004-claim/1",
                out -> out.u16(payer).text(original.toString()).u32(place)));
    }

    static UUID derived(Hash hash) {
        // Version 8, so that it can never equal a UETR, which is version 4.
        return new UUID((hash.a() & ~0xF000L) | 0x8000L, (hash.b() & ~(1L << 62)) | Long.MIN_VALUE);
    }

    static boolean mayBeDerived(UUID id) {
        return id.version() == 8 && id.variant() == 2;
    }

    /// A UUID without its dashes.
    static String compact(UUID id) {
        return HEX.toHexDigits(id.getMostSignificantBits()) + HEX.toHexDigits(id.getLeastSignificantBits());
    }

    /// Empty unless the id is a version 4 UUID, which is all that the schemas allow as a UETR.
    static String uetr(UUID id) {
        return id.version() == 4 && id.variant() == 2 ? id.toString() : "";
    }

    /// A place in the ledger's order.
    static String position(long height, int index) {
        return height + "/" + index;
    }
}
