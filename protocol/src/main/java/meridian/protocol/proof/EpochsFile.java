package meridian.protocol.proof;

import java.util.List;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Handovers by themselves, so that any number of receipts can share one copy. A [Verifier] checks it like any proof.
public final class EpochsFile {
    public static final String FORMAT = "meridian-epochs/1";

    /// The name of one that a restart ceremony leaves beside the genesis, so that no voided proof passes there.
    public static final String RESTARTS = "restarts.json";

    private EpochsFile() {}

    /// The file for a verifier that has checked `knownEpoch`. With 1, it is whole.
    public static ObjectNode toJson(Genesis genesis, EpochChain epochs, long knownEpoch) {
        ObjectNode json =
                Json.object().put("format", FORMAT).put("ledger", genesis.hash().toString());
        return ProofFile.put(json, epochs.handoversFrom(knownEpoch));
    }

    /// Not yet checked.
    static List<Handover> handovers(JsonNode json, Genesis genesis) {
        ProofFile.requireKind(json, FORMAT, genesis);
        Json.allowOnly(json, "format", "ledger", "handovers", "as_of");
        return ProofFile.handovers(json);
    }
}
