package meridian.protocol.proof;

import java.util.List;
import java.util.Optional;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Proves an account's state after one height, or that it did not exist, to anyone who has the genesis. It proves the
/// supply and the business day at that height too.
///
/// @param handovers those that lead to the committee of the anchor's certificate: from the genesis, unless it was
///     made by [#knowing]
public record BalanceProof(AccountProof proof, Anchor anchor, List<Handover> handovers) {
    public static final String FORMAT = "meridian-balance/1";

    public AccountId account() {
        return proof.account();
    }

    /// Empty if there is no such account.
    public Optional<AccountState> state() {
        return proof.state();
    }

    public long height() {
        return anchor.commit().height();
    }

    /// The same without the handovers that a [Verifier] in this epoch has checked.
    public BalanceProof knowing(long epoch) {
        return new BalanceProof(proof, anchor, ProofFile.lacking(handovers, epoch));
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
                "the account's record is not in the certified state");
    }

    /// Checks a file, the fields that are there for people to read included.
    ///
    /// @throws MalformedException with the reason, if the file proves nothing or claims what it does not prove
    public static Verified<BalanceProof> verify(JsonNode json, Genesis genesis, SignatureScheme scheme) {
        return verify(json, new Verifier(genesis, scheme));
    }

    static Verified<BalanceProof> verify(JsonNode json, Verifier verifier) {
        Genesis genesis = verifier.genesis();
        ProofFile.requireKind(json, FORMAT, genesis);
        var balance = new BalanceProof(
                ProofFile.decode(json, "proof", AccountProof::read), ProofFile.anchor(json), ProofFile.handovers(json));
        balance.verify(verifier);
        Spelling names = ProofFile.claimedNames(json, genesis);
        Claims.requireSame(json, balance.toJson(genesis, names));
        var whole = new BalanceProof(balance.proof, balance.anchor, verifier.handoversFor(balance.anchor));
        return new Verified<>(whole, balance.describe(genesis, balance.spell(Json.object(), genesis, names)));
    }

    /// The file. The roster gives the names of banks that joined after the genesis, so it must be no older than this.
    public ObjectNode toJson(Genesis genesis, Roster roster) {
        return toJson(genesis, Spelling.of(genesis, roster));
    }

    private ObjectNode toJson(Genesis genesis, Spelling known) {
        ObjectNode json = ProofFile.begin(FORMAT, genesis);
        Spelling spelling = spell(json, genesis, known);
        json.put("account", spelling.account(account()));
        state().ifPresentOrElse(
                        state -> json.put("status", state.status().label())
                                .put("balance", spelling.amount(state.balance()))
                                .put("held", spelling.amount(state.held())),
                        () -> json.put("status", "absent"));
        json.put("supply", spelling.amount(proof.summary().supply()))
                .put("day", proof.summary().day());
        return ProofFile.end(json, proof, anchor, handovers);
    }

    private Spelling spell(ObjectNode json, Genesis genesis, Spelling known) {
        return ProofFile.spell(
                json, genesis, known, proof.summary().bankNames(), account().bank());
    }

    private String describe(Genesis genesis, Spelling spelling) {
        String fact = state().map(state -> "was %s with a balance of %s %s%s"
                        .formatted(
                                state.status().label(),
                                spelling.amount(state.balance()),
                                genesis.currency(),
                                state.held() == 0 ? "" : " (" + spelling.amount(state.held()) + " of it held)"))
                .orElse("did not exist");
        return "account " + spelling.account(account()) + " " + fact + " after " + ProofFile.describe(anchor);
    }
}
