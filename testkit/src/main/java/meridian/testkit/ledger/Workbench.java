package meridian.testkit.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Concern;
import meridian.protocol.act.Consent;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Proposal;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.act.Reseating;
import meridian.protocol.act.Wait;
import meridian.protocol.act.Word;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Statement;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.StateAssembler;

/// One ledger with every bank's and member's keys, so that a test or a benchmark can make its blocks directly.
/// The first seven banks hold the seats. Height 1 holds every bank's opening batch.
public final class Workbench {
    public static final Ed25519 SCHEME = Ed25519.SCHEME;

    private static final int SEATS = 7;

    private final SplittableRandom random;
    private final List<BankSecrets> banks = new ArrayList<>();
    private final List<Signer> payers = new ArrayList<>();
    private final List<ChainHead> heads = new ArrayList<>();
    private final Map<PublicKey, Signer> voters = new HashMap<>();
    private final List<Committee> committees = new ArrayList<>();
    private final Genesis genesis;
    private final SigningDomain domain;
    private final Ledger ledger;
    private final ExecutedBlock openings;
    private long timeMs = 1_800_000_000_000L;

    public Workbench(long seed, int bankCount, OpeningBalances balances, Parameters parameters, Parallel parallel) {
        this(Genesis.LATEST_RULES, seed, bankCount, balances, parameters, parallel);
    }

    public Workbench(
            int rulesVersion,
            long seed,
            int bankCount,
            OpeningBalances balances,
            Parameters parameters,
            Parallel parallel) {
        this(rulesVersion, seed, Collections.nCopies(bankCount, Charter.EQUAL), balances, parameters, parallel);
    }

    /// With one founder for each charter.
    public Workbench(
            int rulesVersion,
            long seed,
            List<Charter> charters,
            OpeningBalances balances,
            Parameters parameters,
            Parallel parallel) {
        int bankCount = charters.size();
        random = new SplittableRandom(seed);
        var founders = IntStream.range(0, bankCount)
                .mapToObj(i -> newBank().description().bank().with(charters.get(i)))
                .toList();
        genesis = new Genesis(rulesVersion, "EUR", 2, balances.state(), parameters, founders);
        committees.add(genesis.roster().committee());
        domain = genesis.domain(SCHEME);
        ledger = Ledger.open(genesis, SCHEME, balances, parallel);
        openings = execute(IntStream.range(0, bankCount).mapToObj(this::opening).toList());
    }

    public Genesis genesis() {
        return genesis;
    }

    public SigningDomain domain() {
        return domain;
    }

    public Ledger ledger() {
        return ledger;
    }

    /// Height 1.
    public ExecutedBlock openings() {
        return openings;
    }

    public Signer payer(int bank) {
        return payers.get(bank);
    }

    /// The approval under the bank's first treasury key.
    public Operation.Funding signed(int bank, Operation.Funding approval, long expiresMs) {
        return approval.signedBy(SCHEME.signer(banks.get(bank).treasurySeed()), expiresMs, ledger.roster(), domain);
    }

    /// The time of the next block.
    public long timeMs() {
        return timeMs;
    }

    public void pass(long millis) {
        timeMs += millis;
    }

    /// The bank's next batch, on the assumption that all its earlier ones apply.
    public Batch batch(int bank, byte[] packed, int count) {
        return advance(Batch.after(heads.get(bank), domain, payer(bank), bank, packed, count));
    }

    public Batch batch(int bank, List<? extends Operation> operations) {
        var packed = new OperationsBuilder(bank, operations.size());
        operations.forEach(packed::addSealed);
        return batch(bank, packed.bytes(), operations.size());
    }

    public Batch opening(int bank) {
        var nonce = new Hash(random.nextLong(), random.nextLong(), 0, 0);
        return advance(Batch.opening(
                domain,
                payer(bank),
                bank,
                heads.get(bank).opening(),
                nonce,
                ledger.membership().branch()));
    }

    /// The block of the next height. One with acts has a header of the latest version, which admits them all.
    public Block block(List<Batch> batches, List<Bytes> acts) {
        Committee committee = ledger.roster().committee();
        Hash parent = ledger.commit().block();
        if (acts.isEmpty()) return Block.of(committee.epoch(), 1, ledger.height() + 1, parent, timeMs, batches, acts);
        int leader = committee.leaderSeat(1);
        return new ChainEnd(committee.epoch(), 1, ledger.height(), parent, Peaks.EMPTY, Hash.ZERO, leader)
                .childBlock(timeMs, batches, acts, leader, null);
    }

    public ExecutedBlock execute(List<Batch> batches) {
        return ledger.execute(block(batches, List.of()));
    }

    /// Executes a block with one batch, and gives its outcomes.
    public List<Outcome> run(int bank, List<? extends Operation> operations) {
        Outcomes outcomes = execute(List.of(batch(bank, operations))).proven().outcomes(0);
        return IntStream.range(0, outcomes.size()).mapToObj(outcomes::get).toList();
    }

    public Outcome run(int bank, Operation operation) {
        return run(bank, List.of(operation)).getFirst();
    }

    /// Executes the last block under the present rules, in which the banks switch to the latest.
    public void switchRules() {
        switchRules(Genesis.LATEST_RULES);
    }

    public void switchRules(int version) {
        govern(new Change.SwitchRules(version, ledger.height() + 2));
    }

    /// Executes that block and the switch's own, and certifies the latter.
    public Handover endEpochBySwitch(int version) {
        switchRules(version);
        return endEpochWith(List.of());
    }

    /// A second ledger from a snapshot of this one, as a node that restarts has it.
    public Ledger reloaded() {
        try (var snapshot = ledger.snapshot()) {
            var manifest = Manifest.read(new Reader(snapshot.manifest().encoded()), domain);
            var assembler = new StateAssembler(manifest);
            for (int i = 0; i < manifest.chunkCount(); i++) assembler.accept(i, snapshot.takeChunk(i));
            return assembler.finish(Parallel.ONE_THREAD);
        }
    }

    /// Executes a block with one act that every bank has approved.
    public ExecutedBlock govern(Change change) {
        return ledger.execute(block(List.of(), List.of(approved(change))));
    }

    /// The act with which all the banks make this change.
    public Bytes approved(Change change) {
        return approved(new Proposal(random.nextLong(), timeMs + 60_000, change));
    }

    public Bytes approved(Proposal proposal) {
        return new Act.Governance(proposal, approvalsOf(proposal)).toBytes();
    }

    /// Executes a block with an act that one bank makes alone.
    public ExecutedBlock act(int bank, Change.Own change) {
        var proposal = new Proposal(random.nextLong(), timeMs + 60_000, change);
        var act = new Act.Governance(proposal, List.of(approvalOf(banks.get(bank), proposal)));
        return ledger.execute(block(List.of(), List.of(act.toBytes())));
    }

    /// Executes a block in which f+1 members say that ledger time has stood still for so much longer.
    public void standStill(long millis) {
        long totalMillis = ledger.membership().waitedMillis() + millis;
        var waits = words((node, epoch) -> new Wait(node, epoch, totalMillis));
        ledger.execute(block(List.of(), List.of(new Act.Standstill(waits).toBytes())));
    }

    /// Executes the act that members make in their first blocks on a ledger of the first release.
    public void safeguard() {
        ledger.execute(block(List.of(), List.of(new Act.Safeguard(words(Concern::new)).toBytes())));
    }

    private <W extends Word> List<Word.Signed<W>> words(BiFunction<String, Long, W> ofNodeInEpoch) {
        Committee committee = ledger.roster().committee();
        return committee.members().stream()
                .limit(committee.faults() + 1)
                .map(member -> Word.Signed.by(
                        identityOf(member), ofNodeInEpoch.apply(member.name(), committee.epoch()), domain))
                .toList();
    }

    private Signer identityOf(Member member) {
        return SCHEME.signer(
                banks.get(member.bank()).identitySeeds().firstEntry().getValue());
    }

    /// Executes a block that admits one more bank.
    public ExecutedBlock admitBank() {
        return govern(new Change.AdmitBank(newBank().description().bank()));
    }

    /// Executes a block that gives a member a new voting key, which ends the epoch, and certifies it.
    public Handover endEpoch() {
        Member member = ledger.roster().committee().member(0);
        var fresh = ProvenKey.of(newVoter(), member.name(), domain);
        var request = new Act.NewVotingKey.Request(member.name(), member.votingKey(), fresh);
        return endEpochWith(new Act.NewVotingKey(request, domain.sign(identityOf(member), request)).toBytes());
    }

    private Handover endEpochWith(Bytes act) {
        return endEpochWith(List.of(act));
    }

    private Handover endEpochWith(List<Bytes> acts) {
        var handover =
                Handover.of(certify(ledger.execute(block(List.of(), acts)).commit()));
        committees.add(handover.next());
        return handover;
    }

    /// Executes the blocks that order this size and carry the order out, and certifies the last. Banks are admitted
    /// to fill the new seats.
    public Handover resize(int size) {
        Committee before = ledger.roster().committee();
        var joining = new ArrayList<String>();
        while (before.size() + joining.size() < size) {
            admitBank();
            String name = "standby-" + banks.size();
            Signer identity = SCHEME.signer(BankSecrets.newSeed(random));
            var node = new NodeDescription(
                    name, Role.STANDBY, identity.key(), newVoter().key(), new Address(name, 1), Location.UNKNOWN);
            govern(new Change.AddNode(banks.getLast().name(), node));
            joining.add(name);
        }
        govern(new Change.Resize(size));
        var seats = new Reseating(
                before.members().stream().skip(size).map(Member::name).toList(), joining);
        var now = new Moment(ledger.height(), timeMs);
        var consents = before.members().stream()
                .filter(member -> genesis.roster().isSeated(member.name()))
                .limit(before.faults() + 1)
                .map(member -> Word.Signed.by(
                        identityOf(member), new Consent(member.name(), before.epoch(), now, seats.hash()), domain));
        return endEpochWith(new Act.Resize(seats, consents.toList()).toBytes());
    }

    /// Executes the block of a restart ceremony that seats the same nodes with new keys, as every bank approves.
    public Restart restart() {
        return restart(OptionalLong.empty());
    }

    /// The same, perhaps after a fork.
    public Restart restart(OptionalLong undisputed) {
        var roster = new ProvenRoster(
                ledger.roster(), ledger.membership().recordsHash(), ledger.summary(), certify(ledger.commit()));
        Committee lost = ledger.roster().committee();
        var seats = lost.members().stream()
                .map(member -> new Act.Restart.Seat(member.name(), newVoter().key()))
                .toList();
        List<Bytes> acts = List.of(new Act.Restart(seats).toBytes());
        var block = Block.of(
                lost.epoch(),
                Act.Restart.VIEW,
                ledger.height() + 1,
                ledger.commit().block(),
                timeMs,
                List.of(),
                acts);
        var order = new Restart.Order(List.of(ledger.execute(block).commit()), undisputed);
        committees.add(ledger.roster().committee());
        return new Restart(order, roster, approvalsOf(order));
    }

    /// Signed by the first 2f+1 seats of the commit's epoch.
    public <S extends Statement> Certificate<S> certify(S statement) {
        Committee committee = committees.get((int) (statement.epoch() - Genesis.FIRST_EPOCH));
        var signatures = new ArrayList<Certificate.SeatSignature>();
        for (int seat = 0; seat < statement.signersNeeded(committee); seat++) {
            Signer voter =
                    Objects.requireNonNull(voters.get(committee.member(seat).votingKey()));
            signatures.add(new Certificate.SeatSignature(seat, domain.sign(voter, statement)));
        }
        return new Certificate<>(statement, signatures);
    }

    /// That of any bank, with a vote or not.
    public Approval approvalOf(int bank, Signable subject) {
        return approvalOf(banks.get(bank), subject);
    }

    private List<Approval> approvalsOf(Signable subject) {
        return banks.subList(0, ledger.roster().banks().size()).stream()
                .filter(bank -> !ledger.roster().requireBank(bank.name()).suspended())
                .filter(bank -> ledger.roster().requireBank(bank.name()).governs())
                .map(bank -> approvalOf(bank, subject))
                .toList();
    }

    private Approval approvalOf(BankSecrets bank, Signable subject) {
        return Approval.of(subject, bank.name(), SCHEME.signer(bank.governanceSeed()), domain);
    }

    private Signer newVoter() {
        Signer voter = SCHEME.signer(BankSecrets.newSeed(random));
        voters.put(voter.key(), voter);
        return voter;
    }

    private Batch advance(Batch batch) {
        heads.set(batch.bank(), Objects.requireNonNull(heads.get(batch.bank()).after(batch)));
        return batch;
    }

    /// Three digits, so that the order of the names is that of the indexes for as many banks as a benchmark uses.
    private BankSecrets newBank() {
        int number = banks.size() + 1;
        List<BankSecrets.NodePlan> nodes = number > SEATS
                ? List.of()
                : List.of(new BankSecrets.NodePlan(
                        "core-" + number, Role.CORE, new Address("localhost", number), new Location("site-" + number)));
        var secrets = BankSecrets.create(
                "B%03d".formatted(number), null, nodes, _ -> newVoter().key(), SCHEME, random);
        banks.add(secrets);
        payers.add(SCHEME.signer(secrets.paymentSeed()));
        heads.add(ChainHead.EMPTY);
        return secrets;
    }
}
