package meridian.protocol.proof;

import static java.util.stream.Collectors.joining;

import java.util.List;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Proves one operation and its outcome to anyone who has the genesis.
///
/// @param handovers those that lead to the committee of the anchor's certificate: from the genesis, unless it was
///     made by [#knowing]
public record Receipt(OperationProof proof, Anchor anchor, List<Handover> handovers) {
    public static final String FORMAT = "meridian-receipt/1";

    private static final String AS_OF = "as_of";

    public Operation operation() {
        return proof.operation();
    }

    public Outcome outcome() {
        return proof.outcome();
    }

    public long height() {
        return proof.height();
    }

    public int index() {
        return proof.index();
    }

    /// The version of the rules that held, and the branch. Null before version 5.
    public @Nullable RulesStamp stamp() {
        return proof.batch().summary().stamp();
    }

    /// The same without the handovers that a [Verifier] in this epoch has checked.
    public Receipt knowing(long epoch) {
        return new Receipt(proof, anchor, ProofFile.lacking(handovers, epoch));
    }

    /// Checks the signatures and every path.
    ///
    /// @throws MalformedException with the reason, if this proves nothing on that ledger
    public void verify(Genesis genesis, SignatureScheme scheme) {
        verify(new Verifier(genesis, scheme));
    }

    /// The same, from the handovers that the verifier has checked.
    public void verify(Verifier verifier) {
        MalformedException.require(
                proof.isIn(verifier.certified(anchor, handovers)),
                "the operation and its outcome are not in the certified block");
    }

    /// Checks a file, the fields that are there for people to read included.
    ///
    /// @throws MalformedException with the reason, if the file proves nothing or claims what it does not prove
    public static Verified<Receipt> verify(JsonNode json, Genesis genesis, SignatureScheme scheme) {
        return verify(json, new Verifier(genesis, scheme));
    }

    static Verified<Receipt> verify(JsonNode json, Verifier verifier) {
        Genesis genesis = verifier.genesis();
        ProofFile.requireKind(json, FORMAT, genesis);
        var receipt = new Receipt(
                ProofFile.decode(json, "proof", OperationProof::read),
                ProofFile.anchor(json),
                ProofFile.handovers(json));
        receipt.verify(verifier);
        Spelling names = ProofFile.claimedNames(json, genesis);
        ObjectNode proved = receipt.toJson(genesis, names);
        // A gateway adds the height of its answer, as on every read. A receipt holds from its own height on for ever.
        if (json.has(AS_OF)) proved.put(AS_OF, Math.max(Json.integer(json, AS_OF), receipt.height()));
        Claims.requireSame(json, proved);
        var whole = new Receipt(receipt.proof, receipt.anchor, verifier.handoversFor(receipt.anchor));
        return new Verified<>(whole, receipt.describe(genesis, receipt.spell(Json.object(), genesis, names)));
    }

    /// The file. The roster gives the names of banks that joined after the genesis, so it must be no older than this.
    public ObjectNode toJson(Genesis genesis, Roster roster) {
        return toJson(genesis, Spelling.of(genesis, roster));
    }

    private ObjectNode toJson(Genesis genesis, Spelling known) {
        ObjectNode json = ProofFile.begin(FORMAT, genesis);
        Spelling spelling = spell(json, genesis, known);
        spelling.put(json.put("bank", spelling.bank(proof.bank())), operation());
        json.put("status", outcome().status());
        if (outcome().isDecline()) json.put("reason", outcome().reason());
        RulesStamp stamp = stamp();
        if (stamp != null) json.put("rules_version", stamp.version());
        return ProofFile.end(json.put("index", index()), proof, anchor, handovers);
    }

    private Spelling spell(ObjectNode json, Genesis genesis, Spelling known) {
        var cursor = new OperationCursor(proof.bank(), proof.packed().array());
        cursor.next();
        int highestBank = Math.max(proof.bank(), AccountId.bankOf(cursor.counterpartyKey()));
        return ProofFile.spell(json, genesis, known, proof.batch().summary().bankNames(), highestBank);
    }

    private String describe(Genesis genesis, Spelling spelling) {
        ObjectNode fields = spelling.put(Json.object(), operation());
        fields.remove(List.of("kind", "id"));
        if (fields.has("amount")) fields.put("amount", Json.text(fields, "amount") + " " + genesis.currency());
        String terms = fields.propertyStream()
                .map(field -> field.getKey() + " " + field.getValue().asString())
                .collect(joining(", "));
        return "%s %s of %s%s was %s at index %s of %s"
                .formatted(
                        operation().kind().label(),
                        operation().id(),
                        spelling.bank(proof.bank()),
                        terms.isEmpty() ? "" : " (" + terms + ")",
                        outcome().isDecline()
                                ? "declined (" + outcome().reason() + ")"
                                : outcome().status(),
                        index(),
                        ProofFile.describe(anchor));
    }
}
