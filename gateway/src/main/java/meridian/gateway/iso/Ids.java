package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Writer;

/// The ledger's names for things, spelled to fit the schemas' identifiers of at most 35 characters.
public final class Ids {
    private static final byte[] OF_TRANSACTION = "pacs.008-id/2".getBytes(UTF_8);
    private static final byte[] OF_IDENTIFIERS = "pacs.008-id/1".getBytes(UTF_8);
    private static final byte[] OF_MESSAGE = "pacs.008-name/1".getBytes(UTF_8);
    private static final HexFormat HEX = HexFormat.of();

    /// A payment needs up to a hundred ids, so they share a buffer.
    private static final ThreadLocal<Writer> BUFFER = ThreadLocal.withInitial(Writer::new);

    private Ids() {}

    /// The id of a transaction that has a `TxId` and no UETR.
    static UUID ofTransaction(String agent, String transactionId, String day) {
        return ofTransaction(transactionId).apply(agent, day);
    }

    /// The same for any agent and day.
    static BiFunction<String, String, UUID> ofTransaction(String transactionId) {
        byte[] id = transactionId.getBytes(UTF_8);
        return (agent, day) ->
                derived(begin(OF_TRANSACTION).text(agent).bytes(id).text(day));
    }

    /// The id of one that has neither and, up to release 3.0.0, of any that has no UETR.
    ///
    /// @param place among its message's transactions that have these identifiers, from 1
    public static UUID derived(List<String> identifiers, int place) {
        Writer out = begin(OF_IDENTIFIERS);
        for (String identifier : identifiers) out.text(identifier);
        return derived(out.u32(place));
    }

    /// Gives the name that a transaction has by its message, for any `InstrId` and day.
    static BiFunction<String, String, UUID> ofMessageName(String messageId, String endToEndId) {
        byte[] message = messageId.getBytes(UTF_8);
        byte[] endToEnd = endToEndId.getBytes(UTF_8);
        return (instructionId, day) -> derived(begin(OF_MESSAGE)
                .bytes(message)
                .text(instructionId)
                .bytes(endToEnd)
                .text(day));
    }

    private static Writer begin(byte[] purpose) {
        return BUFFER.get().clear().bytes(purpose);
    }

    private static UUID derived(Writer whole) {
        return derived(Sha256.of(whole));
    }

    /// Under which a transaction is rejected that only announces a cover.
    static UUID ofAnnouncement(UUID uetr) {
        return derived(Sha256.of("announcement-id/1", out -> out.text(uetr.toString())));
    }

    /// The id of a return. It has a name or a message's id, and the other is empty.
    public static UUID ofReturn(String original, String name, String messageId) {
        return derived(
                Sha256.of("pacs.004-id/1", out -> out.text(original).text(name).text(messageId)));
    }

    /// Is used once a return with this name and amount has set out to pay without quoting a UETR.
    static UUID ofReturnWithoutUetr(String name, String messageId, long amount) {
        return derived(Sha256.of(
                "pacs.004-name/1", out -> out.text(name).text(messageId).i64(amount)));
    }

    /// One of the row of ids that the claims of returns use, from 1.
    public static UUID ofClaim(int payer, UUID original, int place) {
        return derived(Sha256.of(
                "pacs.004-claim/1",
                out -> out.u16(payer).text(original.toString()).u32(place)));
    }

    public static UUID derived(Hash hash) {
        // Version 8, so that it can never equal a UETR, which is version 4.
        return new UUID((hash.a() & ~0xF000L) | 0x8000L, (hash.b() & ~(1L << 62)) | Long.MIN_VALUE);
    }

    public static boolean mayBeDerived(UUID id) {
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
