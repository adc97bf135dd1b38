package meridian.protocol.evidence;

import static meridian.protocol.wire.MalformedException.require;

import java.util.HexFormat;
import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// A proof of cheating as a JSON file, with the handovers that lead from the genesis to the culprit's committee. An
/// instance has been checked.
public final class MisbehaviourFile {
    public static final String FORMAT = "meridian-misbehaviour/2";
    /// For a proof with only the first release's statements, so that every verifier that can read them does.
    public static final String FIRST_FORMAT = "meridian-misbehaviour/1";

    private final Misbehaviour proof;
    private final EpochChain epochs;
    private final Committee committee;

    /// @throws MalformedException unless the proof holds on this chain's ledger
    public MisbehaviourFile(Misbehaviour proof, EpochChain epochs) {
        Committee inOffice = epochs.committeeOf(proof.epoch());
        if (inOffice == null) throw new MalformedException("no handover leads to epoch " + proof.epoch());
        require(proof.isValid(epochs.domain(), inOffice), "the accused member did not sign both statements");
        this.proof = proof;
        this.epochs = epochs;
        this.committee = inOffice;
    }

    /// Checks a file, the fields that are there for people to read included.
    ///
    /// @param genesis the chain of the founding committee
    /// @throws MalformedException with the reason, if the file proves nothing or claims what it does not prove
    public static MisbehaviourFile verify(JsonNode json, EpochChain genesis) {
        if (!FIRST_FORMAT.equals(json.path("format").stringValue(""))) Json.requireFormat(json, FORMAT);
        Hash ledger = Json.parsed(json, "ledger", Hash::fromHex);
        require(ledger.equals(genesis.domain().ledger()), "the proof is from another ledger");
        List<Handover> handovers = Json.texts(
                json,
                "handovers",
                EpochChain.MAX_HANDOVERS,
                hex -> Reader.decode(Bytes.fromHex(hex, hex.length() / 2).array(), Handover::read));
        var file = new MisbehaviourFile(
                Reader.decode(Json.hex(json, "proof"), Misbehaviour::read), genesis.extend(handovers));
        Claims.requireSame(json, file.toJson());
        return file;
    }

    public Misbehaviour proof() {
        return proof;
    }

    public Member culprit() {
        return proof.culprit(committee);
    }

    /// What the file proves, in one sentence.
    public String describe() {
        return proof.describe(committee);
    }

    public ObjectNode toJson() {
        ObjectNode json = Json.object()
                .put("format", proof.version() == 1 ? FIRST_FORMAT : FORMAT)
                .put("ledger", epochs.domain().ledger().toString())
                .put("summary", describe())
                .put("bank", culprit().bankName())
                .put("culprit", culprit().name())
                .put("offence", proof.offence().code())
                .put("epoch", proof.epoch())
                .put("proof", hex(proof));
        var handovers = json.putArray("handovers");
        epochs.handoversTo(proof.epoch()).forEach(handover -> handovers.add(hex(handover)));
        return json;
    }

    private static String hex(Writable value) {
        return HexFormat.of().formatHex(value.encoded());
    }
}
