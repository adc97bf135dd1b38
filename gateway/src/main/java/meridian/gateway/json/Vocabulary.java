package meridian.gateway.json;

import java.util.HexFormat;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// Reads ids, accounts and amounts as one bank's callers write them. Every refusal is an [Invalid].
///
/// @param beforeUnknown runs before a bank is called unknown, and throws if the roster may be too old to tell
public record Vocabulary(Roster roster, int bank, int decimals, Runnable beforeUnknown) {
    private static final int UUID_LENGTH = 36;

    /// For a roster that is known to be current.
    public Vocabulary(Roster roster, int bank, int decimals) {
        this(roster, bank, decimals, () -> {});
    }

    public static UUID id(String text) {
        if (isId(text)) return UUID.fromString(text);
        throw new Invalid("invalid_id", "an id is a UUID, written as 8-4-4-4-12 hexadecimal digits");
    }

    /// The id of a new operation that a caller asks for. Whoever could use a reserved one could speak for the bank.
    public static UUID newId(String text) {
        UUID id = id(text);
        if (!id.equals(reserved(id))) return id;
        throw new Invalid("invalid_id", "ids that begin with 6d61726b-7321-f are reserved");
    }

    /// Moves an id among those that the gateway keeps for operations of its own.
    public static UUID reserved(UUID id) {
        return new UUID(0x6d61726b7321f000L | (id.getMostSignificantBits() & 0xfff), id.getLeastSignificantBits());
    }

    /// Only the full 8-4-4-4-12 form. The JDK would also take `1-2-3-4-5`, so that two spellings named one id, and a
    /// cut-off id became another payment.
    public static boolean isId(String text) {
        boolean wellFormed = text.length() == UUID_LENGTH;
        for (int i = 0; wellFormed && i < UUID_LENGTH; i++) {
            boolean dashHere = i == 8 || i == 13 || i == 18 || i == 23;
            wellFormed = dashHere ? text.charAt(i) == '-' : HexFormat.isHexDigit(text.charAt(i));
        }
        return wellFormed;
    }

    public AccountId account(String text) {
        try {
            return AccountId.parse(text, this::indexOf);
        } catch (IllegalArgumentException e) {
            throw new Invalid("invalid_account", String.valueOf(e.getMessage()));
        }
    }

    public AccountId ownAccount(String text) {
        AccountId account = account(text);
        if (account.bank() != bank) throw Invalid.foreignAccount();
        return account;
    }

    public long amount(String text) {
        try {
            return Amount.parse(text, decimals);
        } catch (IllegalArgumentException e) {
            throw new Invalid("invalid_amount", String.valueOf(e.getMessage()));
        }
    }

    private int indexOf(String name) {
        Bank named = roster.bankNamed(name);
        if (named == null) beforeUnknown.run();
        return named == null ? -1 : named.index();
    }
}
