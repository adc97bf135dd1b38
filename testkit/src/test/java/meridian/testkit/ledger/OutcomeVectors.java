package meridian.testkit.ledger;

import static meridian.protocol.vote.Outcome.Grade.LOCKED;
import static meridian.protocol.vote.Outcome.Grade.VOTED;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.HistoryProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Writable;
import meridian.replica.ledger.ExecutedBlock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// The vectors with OUTCOMEs. Each false proof is a true one with a statement that an honest key may sign in place of
/// one of its own, so only the rules tell them apart.
final class OutcomeVectors {
    private static final HexFormat HEX = HexFormat.of();

    private final Workbench bench;
    private final EpochChain epochs;
    private final Map<String, ObjectNode> files;
    private final ExecutedBlock executed;
    private final Commit real;
    private final Commit rewritten;
    private final Commit undone;

    OutcomeVectors(Workbench bench, EpochChain epochs, Map<String, ObjectNode> files) {
        this.bench = bench;
        this.epochs = epochs;
        this.files = files;
        executed = bench.execute(List.of());
        real = executed.commit();
        rewritten = resultOf(real.block(), real.height());
        undone = resultOf(Hash.ZERO, real.height());
    }

    void add() {
        results();
        votes();
        skips();
        certificates();
    }

    private void results() {
        Outcome lie = outcome(LOCKED, rewritten);
        prove("outcome-two-results", lie, real, null, Map.of("undone", outcome(LOCKED, undone)), Map.of());

        Commit later = bench.execute(List.of()).commit();
        var path = HistoryProof.build(real.height(), later.height(), _ -> executed.results());
        prove(
                "outcome-two-histories",
                lie,
                later,
                new Misbehaviour.Rewrite(new Anchor.Earlier(real, path)),
                Map.of("undone", outcome(LOCKED, undone), "kept", outcome(LOCKED, real)),
                Map.of());
    }

    private void votes() {
        var rival = new Vote(Vote.Kind.FINALIZE, real.epoch(), 1, real.height(), Hash.ZERO);
        prove(
                "outcome-two-blocks",
                outcome(VOTED, real),
                rival,
                null,
                Map.of("other-view", new Outcome(VOTED, 2, Hash.ZERO, real)),
                Map.of(
                        "proposal",
                        rival.as(Vote.Kind.PROPOSE),
                        "version-1",
                        new Vote(Vote.Kind.NOTARIZE, real.epoch(), 1, real.height(), Hash.ZERO, null)));
    }

    private void skips() {
        var below = new Rank(1, real.height() - 1);
        var at = new Rank(1, real.height());
        prove(
                "outcome-finalize-and-skip",
                outcome(LOCKED, real),
                nullify(below, new Tip(at, real.block())),
                null,
                Map.of("only-voted", outcome(VOTED, real)),
                Map.of("same-lock", nullify(at, null)));
        prove(
                "vote-and-skip",
                outcome(VOTED, real),
                nullify(below, new Tip(at, Hash.ZERO)),
                null,
                Map.of(
                        "bare-vote",
                        outcome(VOTED, real).asVote(),
                        "later-view",
                        new Outcome(VOTED, 3, Hash.ZERO, real)),
                Map.of(
                        "same-tip", nullify(below, new Tip(at, real.block())),
                        "later-tip", nullify(new Rank(2, 1), new Tip(new Rank(2, 2), Hash.ZERO))));
        var first = new Nullify(1, real.epoch(), 2, at, null);
        prove("vote-and-skip-version-1", outcome(VOTED, real), first, null, Map.of(), Map.of());

        BlockHeader parent = ChainEnd.ofEpoch(epochs.current(), Hash.ZERO).child(1, List.of(), List.of());
        BlockHeader child = ChainEnd.at(parent).child(1, List.of(), List.of());
        var fork = new Fork(List.of(child.compact()), null);
        Outcome rival = outcome(VOTED, resultOf(Hash.ZERO, parent.height()));
        var ancestor = Map.<String, Statement>of("ancestor", outcome(VOTED, resultOf(parent.hash(), parent.height())));
        Nullify higher = nullify(parent.rank(), new Tip(child.rank(), child.hash()));
        prove("vote-and-skip-by-fork", rival, higher, fork, ancestor, Map.of());
        prove("outcome-two-branches", rival, child.vote(Vote.Kind.NOTARIZE), fork, ancestor, Map.of());
    }

    private void certificates() {
        Certificate<Outcome> locked = bench.certify(outcome(LOCKED, real));
        Certificate<Outcome> voted = bench.certify(outcome(VOTED, real));
        var repeated = new ArrayList<>(voted.signatures().subList(0, 5));
        repeated.add(repeated.getFirst());
        ObjectNode json = Json.object();
        var handovers = json.putArray("handovers");
        epochs.handoversTo(real.epoch()).forEach(handover -> handovers.add(hex(handover)));
        json.putObject("valid").put("locked", hex(locked)).put("voted", hex(voted));
        json.putObject("invalid")
                .put("four-locked", signedBy(locked, locked.signatures().subList(0, 4)))
                .put("five-voted", signedBy(voted, voted.signatures().subList(0, 5)))
                .put("repeated-signer", signedBy(voted, repeated))
                .put("other-grade", signedBy(locked, voted.signatures()))
                .put("signed-as-commits", signedBy(locked, bench.certify(real).signatures()));
        files.put(Vectors.EARLY_CERTIFICATES, json);
    }

    /// @param honestFirst what may stand in place of the first statement, by name, and likewise for the second
    private void prove(
            String name,
            Statement first,
            Statement second,
            Misbehaviour.@Nullable Exhibit exhibit,
            Map<String, Statement> honestFirst,
            Map<String, Statement> honestSecond) {
        var proof = new Misbehaviour(signed(first), signed(second), exhibit);
        ObjectNode file = new MisbehaviourFile(proof, epochs).toJson();
        files.put("valid/" + name, file);
        Map.of(first, honestFirst, second, honestSecond)
                .forEach((replaced, stand) -> stand.forEach((how, honest) -> files.put(
                        "invalid/" + name + "-" + how,
                        file.deepCopy().put("proof", hex(proof).replace(hexSigned(replaced), hexSigned(honest))))));
    }

    private Signed<?> signed(Statement statement) {
        return bench.certify(statement).signed().getFirst();
    }

    private String hexSigned(Statement statement) {
        return hex(out -> Signed.writeAny(out, signed(statement)));
    }

    private Nullify nullify(Rank lock, @Nullable Tip tip) {
        return new Nullify(real.epoch(), 2, lock, tip);
    }

    private Commit resultOf(Hash block, long height) {
        return new Commit(real.epoch(), height, 0, block, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }

    private static Outcome outcome(Outcome.Grade grade, Commit result) {
        return new Outcome(grade, 1, Hash.ZERO, result);
    }

    private static String signedBy(Certificate<Outcome> certificate, List<Certificate.SeatSignature> signatures) {
        return hex(new Certificate<>(certificate.statement(), signatures));
    }

    private static String hex(Writable value) {
        return HEX.formatHex(value.encoded());
    }
}
