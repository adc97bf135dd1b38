package meridian.testkit.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.HistoryProof;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import tools.jackson.databind.node.ObjectNode;

/// Makes the shared test vectors: one genesis, files that a verifier must accept, and files that it must refuse.
final class Vectors {
    static final String EARLY_CERTIFICATES = "early-certificates";

    private static final AccountId ALICE = new AccountId(0, 1);
    private static final AccountId BOB = new AccountId(1, 2);
    private static final Reference REFERENCE = new Reference("c0ffee");

    private final Workbench bench;
    private final Map<String, ObjectNode> files = new TreeMap<>();
    private final List<Handover> handovers = new ArrayList<>();
    private int ids;

    private Vectors(List<Charter> charters) {
        this(Genesis.LATEST_RULES, charters);
    }

    private Vectors(int rules, List<Charter> charters) {
        var balances = OpeningBalances.generated(charters.size(), 100L * charters.size(), 10_000);
        bench = new Workbench(rules, 1, charters, balances, Parameters.defaults(), Parallel.ONE_THREAD);
    }

    /// Those of a ledger with seven governors and five participants, by path.
    static Map<String, byte[]> withParticipants() {
        var quotas = new Quotas(1_000_000, 5, 86_400_000);
        var vectors = new Vectors(IntStream.range(0, 12)
                .mapToObj(i -> Charter.asked(i < 7, i % 7 == 0 ? quotas : null))
                .toList());
        vectors.run("participant-pays", 8, new Operation.Transfer(vectors.id(), new AccountId(8, 1), BOB, 1));
        vectors.run("participant-has-no-vote", 8, new Operation.CloseDay(vectors.id(), 1));
        Restart restart = vectors.bench.restart();
        List<Approval> five = restart.approvals().subList(0, 5);
        vectors.handovers.addAll(new Restart(restart.order(), restart.banks(), five).handovers());
        vectors.payAfterARestart();
        vectors.forgeRestart(
                "restart-by-participants",
                restart,
                IntStream.range(3, 12)
                        .mapToObj(bank -> vectors.bench.approvalOf(bank, restart.order()))
                        .toList());
        return vectors.byPath();
    }

    /// Those of a ledger that was restarted before its first block, by approvals of which one has a countersignature.
    static Map<String, byte[]> restartedAtGenesis() {
        var vectors = new Vectors(Collections.nCopies(7, Charter.EQUAL));
        Restart restart = vectors.bench.restart();
        Approval first = restart.approvals().getFirst();
        var approvals = new ArrayList<>(restart.approvals());
        approvals.add(new Approval(first.bank(), approvals.getLast().signature()));
        ProvenRoster banks = restart.banks();
        var unsigned = new Certificate<>(
                new Commit(Genesis.FIRST_EPOCH, 0, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null), List.of());
        Function<Roster, Restart> under = roster -> new Restart(
                restart.order(), new ProvenRoster(roster, banks.recordsHash(), banks.state(), unsigned), approvals);
        Roster founders = banks.roster();
        vectors.handovers.addAll(under.apply(founders).handovers());
        vectors.payAfterARestart();
        vectors.forgeRestart("restart-countersignature-first", under.apply(founders), approvals.reversed());
        Roster alone = founders;
        for (Bank other : founders.banks().subList(1, 7)) alone = alone.with(other.withStanding(true, false));
        vectors.forgeRestart("restart-by-other-founders", under.apply(alone), List.of(first));
        return vectors.byPath();
    }

    /// Those of a ledger that switches to version 5 of the rules, and is then restarted.
    static Map<String, byte[]> withWindow() {
        var vectors = new Vectors(FifthRules.VERSION - 1, Collections.nCopies(7, Charter.EQUAL));
        vectors.window();
        return vectors.byPath();
    }

    private void window() {
        handovers.add(bench.endEpochBySwitch(FifthRules.VERSION));
        bench.execute(List.of(bench.opening(0), bench.opening(2)));
        var check = new CopyCheck(
                bench.ledger().height(), bench.ledger().membership().branch(), CopyCheck.Match.HALF);
        UUID id = id();
        run("checked", 0, sealed(id, ALICE).checkedBy(check));
        run("already-credited", 2, sealed(id, new AccountId(2, 1)).checkedBy(check));
        keep("balance", BOB);
        bench.govern(new Change.SetQuotas("B001", new Quotas(0, 0, Quotas.USUAL_BYTES, 1)));
        run(
                "quota-exceeded",
                0,
                sealed(id(), ALICE).checkedBy(new CopyCheck(check.seen(), check.branch(), CopyCheck.Match.EQUAL)));
        handovers.addAll(bench.restart().handovers());
        bench.execute(List.of(bench.opening(0)));
        run("acceptance-too-old", 0, sealed(id(), ALICE).checkedBy(check));
        forge("hidden-version", "checked", json -> json.remove("rules_version"));
        forge("hidden-check", "checked", json -> json.remove(List.of("seen", "branch", "match")));
        forge("match", "checked", json -> json.put("match", "equal"));
    }

    private Operation.Transfer sealed(UUID id, AccountId payer) {
        return new Operation.Transfer(id, payer, BOB, 500, bench.timeMs() + 7000, RandomCredits.SEAL, false);
    }

    /// By their paths in the folder of vectors.
    static Map<String, byte[]> all() {
        var vectors = new Vectors(Collections.nCopies(7, Charter.EQUAL));
        vectors.operations();
        vectors.balances();
        vectors.laterCertificates();
        vectors.restart();
        vectors.misbehaviour();
        vectors.forgeries();
        vectors.earlyBalances();
        vectors.settledFork();
        vectors.resizes();
        return vectors.byPath();
    }

    private Map<String, byte[]> byPath() {
        var all = new TreeMap<>(Map.of("genesis.json", bench.genesis().toJson()));
        files.forEach((name, json) -> all.put(name + ".json", Json.toBytes(json)));
        return all;
    }

    private void operations() {
        long later = bench.timeMs() + 60_000;
        var many = IntStream.range(0, 101)
                .<Operation>mapToObj(_ -> new Operation.Transfer(id(), ALICE, BOB, 1))
                .toList();
        keep(
                "transfer",
                bench.execute(List.of(bench.batch(2, List.of(new Operation.Cancel(id()))), bench.batch(0, many))),
                60);
        run("declined", 0, new Operation.Transfer(id(), ALICE, BOB, 1_000_000));
        run("unknown-bank", 0, new Operation.Transfer(id(), ALICE, new AccountId(99, 1), 1));
        run("negative-amount", 0, new Operation.Transfer(id(), ALICE, BOB, -5));
        run(
                "linked",
                0,
                new Operation.Transfer(id(), ALICE, BOB, 5, later, REFERENCE, true),
                new Operation.Transfer(id(), ALICE, BOB, 6));
        run("cancel", 0, new Operation.Cancel(id()));
        run("freeze", 0, new Operation.AccountChange(Kind.FREEZE, id(), new AccountId(0, 3)));
        var hold = new Operation.Hold(id(), ALICE, BOB, 700, later, REFERENCE);
        run("hold", 0, hold, new Operation.Hold(id(), ALICE, BOB, 300, later, Reference.NONE));
        run("post-hold", 1, new Operation.HoldDecision(Kind.POST_HOLD, id(), hold.id(), ALICE, BOB, 700));
        for (int bank = 2; bank < 5; bank++) {
            var approval = new Operation.Funding(Kind.APPROVE_ISSUE, id(), BOB, 1L << 60, REFERENCE);
            run("approve-issue", bank, bench.signed(bank, approval, later));
        }
        run("issue", 1, new Operation.Funding(Kind.ISSUE, id(), BOB, 1L << 60, REFERENCE));
        run("close-day", 1, new Operation.CloseDay(id(), 1));
    }

    private void balances() {
        keep("balance", BOB);
        keep("balance-held", ALICE);
        keep("balance-frozen", new AccountId(0, 3));
        keep("balance-absent", new AccountId(3, 4242));
        keep("balance-no-bank", new AccountId(7, 1));
    }

    private void earlyBalances() {
        var outcome = new Outcome(
                Outcome.Grade.VOTED, 1, Hash.ZERO, bench.execute(List.of()).commit());
        Certificate<Outcome> whole = bench.certify(outcome);
        AccountProof proof = bench.ledger().proveAccount(BOB);
        keep("valid/balance-early", proof, whole);
        keep(
                "invalid/balance-early-by-too-few",
                proof,
                new Certificate<>(outcome, whole.signatures().subList(0, 5)));

        Handover end = bench.endEpoch();
        handovers.add(end);
        Commit late = outcome.commit();
        var beyond = new Commit(
                late.epoch(),
                end.last().height() + 1,
                late.timeMillis(),
                late.block(),
                late.resultsRoot(),
                late.stateRoot(),
                late.historyRoot(),
                null);
        keep(
                "invalid/balance-early-beyond-its-epoch",
                proof,
                bench.certify(new Outcome(Outcome.Grade.VOTED, 1, Hash.ZERO, beyond)));
    }

    private void keep(String path, AccountProof proof, Certificate<Outcome> early) {
        files.put(
                path,
                new BalanceProof(proof, null, early, handovers)
                        .toJson(bench.genesis(), bench.ledger().roster()));
    }

    private void laterCertificates() {
        var blocks = new ArrayList<>(List.of(run("cancel", 0, new Operation.Cancel(id()))));
        for (int i = 0; i < 6; i++) blocks.add(bench.execute(List.of()));
        keepUnder(
                "valid/through-history",
                blocks.getFirst(),
                bench.certify(blocks.getLast().commit()),
                blocks);

        handovers.add(bench.endEpoch());
        handovers.add(bench.endEpoch());
        run("third-epoch", 0, new Operation.Transfer(id(), ALICE, BOB, 1));
        bench.admitBank();
        bench.execute(List.of(bench.opening(7)));
        run("admitted-bank", 7, new Operation.AccountChange(Kind.OPEN, id(), new AccountId(7, 1)));
    }

    /// Each certificate counts by the size of its own committee: seven, then thirteen, then four.
    private void resizes() {
        ExecutedBlock ofSeven = cancel();
        handovers.add(bench.resize(13));
        keepUnder("valid/grown-since", ofSeven, bench.certify(ofSeven.commit()), List.of(ofSeven));

        ExecutedBlock block = cancel();
        Certificate<Commit> byNine = bench.certify(block.commit());
        Certificate<Outcome> byTwelve = bench.certify(new Outcome(Outcome.Grade.VOTED, 1, Hash.ZERO, block.commit()));
        AccountProof balance = bench.ledger().proveAccount(BOB);
        keepUnder("valid/grown", block, byNine, List.of(block));
        keep("valid/grown-early", balance, byTwelve);
        keep("invalid/grown-early-by-too-few", balance, oneShort(byTwelve));

        Handover end = bench.resize(4);
        ExecutedBlock ofFour = cancel();
        handovers.add(Handover.of(oneShort(end.certificate())));
        keepUnder("invalid/shrunk-by-too-few", ofFour, bench.certify(ofFour.commit()), List.of(ofFour));
        handovers.set(handovers.size() - 1, end);
        keepUnder("valid/shrunk", ofFour, bench.certify(ofFour.commit()), List.of(ofFour));
        keepUnder("invalid/grown-by-too-few", block, oneShort(byNine), List.of(block));
        files.put("valid/grown-two-results", twoResults(block.commit(), 8));
    }

    private ExecutedBlock cancel() {
        return bench.execute(List.of(bench.batch(0, List.of(new Operation.Cancel(id())))));
    }

    private static <S extends Statement> Certificate<S> oneShort(Certificate<S> whole) {
        return new Certificate<>(
                whole.statement(),
                whole.signatures().subList(1, whole.signatures().size()));
    }

    /// A restart closes every bank's chain.
    private void payAfterARestart() {
        bench.execute(List.of(bench.opening(0)));
        run("after-restart", 0, new Operation.Transfer(id(), ALICE, BOB, 1));
    }

    private void restart() {
        Restart restart = bench.restart();
        handovers.addAll(restart.handovers());
        payAfterARestart();
        List<Approval> all = restart.approvals();
        forgeRestart("restart-by-too-few", restart, all.subList(0, 5));
        forgeRestart("restart-repeated-bank", restart, Collections.nCopies(all.size(), all.getFirst()));
    }

    /// Each file carries the restart, and so stands for a verifier that has it.
    private void settledFork() {
        var blocks = Stream.generate(this::cancel).limit(3).toList();
        ExecutedBlock shared = blocks.getFirst();
        ExecutedBlock disputed = blocks.get(1);
        Certificate<Commit> tip = bench.certify(blocks.getLast().commit());
        AccountProof balance = bench.ledger().proveAccount(BOB);
        handovers.addAll(bench.restart(OptionalLong.of(shared.height())).handovers());
        bench.execute(List.of(bench.opening(0)));

        keepUnder("valid/fork-below-it", shared, bench.certify(shared.commit()), blocks);
        keepUnder("valid/fork-below-it-through-history", shared, tip, blocks);
        keepUnder(
                "valid/fork-through-the-restart", disputed, handovers.getLast().certificate(), blocks);
        keepUnder("invalid/fork-disputed", disputed, bench.certify(disputed.commit()), blocks);
        keepUnder("invalid/fork-disputed-through-history", disputed, tip, blocks);
        keep(
                "invalid/fork-disputed-early",
                balance,
                bench.certify(new Outcome(Outcome.Grade.VOTED, 1, Hash.ZERO, tip.statement())));
        run("fork-above-the-restart", 0, new Operation.Cancel(id()));
    }

    /// @param blocks consecutive, and with all that lie between the block and the certificate
    private void keepUnder(
            String path, ExecutedBlock block, Certificate<Commit> certificate, List<ExecutedBlock> blocks) {
        long certified = certificate.statement().height();
        long first = blocks.getFirst().height();
        Anchor anchor = certified == block.height()
                ? Anchor.of(certificate)
                : Anchor.through(
                        block.commit(),
                        HistoryProof.build(
                                block.height(),
                                certified,
                                h -> blocks.get((int) (h - first)).results()),
                        certificate);
        keep(path, block.proven().operationProof(0).orElseThrow(), anchor);
    }

    private void forgeRestart(String name, Restart restart, List<Approval> approvals) {
        var handover = new Handover.Restarted(new Restart(restart.order(), restart.banks(), approvals), 0);
        String hex = HexFormat.of().formatHex(handover.encoded());
        forge(name, "after-restart", json -> json.withArray("handovers").set(handovers.size() - 1, hex));
    }

    private ObjectNode twoResults(Commit real, int seat) {
        var rival = new Commit(real.epoch(), real.height(), 0, real.block(), Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
        var proof = new Misbehaviour(
                bench.certify(real).signed().get(seat),
                bench.certify(rival).signed().get(seat),
                null);
        return new MisbehaviourFile(proof, epochs()).toJson();
    }

    private EpochChain epochs() {
        return EpochChain.of(bench.genesis(), Workbench.SCHEME).extend(handovers);
    }

    private void misbehaviour() {
        EpochChain epochs = epochs();
        files.put("valid/two-results", twoResults(bench.ledger().commit(), 2));
        forge("culprit", "two-results", json -> json.put("culprit", "core-1").put("bank", "B001"));
        branches(epochs);
        new OutcomeVectors(bench, epochs, files).add();
    }

    /// A block, and the third of a rival branch. The forgeries set a block against its own descendant.
    private void branches(EpochChain epochs) {
        ChainEnd start = ChainEnd.ofEpoch(epochs.current(), Hash.ZERO);
        List<BlockHeader> chain = Stream.iterate(
                        start.child(2, List.of(), List.of()),
                        parent -> ChainEnd.at(parent).child(2, List.of(), List.of()))
                .limit(3)
                .toList();
        CompactHeader top = chain.getLast().compact();
        List<Hash> leaves = List.of(
                Descent.leaf(chain.get(0).hash()), Descent.leaf(chain.get(1).hash()));
        var forks = Map.of(
                "headers", new Fork(List.of(top, chain.get(1).compact()), null),
                "path",
                        new Fork(
                                List.of(top),
                                new Misbehaviour.Divergence(
                                        leaves.getFirst(), Merkle.of(leaves).path(0))));
        Signed<Vote> rival = proposal(start.child(1, List.of(), List.of()));
        forks.forEach((form, fork) -> {
            var proof = new Misbehaviour(rival, proposal(chain.getLast()), fork);
            files.put("valid/two-branches-by-" + form, new MisbehaviourFile(proof, epochs).toJson());
            var hex = HexFormat.of();
            String framed = hex.formatHex(proof.encoded())
                    .replace(
                            hex.formatHex(rival.encoded()),
                            hex.formatHex(proposal(chain.getFirst()).encoded()));
            forge("one-branch-by-" + form, "two-branches-by-" + form, json -> json.put("proof", framed));
        });
    }

    private Signed<Vote> proposal(BlockHeader header) {
        return bench.certify(header.vote(Vote.Kind.PROPOSE)).signed().getFirst();
    }

    private void forgeries() {
        forge("amount", "transfer", json -> json.put("amount", "1.00"));
        forge("height", "transfer", json -> json.put("height", 3));
        forge("ledger", "transfer", json -> json.put("ledger", "00".repeat(32)));
        forge("extra-field", "transfer", json -> json.put("note", "paid in full"));
        forge("status", "declined", json -> json.put("status", "applied").remove("reason"));
        forge(
                "other-block",
                "declined",
                json -> json.set("certificate", valid("cancel").get("certificate")));
        forge(
                "four-signers",
                "transfer",
                json -> json.withArray("/certificate/signatures").remove(4));
        forge(
                "repeated-signer",
                "transfer",
                json -> json.withArray("/certificate/signatures").set(4, json.at("/certificate/signatures/0")));
        forge(
                "wrong-seat",
                "transfer",
                json -> json.withObject("/certificate/signatures/4").put("seat", 5));
        forge(
                "missing-handover",
                "third-epoch",
                json -> json.withArray("handovers").remove(0));
        forge(
                "unlinked-history",
                "through-history",
                json -> json.set("certificate", valid("cancel").get("certificate")));
        forge(
                "bank-name",
                "admitted-bank",
                json -> json.put("bank", "X")
                        .put("account", "X-1")
                        .withArray("banks")
                        .set(7, "X"));
        forge("balance", "balance", json -> json.put("balance", "1.00"));
        forge("false-absence", "balance-absent", json -> json.put("account", "B004-1"));
    }

    private ExecutedBlock run(String name, int bank, Operation... operations) {
        ExecutedBlock block = bench.execute(List.of(bench.batch(bank, List.of(operations))));
        keep(name, block, 0);
        return block;
    }

    private void keep(String name, ExecutedBlock block, int index) {
        keep(
                "valid/" + name,
                block.proven().operationProof(index).orElseThrow(),
                Anchor.of(bench.certify(block.commit())));
    }

    private void keep(String path, OperationProof proof, Anchor anchor) {
        files.put(
                path,
                new Receipt(proof, anchor, handovers)
                        .toJson(bench.genesis(), bench.ledger().roster()));
    }

    private void keep(String name, AccountId account) {
        var proof = new BalanceProof(
                bench.ledger().proveAccount(account),
                Anchor.of(bench.certify(bench.ledger().commit())),
                handovers);
        files.put("valid/" + name, proof.toJson(bench.genesis(), bench.ledger().roster()));
    }

    private void forge(String name, String original, Consumer<ObjectNode> change) {
        ObjectNode json = valid(original).deepCopy();
        change.accept(json);
        files.put("invalid/" + name, json);
    }

    private ObjectNode valid(String name) {
        return Objects.requireNonNull(files.get("valid/" + name));
    }

    private UUID id() {
        return new UUID(0x0123_4567_89ab_4cdeL, Long.MIN_VALUE + ids++);
    }
}
