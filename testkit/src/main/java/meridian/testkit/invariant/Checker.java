package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.NO_HONEST_OFFENCE;
import static meridian.testkit.invariant.Promise.ONE_ORDER;
import static meridian.testkit.invariant.Promise.ONLY_FINAL_IS_SEEN;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import meridian.client.Basis;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.Handover;
import meridian.protocol.roster.Node;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.replica.ledger.Ledger;
import meridian.testkit.simulation.network.Wiretap;

/// Checks each signature at the moment when it first leaves a process, and throws [Promise.Violation] from within the
/// step that breaks a promise. Once a committee has more than f liars, only the promise to honest keys is left.
public final class Checker implements Wiretap {
    private final SigningDomain domain;
    private final Sightings sightings = new Sightings();
    private final ServedState servedState;
    private final Chain chain;
    private final EarlyResults early = new EarlyResults();
    private final Banks banks = new Banks(this);
    private final TreeMap<Long, Epoch> epochs = new TreeMap<>();
    private final Map<Long, Commit> results = new HashMap<>();
    private final Set<Signature> seen = new HashSet<>();
    private final Set<String> distrusted = new HashSet<>();
    private final Map<String, BiConsumer<Member, Signed<?>>> releaseChecks = new HashMap<>();
    private final Map<String, Long> committedHeights = new HashMap<>();

    /// An epoch is known here once an honest member has signed for its start, and a liar may propose in it before that.
    private final List<Signed<?>> proposedAhead = new ArrayList<>();

    private boolean tooManyLiars;
    private long certifiedHeight;
    private long restartedEpoch;

    /// Starts from a ledger at height 0, which becomes the checker's own.
    public Checker(SigningDomain domain, Ledger ledger, Map<AccountId, Long> opening) {
        this.domain = domain;
        this.servedState = new ServedState(domain, this::requireFinal);
        this.chain = new Chain(domain, ledger, opening, banks::executed);
        begin(chain.roster().committee());
    }

    public Chain chain() {
        return chain;
    }

    public Banks banks() {
        return banks;
    }

    public EarlyResults early() {
        return early;
    }

    /// The highest height for which a quorum's COMMITs have left their processes.
    public long certifiedHeight() {
        return certifiedHeight;
    }

    /// The highest height for which an honest member has sent a COMMIT.
    public long committedHeightOf(String member) {
        return committedHeights.getOrDefault(member, 0L);
    }

    /// The view that the newest committee is in.
    public long view() {
        return epochs.lastEntry().getValue().view();
    }

    /// The seat whose turn it is in that view, by its highest notarized block.
    public int leaderSeat() {
        return epochs.lastEntry().getValue().leaderSeat();
    }

    /// The views of all epochs so far.
    public long views() {
        return epochs.values().stream().mapToLong(Epoch::view).sum();
    }

    /// Nothing is promised about this node from now on, and it counts towards f for good.
    public void distrust(String node) {
        distrusted.add(node);
        countLiars();
    }

    public boolean trusts(String node) {
        return !distrusted.contains(node);
    }

    /// Whether the faults so far are within the fault model, so that every promise holds.
    public boolean isWithinFaultModel() {
        return !tooManyLiars;
    }

    /// Runs `check` on each new signature that this machine makes for an honest member, as it leaves.
    public void onRelease(String machine, BiConsumer<Member, Signed<?>> check) {
        releaseChecks.put(machine, check);
    }

    /// A node of any role has reached this result, by executing a block or by loading a state.
    public void reached(String node, Commit commit) {
        if (tooManyLiars || !trusts(node)) return;
        early.requireKept(commit, node);
        Commit first = results.putIfAbsent(commit.height(), commit);
        ONE_ORDER.require(first == null || first.equals(commit), () -> node + " reached " + commit + ", not " + first);
    }

    /// A restart ceremony has added these blocks, of which the last is its own. Their results count as certified.
    public void restarted(List<Block> blocks) {
        early.forgetAbove(chain.height());
        for (Block block : blocks) {
            if (block.height() > chain.height()) {
                extend(block);
                // A lost member may have executed a rival that nobody had a certificate for.
                results.put(block.height(), chain.commitAt(block.height()));
            }
            ONE_ORDER.require(
                    chain.blockAt(block.height()).equals(block), () -> "the ceremony replaces block " + block.height());
        }
        // A lost member may have executed further without signing for it.
        results.keySet().removeIf(height -> height >= chain.height());
        certifiedHeight = chain.height();
        restartedEpoch = blocks.getLast().header().epoch();
    }

    /// A bank has been given an answer on an early certificate, so its block is on the chain from now on.
    void answeredEarly(long height, Basis grade) {
        Commit result = early.require(height, grade);
        if (height > chain.height()) extendTo(result.block());
        early.requireKept(chain.commitAt(height), "the chain");
    }

    /// A node serves this result as final, so it must have reached it and not only run ahead to it.
    private void requireFinal(String node, Commit commit) {
        if (tooManyLiars) return;
        Commit known =
                commit.height() <= chain.height() ? chain.commitAt(commit.height()) : results.get(commit.height());
        ONLY_FINAL_IS_SEEN.require(commit.equals(known), () -> node + " served " + commit + ", which is not final");
    }

    @Override
    public void sent(String machine, Message message) {
        sightings.note(message);
        if (trusts(machine)) servedState.check(machine, message);
        if (message instanceof Proposal proposal && proposal.header().epoch() == epochs.lastKey() + 1)
            proposedAhead.add(proposal.signed());
        List<Signed<?>> fresh = new ArrayList<>(0);
        for (Signed<?> signed : message.statements()) {
            if (isNewAndValid(signed)) fresh.add(signed);
        }
        for (Handover handover : handoversIn(message)) {
            if (handover instanceof Handover.Certified(var ending))
                ending.signed().stream().filter(this::isNewAndValid).forEach(fresh::add);
        }
        // A message may carry both a vote and what justifies it, in either order.
        fresh.forEach(this::count);
        fresh.forEach(signed -> judge(machine, signed));
    }

    /// A liar's signature may first appear in the certificate that ends an epoch.
    private static List<Handover> handoversIn(Message message) {
        return switch (message) {
            case ClientMessage.Epochs epochs -> epochs.handovers();
            case ClientMessage.Reply reply -> reply.handovers();
            case FollowMessage.Offer offer -> offer.handovers();
            case FollowMessage.Blocks blocks -> blocks.handovers();
            default -> List.of();
        };
    }

    private boolean isNewAndValid(Signed<?> signed) {
        if (seen.contains(signed.signature())) return false;
        Epoch epoch = epochs.get(signed.statement().epoch());
        return epoch != null && signed.isValid(domain, epoch.committee()) && seen.add(signed.signature());
    }

    private void count(Signed<?> signed) {
        Epoch epoch = epochOf(signed);
        if (!epoch.count(signed)) return;
        switch (signed.statement()) {
            case Commit commit -> certifiedHeight = Math.max(certifiedHeight, commit.height());
            case Vote vote when vote.kind() == Vote.Kind.FINALIZE && !tooManyLiars -> epoch.finalizeUpTo(vote);
            case Outcome outcome when !tooManyLiars && !isOver(outcome.epoch()) -> certifiedEarly(epoch, outcome);
            default -> {}
        }
    }

    private void certifiedEarly(Epoch epoch, Outcome outcome) {
        early.certified(outcome);
        if (outcome.height() <= chain.height()) early.requireKept(chain.commitAt(outcome.height()), "the chain");
        epoch.finalizeEarly(outcome);
    }

    /// Whether a ceremony has ended the epoch, so that what its keys still sign binds nobody.
    private boolean isOver(long epoch) {
        return epoch <= restartedEpoch;
    }

    private void judge(String machine, Signed<?> signed) {
        Epoch epoch = epochOf(signed);
        Member member = epoch.committee().member(signed.seat());
        if (!trusts(member.name())) return;
        epoch.recordOf(signed.seat()).add(signed.statement());
        releaseChecks.getOrDefault(machine, (_, _) -> {}).accept(member, signed);
        if (tooManyLiars) return;
        epoch.requireAllowed(signed);
        if (signed.statement() instanceof Commit commit) committed(member, commit);
        if (signed.statement() instanceof Outcome outcome) early.signed(outcome);
    }

    private void committed(Member member, Commit commit) {
        committedHeights.merge(member.name(), commit.height(), Math::max);
        early.requireKept(commit, member.name());
        if (commit.height() > chain.height()) extendTo(commit.block());
        Commit expected = chain.commitAt(commit.height());
        ONE_ORDER.require(commit.equals(expected), () -> member.name() + " signed " + commit + ", not " + expected);
    }

    private void extendTo(Hash hash) {
        Block block = sightings.block(hash);
        if (block.height() > chain.height() + 1) extendTo(block.header().parent());
        extend(block);
    }

    private void extend(Block block) {
        chain.extend(block);
        if (block.header().acts().isEmpty() && !chain.commitAt(block.height()).endsEpoch()) return;
        for (Node node : chain.roster().nodes()) {
            NO_HONEST_OFFENCE.require(!node.convicted() || !trusts(node.name()), () -> node.name() + " is convicted");
        }
        begin(chain.roster().committee());
    }

    private void begin(Committee committee) {
        if (!epochs.containsKey(committee.epoch())) {
            epochs.put(committee.epoch(), new Epoch(committee, sightings));
            proposedAhead.stream().filter(this::isNewAndValid).forEach(this::count);
            proposedAhead.clear();
        }
        countLiars();
    }

    private void countLiars() {
        Committee committee = epochs.lastEntry().getValue().committee();
        long liars = committee.members().stream()
                .filter(member -> !trusts(member.name()))
                .count();
        tooManyLiars |= liars > committee.faults();
    }

    private Epoch epochOf(Signed<?> signed) {
        return epochs.floorEntry(signed.statement().epoch()).getValue();
    }
}
