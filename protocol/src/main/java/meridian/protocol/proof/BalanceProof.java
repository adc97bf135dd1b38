package meridian.protocol.proof;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Proves an account's state after one height, or that it did not exist, to anyone who has the genesis. It proves the
/// supply and the business day at that height too.
///
/// @param anchor null only if the quorum was lost before that height had a COMMIT certificate
/// @param early the early certificate that then stands in for it, and otherwise null
/// @param handovers those that lead to the committee of its certificate: from the genesis, unless it was
///     made by [#knowing]
public record BalanceProof(
        AccountProof proof,
        @Nullable Anchor anchor,
        @Nullable Certificate<Outcome> early,
        List<Handover> handovers) {
    public static final String FORMAT = "meridian-balance/1";

    /// Of one that rests on an early certificate.
    public static final String EARLY_FORMAT = "meridian-balance/2";

    private static final String EARLY = "early_certificate";

    public BalanceProof {
        MalformedException.require((anchor == null) != (early == null), "a balance rests on one certificate");
    }

    public BalanceProof(AccountProof proof, Anchor anchor, List<Handover> handovers) {
        this(proof, anchor, null, handovers);
    }

    /// The result of the block that it holds at.
    public Commit commit() {
        return anchor != null
                ? anchor.commit()
                : requireNonNull(early).statement().commit();
    }

    public AccountId account() {
        return proof.account();
    }

    /// Empty if there is no such account.
    public Optional<AccountState> state() {
        return proof.state();
    }

    public long height() {
        return commit().height();
    }

    /// The same without the handovers that a [Verifier] in this epoch has checked.
    public BalanceProof knowing(long epoch) {
        return new BalanceProof(proof, anchor, early, ProofFile.lacking(handovers, epoch));
    }

    /// Checks the signatures and every path.
    ///
    /// @throws MalformedException with the reason, if this proves nothing on that ledger
    public void verify(Genesis genesis, SignatureScheme scheme) {
        verify(new Verifier(genesis, scheme));
    }

    /// The same, from the handovers that the verifier has checked.
    public void verify(Verifier verifier) {
        Commit certified = anchor != null
                ? verifier.certified(anchor, handovers)
                : verifier.certified(requireNonNull(early), handovers);
        MalformedException.require(proof.isIn(certified), "the account's record is not in the certified state");
    }

    /// Checks a file, the fields that are there for people to read included.
    ///
    /// @throws MalformedException with the reason, if the file proves nothing or claims what it does not prove
    public static Verified<BalanceProof> verify(JsonNode json, Genesis genesis, SignatureScheme scheme) {
        return verify(json, new Verifier(genesis, scheme));
    }

    static Verified<BalanceProof> verify(JsonNode json, Verifier verifier) {
        Genesis genesis = verifier.genesis();
        ProofFile.requireKind(json, json.has(EARLY) ? EARLY_FORMAT : FORMAT, genesis);
        var balance = new BalanceProof(
                ProofFile.decode(json, "proof", AccountProof::read),
                json.has(EARLY) ? null : ProofFile.anchor(json),
                json.has(EARLY) ? ProofFile.decode(json, EARLY, Certificate::readOutcome) : null,
                ProofFile.handovers(json));
        balance.verify(verifier);
        Spelling names = ProofFile.claimedNames(json, genesis);
        Claims.requireSame(json, balance.toJson(genesis, names));
        List<Handover> way = balance.anchor != null
                ? verifier.handoversFor(balance.anchor)
                : verifier.epochs().handoversTo(balance.commit().epoch());
        var whole = new BalanceProof(balance.proof, balance.anchor, balance.early, way);
        return new Verified<>(whole, balance.describe(genesis, balance.spell(Json.object(), genesis, names)));
    }

    /// The file. The roster gives the names of banks that joined after the genesis, so it must be no older than this.
    public ObjectNode toJson(Genesis genesis, Roster roster) {
        return toJson(genesis, Spelling.of(genesis, roster));
    }

    private ObjectNode toJson(Genesis genesis, Spelling known) {
        ObjectNode json = ProofFile.begin(early == null ? FORMAT : EARLY_FORMAT, genesis);
        Spelling spelling = spell(json, genesis, known);
        json.put("account", spelling.account(account()));
        state().ifPresentOrElse(
                        state -> json.put("status", state.status().label())
                                .put("balance", spelling.amount(state.balance()))
                                .put("held", spelling.amount(state.held())),
                        () -> json.put("status", "absent"));
        json.put("supply", spelling.amount(proof.summary().supply()))
                .put("day", proof.summary().day());
        if (anchor != null) return ProofFile.end(json, proof, anchor, handovers);
        ProofFile.put(json, proof, commit()).put(EARLY, ProofFile.hex(requireNonNull(early)));
        return ProofFile.put(json, handovers);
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
        return "account " + spelling.account(account()) + " " + fact + " after "
                + (anchor != null
                        ? ProofFile.describe(anchor)
                        : ProofFile.describe(commit(), "an early certificate", commit().epoch()));
    }
}
