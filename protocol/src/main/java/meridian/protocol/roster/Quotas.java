package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.json.Json;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// What one bank may add to every node's state and log.
///
/// @param accounts that it may ever open, besides those of the genesis
/// @param holds that it may have open at once
/// @param bytesPerDay of its batches, or [#USUAL_BYTES]
/// @param credits of its sealed transfers that the window lists at once, or [#USUAL_CREDITS]. Only an act under version
///     5 of the rules names a number
public record Quotas(long accounts, long holds, long bytesPerDay, long credits) implements Writable {
    /// Stands for the number of the bank's class.
    public static final long USUAL_CREDITS = 0;

    /// For 15,000 a second, with a tenth to spare for those that are not yet ordered.
    public static final long CREDITS_OF_A_GOVERNOR = 165_000;

    /// Likewise for 200 a second.
    public static final long CREDITS_OF_A_PARTICIPANT = 2_200;

    /// For all banks that have a number of their own. The others cannot have as many again.
    public static final long MOST_OWN_CREDITS = 20_000_000;

    /// Stands for whatever [Parameter#BANK_BYTES_PER_DAY] is.
    public static final long USUAL_BYTES = 0;

    /// For a participant that names none. Part of the rules, since descriptions leave them out.
    public static final Quotas OF_A_PARTICIPANT = new Quotas(2_000, 100, 20_000_000_000L);

    public Quotas {
        Parameter.NEW_ACCOUNTS.check(accounts);
        Parameter.OPEN_HOLDS.check(holds);
        if (bytesPerDay != USUAL_BYTES) Parameter.BANK_BYTES_PER_DAY.check(bytesPerDay);
        require(
                credits >= 0 && credits <= MOST_OWN_CREDITS,
                "a bank can have at most " + MOST_OWN_CREDITS + " recent credits");
    }

    public Quotas(long accounts, long holds, long bytesPerDay) {
        this(accounts, holds, bytesPerDay, USUAL_CREDITS);
    }

    public String describe() {
        return accounts + " new accounts, " + holds + " open holds and "
                + (bytesPerDay == USUAL_BYTES ? "the usual" : bytesPerDay) + " bytes a day"
                + (credits == USUAL_CREDITS ? "" : ", and " + credits + " recent credits");
    }

    public static Quotas read(Reader in) {
        long accounts = in.u64();
        long holds = in.u64();
        long marked = in.i64();
        var quotas = new Quotas(accounts, holds, marked & Long.MAX_VALUE, marked < 0 ? in.u64() : USUAL_CREDITS);
        require(marked >= 0 || quotas.credits != USUAL_CREDITS, "further fields are announced, and say nothing");
        return quotas;
    }

    @Override
    public void write(Writer out) {
        out.u64(accounts).u64(holds);
        if (credits == USUAL_CREDITS) out.u64(bytesPerDay);
        else out.i64(bytesPerDay | Long.MIN_VALUE).u64(credits);
    }

    public static Quotas fromJson(JsonNode json) {
        Json.allowOnly(json, "accounts", "holds", "bytes_per_day", "credits");
        return new Quotas(
                Json.integer(json, "accounts"),
                Json.integer(json, "holds"),
                Json.integer(json, "bytes_per_day"),
                json.has("credits") ? Json.integer(json, "credits") : USUAL_CREDITS);
    }

    public ObjectNode toJson() {
        var json = Json.object().put("accounts", accounts).put("holds", holds).put("bytes_per_day", bytesPerDay);
        return credits == USUAL_CREDITS ? json : json.put("credits", credits);
    }
}
