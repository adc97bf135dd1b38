package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Equivocator;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Interference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A view keeps every block that may have a certificate, and opens whatever tips liars name. Seat 0 leads the first
/// view, and seat 1 opens the second.
class OpeningsTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).sites(4).banks(2).start();
    private final List<SimNode> members = consortium.members();
    private final List<BlockHeader> proposed = new ArrayList<>();

    OpeningsTest() {
        consortium.network().tap((_, message) -> {
            if (message instanceof Proposal(var header, var _) && !proposed.contains(header)) proposed.add(header);
        });
        consortium.runFor(ofMillis(250));
    }

    @Test
    void aBlockThatOnlyTipsVouchForSurvivesAPowerLossEverywhere() {
        Interference lost = loseAllVotes();
        BlockHeader voted = nextBlock();
        consortium.hosts().forEach(Host::cutPower);
        lost.end();
        consortium.hosts().forEach(Host::start);

        consortium.awaitService();
        assertServes(consortium);
        assertEquals(voted.hash(), consortium.chain().commitAt(voted.height()).block());
    }

    /// Voters count a base's bytes from their last certificate. If a power loss has taken certificates back, the only
    /// base may not fit until those are made again, so that must need no new view.
    @Test
    void whatSomeHadDecidedIsCertifiedAfterAPowerLossWithNoNewBlock() {
        var undecided = Plots.toAnyOf(members.subList(3, 7));
        Interference lost = consortium
                .network()
                .drop(sent -> sent.carries(Executed.class)
                        || sent.carries(Committed.class)
                        || (undecided.test(sent)
                                && (sent.carries(Voted.class) || sent.carries(VoteCertified.class))
                                && sent.message().statements().getFirst().statement() instanceof Vote vote
                                && vote.kind() == Vote.Kind.FINALIZE));
        BlockHeader decided = nextBlock();
        consortium.runFor(ofMillis(30));
        consortium.hosts().forEach(Host::cutPower);
        assertTrue(consortium.height() < decided.height());
        lost.end();
        consortium.network().drop(sent -> sent.carries(Proposal.class));
        members.subList(0, 5).forEach(Host::start);

        consortium.await("its certificate", () -> consortium.height() >= decided.height());
    }

    /// Every opening has that base, and its time is a day ahead of a member that every quorum needs.
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSlowClockInABareQuorumAcceptsABaseThatOthersFindTimely(int slowClocks) {
        Interference lost = loseAllVotes();
        for (SimNode slow : members.subList(3, 3 + slowClocks)) {
            slow.setClockError(ofDays(-1));
            consortium.network().drop(sent -> sent.isFrom(slow) && sent.isTo(members.getFirst()));
        }
        BlockHeader voted = nextBlock();
        members.getFirst().kill();
        members.getLast().kill();
        if (slowClocks > 1) {
            // They forget the clocks of those who are gone, so only f+1 vouch for the time.
            members.subList(3, 5).forEach(Host::kill);
            members.subList(3, 5).forEach(Host::start);
        }
        lost.end();

        assertServes(consortium);
        assertEquals(voted.hash(), consortium.chain().commitAt(voted.height()).block());
    }

    @Test
    void clocksThatJumpAheadLeaveNoTipsThatABareQuorumMustRefuse() {
        Interference lost = loseAllVotes();
        members.subList(0, 2).forEach(fast -> fast.setClockError(ofDays(1)));
        nextBlock();
        members.subList(0, 2).forEach(fast -> fast.setClockError(Duration.ZERO));
        members.subList(5, 7).forEach(Host::kill);
        lost.end();

        assertServes(consortium);
    }

    @Test
    void tipsOnTwoBranchesOpenTheNextViewWithoutTheirProposer() {
        loseAllVotesOfTheFirstView();
        members.getFirst().corrupt(new Equivocator());
        nextBlock();
        consortium
                .network()
                .delay(Plots.fromAnyOf(members.subList(5, 7)).and(sent -> sent.carries(Nullified.class)), ofMillis(30));
        endTheFirstView();

        assertServes(consortium);
        Opening opening = openingOfTheSecondView();
        assertFalse(opening.support().splitters().isEmpty());
        assertTrue(opening.votes().stream().noneMatch(vote -> vote.seat() == 0));
    }

    @Test
    void aBaseThatLiarsKeepToThemselvesCostsNoView() {
        var withholder = new Withholder(Duration.ZERO);
        endTheFirstViewWith(withholder);

        assertServes(consortium);
        assertNotNull(withholder.trail);
        assertEquals(2, consortium.view());
        assertTrue(openingOfTheSecondView().votes().stream().anyMatch(vote -> vote.seat() == 4 || vote.seat() == 5));
    }

    /// Ledger time never comes back, so every deadline would pass and every hold expire.
    @Test
    void liarsAndOneFastClockCannotTakeLedgerTimeAhead() {
        members.get(3).setClockError(ofDays(2));
        consortium.runFor(ofMillis(100));
        long beforeMillis = proposed.getLast().timeMillis();
        var withholder = new Withholder(ofDays(1));
        endTheFirstViewWith(withholder);

        assertServes(consortium);
        assertNotNull(withholder.trail);
        long afterMillis = consortium.chain().commitAt(consortium.height()).timeMillis();
        assertTrue(afterMillis - beforeMillis < 60_000, afterMillis - beforeMillis + " ms have passed");
    }

    /// The liars and three others end the view, and the last two hear only that it has ended.
    private void endTheFirstViewWith(Withholder withholder) {
        members.getFirst().corrupt(withholder);
        members.getLast().corrupt(new Accomplice(withholder));
        consortium
                .network()
                .drop(Plots.toAnyOf(members.subList(4, 6))
                        .and(sent -> sent.carries(Nullified.class)
                                || (sent.message() instanceof Heartbeat beat && beat.suspects())));
        var doubts = consortium
                .network()
                .spreadDoubt(Plots.toAnyOf(members.subList(4, 6)).negate());
        consortium.await("another view", () -> consortium.view() > 1);
        doubts.end();
    }

    /// No bank hears of the block either, or it would show its certificate to the members.
    private Interference loseAllVotes() {
        return consortium.network().drop(sent -> sent.carries(Voted.class) || sent.carries(Executed.class));
    }

    private void loseAllVotesOfTheFirstView() {
        consortium
                .network()
                .drop(sent -> sent.message() instanceof Voted(var vote)
                        && vote.statement().view() == 1);
    }

    /// Returns once the members have had the time to vote for it.
    private BlockHeader nextBlock() {
        int before = proposed.size();
        var _ = consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1);
        consortium.await("a block", () -> proposed.size() > before);
        consortium.runFor(ofMillis(20));
        return proposed.get(before);
    }

    private void endTheFirstView() {
        var doubts = consortium.network().spreadDoubt(_ -> true);
        consortium.await("another view", () -> consortium.view() > 1);
        doubts.end();
    }

    private Opening openingOfTheSecondView() {
        return requireNonNull(proposed.stream()
                .filter(header -> header.view() == 2)
                .findFirst()
                .orElseThrow()
                .descent()
                .opening());
    }

    /// As the leader, it signs one block more than it sends, and names that as its tip. One that is ahead of the
    /// time it does send, with its NULLIFY, since the members' clocks withhold that one.
    private final class Withholder implements Adversary {
        private final Duration ahead;
        private @Nullable Proposal shown;
        private @Nullable Trail trail;
        private @Nullable Nullified lie;

        Withholder(Duration ahead) {
            this.ahead = ahead;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Nullified truth && lie == null) {
                BlockHeader last = proposed.getLast();
                BlockHeader hidden =
                        ChainEnd.at(last).child(last.timeMillis() + ahead.toMillis(), List.of(), List.of());
                Proposal proposal = hands.propose(truth.vote(), hidden);
                if (ahead.isPositive()) shown = proposal;
                trail = (truth.trail() == null ? Trail.from(last) : truth.trail()).with(hidden, proposal.signature());
                Nullify said = truth.vote().statement();
                var lying = new Nullify(said.epoch(), said.view(), said.lock(), trail.tip());
                lie = new Nullified(hands.sign(truth.vote(), lying), truth.lock(), trail);
            }
            if (message instanceof Nullified && shown != null) hands.send(to, shown);
            hands.send(to, message instanceof Nullified ? requireNonNull(lie) : message);
        }
    }

    /// Signs the leader's NULLIFY in place of its own.
    private record Accomplice(Withholder leader) implements Adversary {
        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            Nullified lie = leader.lie;
            if (!(message instanceof Nullified truth)) hands.send(to, message);
            else if (lie == null) hands.after(ofMillis(1), () -> outgoing(to, message, hands));
            else
                hands.send(
                        to, new Nullified(hands.sign(truth.vote(), lie.vote().statement()), lie.lock(), lie.trail()));
        }
    }
}
