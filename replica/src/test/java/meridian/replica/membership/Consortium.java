package meridian.replica.membership;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Proposal;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;

/// Fourteen banks with all their keys, and a membership state that the test drives block by block. Bank `B01` runs
/// `node-1`, and so on; the first seven hold the seats.
public final class Consortium {
    static final Ed25519 SCHEME = Ed25519.SCHEME;

    private final SplittableRandom random;
    private final Map<String, BankSecrets> banks = new TreeMap<>();
    private final Map<String, Signer> identities = new TreeMap<>();
    private final Map<String, Signer> voters = new TreeMap<>();
    final Genesis genesis;
    final SigningDomain domain;
    MembershipState state;
    Moment now = new Moment(0, 1_000_000);

    Consortium(long seed) {
        this(seed, 14, i -> List.of(plan("node-" + i, i <= 7 ? Role.CORE : Role.STANDBY, Location.UNKNOWN)));
    }

    /// Any other number of banks, each with the nodes that are given for its number.
    Consortium(long seed, int bankCount, IntFunction<List<BankSecrets.NodePlan>> nodes) {
        random = new SplittableRandom(seed);
        var founders = IntStream.rangeClosed(1, bankCount)
                .mapToObj(i -> newBank(bank(i), nodes.apply(i)).description())
                .toList();
        genesis = Genesis.found("EUR", 2, new OpeningState(0, 0, Hash.ZERO), Parameters.defaults(), founders, SCHEME);
        domain = genesis.domain(SCHEME);
        state = MembershipState.of(genesis, SCHEME);
    }

    public static Roster anyRoster() {
        return new Consortium(1).genesis.roster();
    }

    /// Puts the ledger under version 1 of the rules, as one that the first release founded.
    Consortium underVersion1() {
        return underVersion(1);
    }

    Consortium underVersion(int rules) {
        return remembering(new MembershipRecords(
                roster().committee().members(),
                Deadlines.NONE,
                Deadlines.NONE,
                new RulesVersion(rules, rules, 0),
                List.of()));
    }

    Consortium remembering(MembershipRecords records) {
        state = new MembershipState(domain, roster(), records, records.rules().hasNewForms() ? state.agents() : null);
        return this;
    }

    MembershipRecords records() {
        var in = new Reader(state.encoded());
        Roster.read(in);
        return MembershipRecords.read(in);
    }

    /// Has the node take a new voting key, which it then attests with.
    void rekey(String node) {
        Signer fresh = newKey();
        enact(newVotingKey(node, ProvenKey.of(fresh, node, domain), identity(node)));
        voters.put(node, fresh);
    }

    static String bank(int number) {
        return "B%02d".formatted(number);
    }

    static BankSecrets.NodePlan plan(String node, Role role, Location location) {
        return new BankSecrets.NodePlan(node, role, new Address("localhost", 1), location);
    }

    BankSecrets newBank(String name, Role role, String... nodes) {
        return newBank(
                name,
                Stream.of(nodes).map(node -> plan(node, role, Location.UNKNOWN)).toList());
    }

    private BankSecrets newBank(String name, List<BankSecrets.NodePlan> plans) {
        var secrets = BankSecrets.create(
                name,
                null,
                plans,
                node -> voters.compute(node, (_, _) -> newKey()).key(),
                SCHEME,
                random);
        secrets.identitySeeds().forEach((node, seed) -> identities.put(node, SCHEME.signer(seed)));
        banks.put(name, secrets);
        return secrets;
    }

    Signer newKey() {
        return SCHEME.signer(BankSecrets.newSeed(random));
    }

    Signer identity(String node) {
        return requireNonNull(identities.get(node));
    }

    Signer voter(String node) {
        return requireNonNull(voters.get(node));
    }

    Signer governor(String bank) {
        return SCHEME.signer(requireNonNull(banks.get(bank)).governanceSeed());
    }

    Roster roster() {
        return state.roster();
    }

    void pass(Duration time) {
        now = new Moment(now.height(), now.timeMillis() + time.toMillis());
    }

    Attestation statement(String node, Complaint... complaints) {
        return new Attestation(
                node, roster().committee().epoch(), now, voter(node).key(), List.of(complaints));
    }

    Attestation.Signed attest(String node, Complaint... complaints) {
        return statement(node, complaints).signedBy(identity(node), domain);
    }

    /// A swap for which the standby and every other member attest, the first `complainers` of them with a complaint.
    Act.Swap swap(String leaving, String joining, int complainers, Complaint.Reason reason) {
        var attestations = new ArrayList<Attestation.Signed>();
        for (Member member : roster().committee().members()) {
            if (member.name().equals(leaving)) continue;
            boolean complains = attestations.size() < complainers;
            attestations.add(complains ? attest(member.name(), new Complaint(leaving, reason)) : attest(member.name()));
        }
        attestations.add(attest(joining));
        return new Act.Swap(leaving, joining, attestations);
    }

    Act.Swap swap(String leaving, String joining) {
        return swap(leaving, joining, 5, Complaint.Reason.SILENT);
    }

    Optional<Move> replacement(String member, List<String> standbys) {
        return new SeatChoice(state, now).replacement(member, standbys, List.of(), _ -> false);
    }

    Act.NewVotingKey newVotingKey(String node, ProvenKey fresh, Signer identity) {
        var request = new Act.NewVotingKey.Request(
                node, requireNonNull(roster().requireNode(node).votingKey()), fresh);
        return new Act.NewVotingKey(request, domain.sign(identity, request));
    }

    Act.NewVotingKey newVotingKey(String node) {
        return newVotingKey(node, ProvenKey.of(newKey(), node, domain), identity(node));
    }

    Act.Conviction conviction(Signer key, SigningDomain ledger) {
        return conviction(key, ledger, block -> new Vote(Vote.Kind.NOTARIZE, 1, 1, 1, block));
    }

    Act.Conviction conviction(Signer key, SigningDomain ledger, Function<Hash, Vote> voteFor) {
        Function<Hash, Signed<Vote>> votes = block -> {
            Vote vote = voteFor.apply(block);
            return new Signed<>(vote, 0, ledger.sign(key, vote));
        };
        return new Act.Conviction(
                key.key(), new Misbehaviour(votes.apply(Hash.ZERO), votes.apply(genesis.hash()), null));
    }

    Act.Governance approvedBy(Change change, List<String> approvers) {
        return approvedBy(new Proposal(random.nextLong(), now.timeMillis() + 60_000, change), approvers);
    }

    /// The same act as an earlier release would have made it.
    Act.Governance unmarked(Act.Governance act) {
        Proposal marked = act.proposal();
        return approvedBy(
                new Proposal(marked.nonce(), marked.expiresMillis(), marked.change(), false),
                act.approvals().stream().map(Approval::bank).toList());
    }

    private Act.Governance approvedBy(Proposal proposal, List<String> approvers) {
        return new Act.Governance(
                proposal,
                approvers.stream()
                        .map(bank -> Approval.of(proposal, bank, governor(bank), domain))
                        .toList());
    }

    Act.Governance alone(String bank, Change change) {
        return approvedBy(change, List.of(bank));
    }

    /// Approved by the last banks, of which 10 are enough.
    Act.Governance approved(Change change, int approvals) {
        return approvedBy(
                change,
                IntStream.rangeClosed(15 - approvals, 14)
                        .mapToObj(Consortium::bank)
                        .toList());
    }

    /// Executes a block and says whether anything changed. The state must survive its own encoding.
    boolean execute(long view, Act... acts) {
        now = new Moment(now.height() + 1, now.timeMillis());
        Hash before = state.hash();
        state = state.apply(header(view == Act.Restart.VIEW ? 1 : BlockHeader.LATEST_VERSION, view, acts));
        assertEquals(
                state.hash(),
                Reader.decode(state.encoded(), in -> MembershipState.read(in, domain))
                        .hash());
        return !before.equals(state.hash());
    }

    /// A header at the present moment, as a release that writes this version has it.
    BlockHeader header(int version, long view, Act... acts) {
        int leader = roster().committee().leaderSeat(view);
        var descent = version == 1 ? null : new Descent(leader, leader, Peaks.EMPTY, Hash.ZERO, null);
        var bytes = Stream.of(acts).map(Act::toBytes).toList();
        long epoch = roster().committee().epoch();
        var header = new BlockHeader(epoch, view, now.height(), Hash.ZERO, now.timeMillis(), List.of(), bytes, descent);
        byte[] encoded = header.encoded();
        if (version == 2) encoded[0] = (byte) 130;
        return Reader.decode(encoded, BlockHeader::read);
    }

    void enact(Act act) {
        assertEquals(Optional.empty(), refusalOf(act));
        assertTrue(execute(1, act));
    }

    void assertRefused(String reason, Act act) {
        String refusal = refusalOf(act).orElse("accepted");
        assertTrue(refusal.contains(reason), refusal);
        assertFalse(execute(1, act));
    }

    Optional<String> refusalOf(Act act) {
        return state.refusalOf(act.toBytes(), new Moment(now.height() + 1, now.timeMillis()));
    }
}
