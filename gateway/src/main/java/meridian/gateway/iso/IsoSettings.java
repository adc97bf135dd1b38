package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The fields of a gateway's settings that say how a message is read, and for how long it is known.
///
/// @param instantLimit from an instant payment's acceptance to its deadline
/// @param stampZone of a `CreDtTm` that has no offset, or null if that is not known
/// @param defaultAccounts by a bank's name, the number of its account for every customer whom the directory lacks
/// @param messageHorizon for how long a bank's store keeps a credit at least, under version 5 of the rules
/// @param recordDays for how many days before the present one the record of payments has its rows
public record IsoSettings(
        Duration instantLimit,
        @Nullable ZoneId stampZone,
        Map<String, Long> defaultAccounts,
        Duration messageHorizon,
        long recordDays) {
    /// Pix takes a return for 90 days, and the rest is for dates that differ from the ledger's.
    public static final Duration USUAL_HORIZON = Duration.ofDays(100);

    public static final String MESSAGE_HORIZON = "message_horizon_days";
    public static final String DEFAULT_ACCOUNTS = "default_accounts";
    public static final String INSTANT_LIMIT = "instant_limit_ms";
    public static final String RECORD_DAYS = "record_days";
    public static final String STAMP_ZONE = "stamp_zone";
    public static final IsoSettings DEFAULT = new IsoSettings(Route.INSTANT_LIMIT, null);

    /// It outlasts a queued payment and a waiting message together.
    private static final int MIN_HORIZON_DAYS = 45;

    private static final int MAX_HORIZON_DAYS = 36_500;
    private static final int USUAL_RECORD_DAYS = 14;
    /// Each day is a table of the store.
    private static final int MAX_RECORD_DAYS = 400;
    private static final int MIN_LIMIT_MILLIS = 1_000;
    private static final int MAX_LIMIT_MILLIS = 3_600_000;

    public IsoSettings(Duration instantLimit, @Nullable ZoneId stampZone) {
        this(instantLimit, stampZone, Map.of(), USUAL_HORIZON, USUAL_RECORD_DAYS);
    }

    /// Without the default accounts of any other banks.
    public IsoSettings forBanks(List<String> banks) {
        var kept = new TreeMap<>(defaultAccounts);
        kept.keySet().retainAll(banks);
        return new IsoSettings(instantLimit, stampZone, kept, messageHorizon, recordDays);
    }

    public IsoSettings withDefaultAccounts(Map<String, Long> numbers) {
        return new IsoSettings(instantLimit, stampZone, new TreeMap<>(numbers), messageHorizon, recordDays);
    }

    /// Reads them from among the settings' other fields.
    public static IsoSettings fromJson(JsonNode json) {
        return new IsoSettings(
                json.has(INSTANT_LIMIT)
                        ? Duration.ofMillis(Json.integer(json, INSTANT_LIMIT, MIN_LIMIT_MILLIS, MAX_LIMIT_MILLIS))
                        : DEFAULT.instantLimit,
                json.has(STAMP_ZONE) ? zone(Json.text(json, STAMP_ZONE)) : null,
                json.has(DEFAULT_ACCOUNTS)
                        ? accounts(Json.texts(json, DEFAULT_ACCOUNTS, Roster.MAX_BANKS, text -> text))
                        : Map.of(),
                json.has(MESSAGE_HORIZON)
                        ? Duration.ofDays(Json.integer(json, MESSAGE_HORIZON, MIN_HORIZON_DAYS, MAX_HORIZON_DAYS))
                        : USUAL_HORIZON,
                json.has(RECORD_DAYS) ? Json.integer(json, RECORD_DAYS, 1, MAX_RECORD_DAYS) : USUAL_RECORD_DAYS);
    }

    private static Map<String, Long> accounts(List<String> spelled) {
        var numbers = new TreeMap<String, Long>();
        for (String account : spelled) {
            long number;
            try {
                number = AccountId.parse(account, _ -> 0).number();
            } catch (IllegalArgumentException _) {
                throw new MalformedException("'" + DEFAULT_ACCOUNTS + "' lists accounts such as B02-1");
            }
            String bank = account.substring(0, account.lastIndexOf('-'));
            MalformedException.require(
                    numbers.put(bank, number) == null, "'" + DEFAULT_ACCOUNTS + "' has two of " + bank);
        }
        return numbers;
    }

    private static ZoneId zone(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException _) {
            throw new MalformedException("'" + STAMP_ZONE + "' is a time zone such as Europe/Berlin, or Z for UTC");
        }
    }

    /// Leaves out the defaults, so that the previous release can read a file that sets none.
    public void addTo(ObjectNode json) {
        if (!instantLimit.equals(DEFAULT.instantLimit)) json.put(INSTANT_LIMIT, instantLimit.toMillis());
        if (!messageHorizon.equals(USUAL_HORIZON)) json.put(MESSAGE_HORIZON, messageHorizon.toDays());
        if (recordDays != USUAL_RECORD_DAYS) json.put(RECORD_DAYS, recordDays);
        if (stampZone != null) json.put(STAMP_ZONE, stampZone.getId());
        defaultAccounts.forEach(
                (bank, number) -> json.withArrayProperty(DEFAULT_ACCOUNTS).add(bank + "-" + number));
    }
}
