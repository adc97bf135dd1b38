package meridian.protocol.roster;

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
public record Quotas(long accounts, long holds, long bytesPerDay) implements Writable {
    /// Stands for whatever [Parameter#BANK_BYTES_PER_DAY] is.
    public static final long USUAL_BYTES = 0;

    /// For a participant that names none. Part of the rules, since descriptions leave them out.
    public static final Quotas OF_A_PARTICIPANT = new Quotas(2_000, 100, 20_000_000_000L);

    public Quotas {
        Parameter.NEW_ACCOUNTS.check(accounts);
        Parameter.OPEN_HOLDS.check(holds);
        if (bytesPerDay != USUAL_BYTES) Parameter.BANK_BYTES_PER_DAY.check(bytesPerDay);
    }

    public String describe() {
        return accounts + " new accounts, " + holds + " open holds and "
                + (bytesPerDay == USUAL_BYTES ? "the usual" : bytesPerDay) + " bytes a day";
    }

    public static Quotas read(Reader in) {
        return new Quotas(in.u64(), in.u64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u64(accounts).u64(holds).u64(bytesPerDay);
    }

    public static Quotas fromJson(JsonNode json) {
        Json.allowOnly(json, "accounts", "holds", "bytes_per_day");
        return new Quotas(
                Json.integer(json, "accounts"), Json.integer(json, "holds"), Json.integer(json, "bytes_per_day"));
    }

    public ObjectNode toJson() {
        return Json.object().put("accounts", accounts).put("holds", holds).put("bytes_per_day", bytesPerDay);
    }
}
