package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.EARLY_IS_FINAL;
import static meridian.testkit.invariant.Promise.ONE_ORDER;
import static meridian.testkit.invariant.Promise.VOTING_RULES;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Every valid signature of one committee that has left any process, and what they add up to. It knows more than any
/// member does, so whatever a member could rightly sign is allowed here.
final class Epoch {
    private record Backer(int seat, long view, boolean proposing) {}

    private record Voter(int seat, Vote.Kind kind, long view) {}

    private final Committee committee;
    private final Sightings sightings;
    private final List<Offences> records;
    private final Map<Statement, BitSet> signers = new HashMap<>();
    private final Openings openings;
    private final Map<Long, BitSet> nullifiers = new HashMap<>();
    private final Map<Hash, BlockHeader> firstOfItsView = new HashMap<>();
    private final Map<Long, Hash> finalized = new HashMap<>();
    private final Map<Backer, NavigableMap<Long, Hash>> chains = new HashMap<>();
    private final Set<Hash> certifiedEarly = new HashSet<>();
    private final Map<Voter, Vote> highestVotes = new HashMap<>();
    private long highestView = 1;
    private @Nullable Vote highestNotarized;

    Epoch(Committee committee, Sightings sightings) {
        this.committee = committee;
        this.sightings = sightings;
        this.openings = new Openings(committee, this::signersOf);
        this.records = committee.members().stream()
                .map(member -> new Offences(member.name(), sightings))
                .toList();
    }

    Committee committee() {
        return committee;
    }

    /// The highest view that a quorum has opened.
    long view() {
        return highestView;
    }

    int leaderSeat() {
        return highestNotarized == null || highestNotarized.view() < highestView
                ? committee.leaderSeat(highestView)
                : sightings.header(highestNotarized.block()).descent().successor();
    }

    Offences recordOf(int seat) {
        return records.get(seat);
    }

    /// Returns whether this very signature completed a certificate of its statement.
    boolean count(Signed<?> signed) {
        if (signed.statement() instanceof Nullify nullify) {
            openings.add(signed.seat(), nullify);
            BitSet left = nullifiers.computeIfAbsent(nullify.view(), _ -> new BitSet());
            left.set(signed.seat());
            if (left.cardinality() >= quorum()) highestView = Math.max(highestView, nullify.view() + 1);
            return false;
        }
        BitSet seats = signers.computeIfAbsent(signed.statement(), _ -> new BitSet());
        if (seats.get(signed.seat())) return false;
        seats.set(signed.seat());
        if (signed.statement() instanceof Vote vote) {
            highestVotes.merge(
                    new Voter(signed.seat(), vote.kind(), vote.view()),
                    vote,
                    (one, other) -> one.height() > other.height() ? one : other);
        }
        boolean needsAllButOne = signed.statement() instanceof Outcome it && it.grade() == Outcome.Grade.VOTED;
        if (seats.cardinality() != (needsAllButOne ? Math.max(quorum(), committee.size() - 1) : quorum())) return false;
        if (signed.statement() instanceof Vote vote
                && vote.kind() == Vote.Kind.NOTARIZE
                && (highestNotarized == null || vote.rank().isAbove(highestNotarized.rank()))) highestNotarized = vote;
        return true;
    }

    void finalizeEarly(Outcome outcome) {
        certifiedEarly.add(outcome.commit().block());
        finalizeUpTo(outcome.asVote());
    }

    /// Takes a block that has a quorum of FINALIZE votes, and its ancestors, as final.
    void finalizeUpTo(Vote vote) {
        Hash block = vote.block();
        for (long height = vote.height(); height >= committee.firstHeight(); height--) {
            Hash earlier = finalized.putIfAbsent(height, block);
            if (block.equals(earlier)) return;
            if (earlier != null) {
                boolean isEarly = certifiedEarly.contains(earlier) || certifiedEarly.contains(vote.block());
                throw (isEarly ? EARLY_IS_FINAL : ONE_ORDER)
                        .broken("two blocks are final at height " + height + ", by " + vote);
            }
            block = sightings.header(block).parent();
        }
    }

    void requireAllowed(Signed<?> signed) {
        String broken = switch (signed.statement()) {
            case Vote vote -> brokenBy(vote, signed.seat());
            case Outcome outcome -> brokenBy(outcome, signed.seat());
            case Nullify nullify -> brokenBy(nullify);
            case Commit commit -> commit.block().equals(finalized.get(commit.height())) ? "" : "the block is not final";
        };
        VOTING_RULES.require(
                broken.isEmpty(),
                () -> committee.member(signed.seat()).name() + " signed " + signed.statement() + ", but " + broken);
    }

    /// The vote that it rests on must have left first, or a restored disk could take it back unnoticed.
    private String brokenBy(Outcome outcome, int seat) {
        Vote vote = outcome.asVote();
        if (!sightings.header(vote.block()).vote(vote.kind()).equals(vote)) return "its block is of another view";
        Vote sent = highestVotes.get(new Voter(seat, vote.kind(), vote.view()));
        if (sent == null || sent.height() < vote.height()) return "it has sent no " + vote.kind() + " that high";
        return brokenByBranch(vote, seat);
    }

    private String brokenBy(Nullify nullify) {
        return nullify.view() > highestView ? "that view is not open" : "";
    }

    private String brokenBy(Vote vote, int seat) {
        if (vote.view() > highestView) return "that view is not open";
        String branch = brokenByBranch(vote, seat);
        if (!branch.isEmpty()) return branch;
        int leader = vote.kind() == Vote.Kind.FINALIZE ? seat : entitledTo(sightings.header(vote.block()));
        return switch (vote.kind()) {
            case PROPOSE -> seat == leader ? "" : "it is not the leader";
            case NOTARIZE ->
                signersOf(vote.as(Vote.Kind.PROPOSE)).get(leader)
                        ? brokenByParent(sightings.header(vote.block()))
                        : "the leader did not propose it";
            case FINALIZE ->
                signersOf(vote.as(Vote.Kind.NOTARIZE)).cardinality() >= quorum() ? "" : "the block is not notarized";
        };
    }

    /// The seat that may propose this block: the view's first leader, or whom its parent names.
    private int entitledTo(BlockHeader block) {
        if (block.descent().beginsView()) return (int) ((block.view() - 1) % committee.size());
        return sightings.header(block.parent()).descent().successor();
    }

    /// The higher of any two blocks that a member backs in a view must descend from the lower, by parent links and
    /// by its ancestors alike.
    private String brokenByBranch(Vote vote, int seat) {
        var backed = chains.computeIfAbsent(
                new Backer(seat, vote.view(), vote.kind() == Vote.Kind.PROPOSE), _ -> new TreeMap<>());
        var below = backed.floorEntry(vote.height());
        var above = backed.higherEntry(vote.height());
        backed.put(vote.height(), vote.block());
        boolean joined = (below == null || sightings.continues(vote.block(), below.getValue()))
                && (above == null || sightings.continues(above.getValue(), vote.block()));
        return joined ? "" : "it has signed another branch of that view";
    }

    private String brokenByParent(BlockHeader block) {
        if (block.height() > committee.firstHeight()) {
            BlockHeader parent = sightings.header(block.parent());
            if (parent.height() != block.height() - 1 || parent.epoch() != block.epoch()) return "it skips its parent";
            if (parent.timeMillis() > block.timeMillis()) return "its time is before its parent's";
        }
        BlockHeader first = firstOfItsView(block);
        if (first.view() == 1) return first.height() == committee.firstHeight() ? "" : "its epoch began too high";
        return openings.brokenBy(first);
    }

    private BlockHeader firstOfItsView(BlockHeader block) {
        if (block.height() == committee.firstHeight()) return block;
        BlockHeader parent = sightings.header(block.parent());
        if (parent.view() != block.view()) return block;
        BlockHeader first = firstOfItsView.get(block.parent());
        if (first == null) first = firstOfItsView(parent);
        firstOfItsView.put(block.parent(), first);
        return first;
    }

    private BitSet signersOf(Statement statement) {
        return signers.getOrDefault(statement, new BitSet(0));
    }

    private int quorum() {
        return committee.size() - (committee.size() - 1) / 3;
    }
}
