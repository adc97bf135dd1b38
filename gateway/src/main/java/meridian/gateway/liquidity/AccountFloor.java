package meridian.gateway.liquidity;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// One entry of `floors` in a gateway's settings.
///
/// @param amount as it is written, since only the genesis knows the currency's decimals
public record AccountFloor(String bank, long number, String amount) {
    public static final String FIELD = "floors";

    private static final int MAX_FLOORS = 1000;

    /// Reads them from among the settings' other fields.
    public static List<AccountFloor> listedIn(JsonNode settings) {
        if (!settings.has(FIELD)) return List.of();
        JsonNode listed = settings.get(FIELD);
        String form = "'" + FIELD + "' is like {\"B01-1\": \"250000.00\"}";
        require(listed.isObject(), form);
        require(listed.size() <= MAX_FLOORS, "'" + FIELD + "' can have " + MAX_FLOORS + " accounts");
        var floors = new ArrayList<AccountFloor>();
        for (var entry : listed.properties()) {
            String account = entry.getKey();
            require(entry.getValue().isString(), form + ", with the amount in quotes");
            try {
                long number = AccountId.parse(account, _ -> 0).number();
                String bank = account.substring(0, account.lastIndexOf('-'));
                floors.add(new AccountFloor(bank, number, entry.getValue().stringValue()));
            } catch (IllegalArgumentException _) {
                throw new MalformedException(form + ", and " + account + " is no account");
            }
        }
        require(
                floors.stream().map(AccountFloor::account).distinct().count() == floors.size(),
                "'" + FIELD + "' has an account twice");
        return floors;
    }

    public void addTo(ObjectNode settings) {
        settings.withObjectProperty(FIELD).put(account(), amount);
    }

    public String account() {
        return bank + "-" + number;
    }

    public long minorUnits(int decimals) {
        try {
            return Amount.parseBalance(amount, decimals);
        } catch (IllegalArgumentException e) {
            throw new StartupException("bad_settings", "the floor of " + account() + ": " + e.getMessage());
        }
    }
}
