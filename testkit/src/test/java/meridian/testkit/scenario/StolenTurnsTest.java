package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Limits;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Beat;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Bytes;
import meridian.replica.consensus.Candidates;
import meridian.replica.timing.Span;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Tuning;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Liars get no more time by ending an epoch or a view, and answer themselves for what their last block does.
class StolenTurnsTest {
    private static final Duration TWO_TURNS = ofSeconds(4);

    private Consortium consortium = start(UnaryOperator.identity());
    private List<SimNode> members = consortium.members();

    /// Whoever proposes an epoch's last block leads in the next, and each new key of a member ends one.
    @Test
    void aLeaderCannotRenewItsTurnByItsAccomplicesNewKeys() {
        SimNode liar = members.getFirst();
        SimNode accomplice = members.getLast();
        accomplice.kill();
        consortium.network().drop(sent -> sent.isTo(liar) && sent.carries(OfferAct.class) && !sent.isFrom(accomplice));
        liar.corrupt(new Rekeyer(accomplice));

        assertOrderedWithin(TWO_TURNS);
        assertTrue(consortium.committee().epoch() > 1);
    }

    /// Seat 2 has the view's second turn, seat 1 opens the next view, and seat 2 the one after.
    @Test
    void neighboursWhoOverstayGetOneTurnEachAndNotThree() {
        members.get(1).corrupt(new Overstayer(1, 1));
        members.get(2).corrupt(new Overstayer(2, 2));
        consortium.await("the second turn", () -> consortium.leader().equals(members.get(2)));

        assertOrderedWithin(TWO_TURNS);
    }

    /// The timeout is the one that congestion brings. Each liar hands over at the last moment, and keeps that block
    /// from its successor, so that it never becomes final.
    @Test
    void aTurnLastsUntilItsLastBlockIsFinal() {
        consortium = start(tuning -> tuning.with(Span.BASE_TIMEOUT, ofSeconds(2)));
        members = consortium.members();
        members.get(1).corrupt(new Overstayer(1, 3));
        members.get(2).corrupt(new Overstayer(2, 3));
        consortium
                .network()
                .drop(sent -> sent.isTo(members.get(3))
                        && sent.message() instanceof Proposal last
                        && last.header().descent().successor() == 3);
        consortium.await("the second turn", () -> consortium.leader().equals(members.get(2)));

        assertOrderedWithin(ofSeconds(8));
    }

    /// Votes are slow, so that both liars have handed over before the honest leader's last block is final.
    @Test
    void aLeaderDoesNotAnswerForTheShortTurnsThatFollowIts() {
        consortium = start(tuning -> tuning.with(Span.BASE_TIMEOUT, ofMillis(400)));
        members = consortium.members();
        members.get(2).corrupt(new Overstayer(2, 3, 3));
        members.get(3).corrupt(new Overstayer(3, 4, 3));
        consortium.network().delay(sent -> sent.carries(Voted.class), ofMillis(160));

        consortium.runFor(ofSeconds(3));

        assertEquals(Map.of(), Plots.viewChanges(members.getLast()));
        assertEquals(members.get(4), consortium.leader());
    }

    @Test
    void theMemberThatNamesAWrongSuccessorIsSkippedAndNotThatSuccessor() {
        assertOnlyTheLiarIsSkippedAfter(Doubt.OUT_OF_TURN, 1, List.of());
    }

    @Test
    void theMemberThatPadsItsLastBlockIsSkippedAndNotItsSuccessor() {
        var junk = new Bytes(new byte[Limits.ACT_BYTES]);
        assertOnlyTheLiarIsSkippedAfter(Doubt.PADDING, 2, Collections.nCopies(5, junk));
    }

    private static Consortium start(UnaryOperator<Tuning> tuning) {
        return Simulation.withSeed(1).cores(7).sites(4).banks(2).tuned(tuning).start();
    }

    /// Members forget their acts when an epoch ends, so the sender repeats it.
    private void assertOrderedWithin(Duration limit) {
        var change = new Change.SuspendBank("B04", true);
        long expiryMillis = consortium.chain().commitAt(consortium.height()).timeMillis() + 60_000;
        Bytes act = consortium.approved(
                new meridian.protocol.act.Proposal(1, expiryMillis, change),
                consortium.roster().banks());
        Duration from = consortium.now();
        while (!consortium.roster().bank(3).suspended()
                && consortium.now().minus(from).compareTo(limit.multipliedBy(2)) < 0) {
            var _ = members.get(4).replica().membership().submit(act);
            consortium.runFor(ofMillis(100));
        }
        Duration wait = consortium.now().minus(from);
        assertTrue(wait.compareTo(limit) < 0, wait::toString);
    }

    private void assertOnlyTheLiarIsSkippedAfter(Doubt cause, int successor, List<Bytes> acts) {
        consortium.startTraffic(200);
        consortium.runFor(ofMillis(300));
        members.getFirst().corrupt(new HandLeader(ofMillis(4)) {
            @Override
            Proposal step(Proposal before, Hands hands) {
                BlockHeader parent = before.header();
                if (parent.descent().endsTurn()) return before;
                BlockHeader last = ChainEnd.at(parent)
                        .childBlock(parent.timeMillis(), List.of(), acts, successor, null)
                        .header();
                Proposal next = hands.propose(before.signed(), last);
                Plots.tellMembers(next, hands);
                return next;
            }
        });
        consortium.runFor(ofMillis(800));
        assertEquals(Map.of(cause, 1L), Plots.viewChanges(members.getLast()));

        assertEquals(Set.of(0), Plots.skippedBy(consortium, members.getLast()));
    }

    /// Orders a new key for its accomplice shortly before each of its turns would end.
    private final class Rekeyer implements Adversary {
        private final SimNode accomplice;

        Rekeyer(SimNode accomplice) {
            this.accomplice = accomplice;
        }

        @Override
        public void start(Hands hands) {
            consortium.after(ofMillis(600), this::rekey);
        }

        private void rekey() {
            String name = accomplice.name();
            var fresh = ProvenKey.of(consortium.keyring().newKey(consortium.newDice()), name, consortium.domain());
            var request = new Act.NewVotingKey.Request(
                    name, requireNonNull(consortium.roster().requireNode(name).votingKey()), fresh);
            var act = new Act.NewVotingKey(request, consortium.domain().sign(accomplice.identitySigner(), request));
            members.getFirst().replica().receive(accomplice.peer(), new OfferAct(act.toBytes()));
            consortium.after(ofMillis(1300), this::rekey);
        }
    }

    /// Proposes empty blocks whenever it has the turn, and names its successor only after so many: by default 3.5 s.
    private final class Overstayer implements Adversary {
        private final int seat;
        private final int successor;
        private final int turnBlocks;
        private final Map<Long, Map<Integer, Nullified>> votes = new HashMap<>();
        private int blocks;
        private @Nullable Signed<?> sample;
        private @Nullable ChainEnd end;

        Overstayer(int seat, int successor) {
            this(seat, successor, 35);
        }

        Overstayer(int seat, int successor, int turnBlocks) {
            this.turnBlocks = turnBlocks;
            this.successor = successor;
            this.seat = seat;
        }

        @Override
        public void start(Hands hands) {
            hands.every(ofMillis(100), () -> propose(null, hands));
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            if (message instanceof Proposal last && last.header().descent().successor() == seat) {
                end = ChainEnd.at(last.header());
            } else if (message instanceof Nullified vote) {
                long view = vote.vote().statement().view();
                if (consortium.committee().leaderSeat(view + 1) != seat || (end != null && end.view() > view))
                    return true;
                var ofView = votes.computeIfAbsent(view, _ -> new TreeMap<>());
                ofView.put(vote.vote().seat(), vote);
                if (ofView.size() < consortium.committee().quorum()) return true;
                Opening opening = Candidates.among(
                                ofView.values(), consortium.committee().quorum())
                        .getFirst();
                end = ChainEnd.opened(opening, consortium.committee(), Hash.ZERO);
                propose(opening, hands);
            }
            return true;
        }

        private void propose(@Nullable Opening opening, Hands hands) {
            if (end == null || end.proposer() != seat) return;
            long timeMillis = consortium.chain().commitAt(1).timeMillis()
                    + consortium.now().toMillis();
            BlockHeader next = end.childBlock(
                            timeMillis, List.of(), List.of(), ++blocks < turnBlocks ? seat : successor, opening)
                    .header();
            end = ChainEnd.at(next);
            Plots.tellMembers(hands.propose(requireNonNull(sample), next), hands);
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            switch (message) {
                case Voted(var vote) -> sample = vote;
                case Beat _ -> hands.send(to, message);
                case Heartbeat beat -> hands.send(to, Plots.contented(beat));
                default -> {}
            }
        }
    }
}
