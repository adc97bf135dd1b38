package meridian.gateway.iso;

import java.util.HexFormat;
import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;

/// The ledger's names for things, spelled to fit the schemas' identifiers of at most 35 characters.
final class Ids {
    private static final HexFormat HEX = HexFormat.of();

    private Ids() {}

    /// The id of a transaction that has no UETR.
    ///
    /// @param identifiers a line for each
    /// @param place among its message's transactions that have these, from 1
    static UUID derived(String identifiers, int place) {
        return derived(Sha256.of("pacs.008-id/1", out -> {
            for (String identifier : identifiers.split("\n", -1)) out.text(identifier);
            out.u32(place);
        }));
    }

    static UUID derived(Hash hash) {
        // Version 8, so that it can never equal a UETR, which is version 4.
        return new UUID((hash.a() & ~0xF000L) | 0x8000L, (hash.b() & ~(1L << 62)) | Long.MIN_VALUE);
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
