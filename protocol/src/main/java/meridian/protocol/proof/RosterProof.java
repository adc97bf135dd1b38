package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Claims;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Proves to anyone who has the genesis which banks there were after a height, and with which keys.
///
/// @param records the hash of the other half of the membership state
public record RosterProof(Roster roster, Hash records, StateSummary state, Anchor anchor, List<Handover> handovers) {
    public static final String FORMAT = "meridian-roster-proof/1";

    public long height() {
        return anchor.commit().height();
    }

    /// Checks a file.
    ///
    /// @throws meridian.protocol.wire.MalformedException with the reason, if the file proves nothing
    public static Verified<RosterProof> verify(JsonNode json, Verifier verifier) {
        ProofFile.requireKind(json, FORMAT, verifier.genesis());
        Anchor anchor = ProofFile.anchor(json);
        List<Handover> handovers = ProofFile.handovers(json);
        RosterProof proof = ProofFile.decode(
                json,
                "proof",
                in -> new RosterProof(Roster.read(in), Hash.read(in), StateSummary.read(in), anchor, handovers));
        Commit commit = verifier.certified(anchor, handovers);
        require(
                proof.state.isIn(commit) && proof.state.membership().equals(proof.roster.hashWith(proof.records)),
                "the roster is not the certified one");
        Claims.requireSame(json, proof.toJson(verifier.genesis()));
        return new Verified<>(
                proof, "the roster of " + proof.roster.banks().size() + " banks at " + ProofFile.describe(anchor));
    }

    public ObjectNode toJson(Genesis genesis) {
        return ProofFile.end(
                ProofFile.begin(FORMAT, genesis),
                out -> out.put(roster).put(records).put(state),
                anchor,
                handovers);
    }
}
