package meridian.gateway.iso;

import java.time.LocalDate;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.json.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The answer of `GET /v1/agents`.
public final class AgentsJson {
    private static final String BIC = "bic";

    private AgentsJson() {}

    public static ObjectNode write(AgentView view) {
        ObjectNode json = Json.object().put("time_ms", view.timeMillis());
        if (view.cutOver() instanceof CutOver(long height, long timeMillis, var _, var _))
            json.putObject("cut_over").put("height", height).put("time_ms", timeMillis);
        else json.putNull("cut_over");
        json.putArray("entries")
                .addAll(view.register().entries().stream()
                        .map(entry -> Json.object()
                                .put("type", entry.key().kind() == AgentKey.Kind.BIC ? BIC : "member")
                                .put("system", entry.key().system())
                                .put("identifier", entry.key().id())
                                .put(
                                        "first_day",
                                        entry.firstDay().equals(AgentEntry.EARLIEST)
                                                ? null
                                                : entry.firstDay().toString())
                                .put("bank", entry.bank()))
                        .toList());
        return json;
    }

    public static AgentView read(JsonNode json) {
        JsonNode cutOver = json.path("cut_over");
        return new AgentView(
                AgentRegister.EMPTY.with(Json.list(json, "entries", AgentRegister.MAX_ENTRIES, AgentsJson::entry)),
                cutOver.isObject()
                        ? new CutOver(
                                cutOver.path("height").asLong(),
                                cutOver.path("time_ms").asLong())
                        : null,
                json.path("time_ms").asLong());
    }

    private static AgentEntry entry(JsonNode json) {
        String id = Json.text(json, "identifier");
        return new AgentEntry(
                Json.text(json, "type").equals(BIC) ? AgentKey.bic(id) : AgentKey.member(Json.text(json, "system"), id),
                json.path("first_day").isNull() ? AgentEntry.EARLIEST : LocalDate.parse(Json.text(json, "first_day")),
                json.path("bank").isNull() ? null : Json.text(json, "bank"));
    }
}
