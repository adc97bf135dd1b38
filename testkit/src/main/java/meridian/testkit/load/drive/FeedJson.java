package meridian.testkit.load.drive;

import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.client.Feed;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.testkit.load.check.NodeExports;
import tools.jackson.databind.JsonNode;

/// Reads the transfers in a page of `GET /v1/feed`.
record FeedJson(Spellings spellings) {
    Feed read(JsonNode page) {
        var entries = page.path("entries")
                .valueStream()
                .filter(entry -> Json.text(entry, "event").equals("transfer"))
                .map(this::entry)
                .toList();
        return new Feed(entries, Json.integer(page, "next_height") - 1, Json.integer(page, "as_of"));
    }

    private FeedEntry entry(JsonNode json) {
        return new FeedEntry(
                Json.integer(json, "height"),
                Math.toIntExact(Json.integer(json, "index")),
                FeedEntry.Event.TRANSFER,
                Json.text(json, "side").equals("payee"),
                UUID.fromString(Json.text(json, "id")),
                account(json, "account"),
                account(json, "counterparty"),
                Amount.parse(Json.text(json, "amount"), spellings.decimals()),
                Amount.parseBalance(Json.text(json, "balance"), spellings.decimals()),
                Operation.NO_DEADLINE,
                Reference.NONE,
                FeedEntry.NO_TIME);
    }

    private AccountId account(JsonNode json, String field) {
        return AccountId.parse(Json.text(json, field), name -> NodeExports.bankIndex(spellings, name));
    }
}
