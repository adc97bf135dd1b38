package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Doubt;
import meridian.replica.timing.Span;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// Whatever a leader does, a clock ends its turn, and a member that should not lead gets none.
class BoundedTermTest {
    private static final Duration ROUND = ofSeconds(10);

    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).sites(4).banks(2).start();
    private final List<SimNode> members = consortium.members();
    private final Set<String> proposers = new TreeSet<>();

    BoundedTermTest() {
        consortium.network().tap((machine, message) -> {
            if (message instanceof Proposal) proposers.add(machine);
        });
    }

    @Test
    void allButTheNextViewsOpenerTakeTurnsInOneViewAndNoViewLeavesAMemberOutForAMinute() {
        consortium.runFor(ROUND);
        assertEquals(allBut(1), proposers);
        assertEquals(1, consortium.view());

        members.get(1).restart();
        consortium.within(ofSeconds(49)).await("another view", () -> consortium.view() > 1);
        consortium.runFor(ROUND);
        assertEquals(Map.of(Doubt.EXPIRED, 1L), viewChanges());
    }

    @Test
    void anOldViewLastsUntilAMemberIsLeftOutOfIt() {
        var brief = Simulation.withSeed(1)
                .tuned(tuning -> tuning.with(Span.VIEW, ofSeconds(3)))
                .start();
        brief.runFor(ROUND);
        assertEquals(1, brief.view());

        brief.members().get(1).restart();
        brief.within(ofSeconds(1)).await("another view", () -> brief.view() > 1);
    }

    @Test
    void membersThatAreFrozenFarOrJustRestartedAreSkippedWithNoViewChange() {
        members.get(3).pause();
        members.get(4).restart();
        consortium.network().delay(sent -> sent.isFrom(members.get(5)), ofMillis(40));
        consortium.runFor(ROUND);

        assertEquals(allBut(1, 3, 4, 5), proposers);
        assertEquals(1, consortium.view());
    }

    /// Their round trips are normal, so only they can know.
    @Test
    void membersThatStutterOrGetBlocksLateAskToBeSkipped() {
        consortium.startTraffic(20);
        consortium.network().delay(sent -> sent.isTo(members.get(2)) && sent.carries(Proposal.class), ofMillis(120));
        for (int stutter = 0; stutter < 25; stutter++) {
            members.get(3).pause();
            consortium.runFor(ofMillis(45));
            members.get(3).resume();
            consortium.runFor(ofMillis(105));
        }

        assertEquals(allBut(1, 2, 3, 6), proposers);
    }

    @Test
    void aMemberThatDiesJustBeforeItsTurnIsSkipped() {
        consortium.await("the second turn", () -> consortium.leader().equals(members.get(2)));
        consortium.startTraffic(20);
        consortium.runFor(ofMillis(1300));
        members.get(3).kill();
        consortium.runFor(ofSeconds(1));

        assertEquals(1, consortium.view());
    }

    @Test
    void aSuccessorThatProposesNothingIsLeftAsSoonAsACensor() {
        Traffic traffic = consortium.startTraffic(100);
        consortium.network().drop(sent -> sent.isFrom(members.get(2)) && sent.carries(Proposal.class));
        Duration from = consortium.now();
        consortium.runFor(ofSeconds(3));

        assertEquals(2, consortium.view());
        Duration longest = traffic.waitAt(1, consortium.bank(0), from, from.plusSeconds(2));
        assertTrue(longest.compareTo(ofMillis(250)) < 0, longest::toString);
    }

    @Test
    void aMemberWhoseTurnFailedGetsNoOtherSoon() {
        consortium.startTraffic(20);
        consortium.network().drop(sent -> sent.isFrom(members.get(3)) && sent.carries(Proposal.class));
        consortium.runFor(ROUND.plusSeconds(4));

        assertEquals(2, consortium.view());
    }

    @Test
    void aLeaderThatKeepsItsTurnIsLeft() {
        members.getFirst().corrupt(new Usurper(0));
        consortium.runFor(ofMillis(2500));

        assertEquals(Map.of(Doubt.OUT_OF_TURN, 1L), viewChanges());
    }

    @Test
    void aLeaderThatHandsOverToAnAccompliceOutOfLineIsLeftAtOnce() {
        consortium.runFor(ofSeconds(2));
        assertEquals(members.get(2), consortium.leader());
        members.get(2).corrupt(new Usurper(5));
        consortium.runFor(ofSeconds(1));

        assertEquals(Map.of(Doubt.OUT_OF_TURN, 1L), viewChanges());
    }

    @Test
    void twoLeadersInARowThatWithholdAnActDelayItByTheirTurnsAtMost() {
        consortium
                .network()
                .drop(Plots.toAnyOf(List.of(members.get(0), members.get(2))).and(sent -> sent.carries(OfferAct.class)));
        Duration from = consortium.now();

        Plots.enact(
                consortium,
                members.get(3),
                new Change.SuspendBank("B01", true),
                consortium.roster().banks());

        assertTrue(
                consortium.now().minus(from).compareTo(ofSeconds(4)) < 0,
                () -> consortium.now().minus(from).toString());
    }

    /// Its heartbeat alone would be overdue only after 150 ms.
    @Test
    void aBusyLeaderThatFreezesIsLeftWithinATenthOfASecond() {
        consortium.startTraffic(50);
        consortium.runFor(ofMillis(500));
        consortium.leader().pause();

        consortium.within(ofMillis(70)).await("another view", () -> consortium.view() > 1);
        consortium.runFor(ofMillis(200));
        assertEquals(Map.of(Doubt.SILENT, 1L), viewChanges());
    }

    /// A look at each tick would come up to 10 ms later.
    @Test
    void everyVoterDoubtsAFrozenLeaderTheMomentItsSilenceIsTooLong() {
        var near = Simulation.withSeed(1).cores(7).sites(1).banks(2).start();
        near.startTraffic(200);
        near.runFor(ofMillis(500));
        SimNode leader = near.leader();
        var lastWords = new ArrayList<Duration>();
        var doubts = new HashMap<String, Duration>();
        near.network().tap((machine, message) -> {
            if (machine.equals(leader.name()) && message instanceof ConsensusMessage) lastWords.add(near.now());
            if (message instanceof Heartbeat beat && beat.suspects()) doubts.putIfAbsent(machine, near.now());
        });
        near.runFor(ofMillis(20));
        leader.pause();
        near.await("another view", () -> near.view() > 1);

        Duration slowest = Collections.max(doubts.values()).minus(lastWords.getLast());
        assertTrue(doubts.size() > 2 && slowest.compareTo(ofMillis(32)) < 0, slowest::toString);
    }

    /// The last words take a trip and the silence 30 ms. A further trip for the doubts would make it 50.
    @Test
    void doubtsTravelWhileASilenceRunsOut() {
        consortium.startTraffic(200);
        consortium.runFor(ofMillis(500));
        SimNode leader = consortium.leader();
        var lastWords = new ArrayList<Duration>();
        var nullified = new HashMap<String, Duration>();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(leader.name()) && message instanceof ConsensusMessage) lastWords.add(consortium.now());
            if (message instanceof ConsensusMessage.Nullified) nullified.putIfAbsent(machine, consortium.now());
        });
        consortium.runFor(ofMillis(20));
        leader.pause();
        consortium.await("another view", () -> consortium.view() > 1);

        long prompt = nullified.values().stream()
                .filter(at -> at.minus(lastWords.getLast()).compareTo(ofMillis(46)) < 0)
                .count();
        assertTrue(prompt >= consortium.committee().quorum(), nullified + " after " + lastWords.getLast());
    }

    @Test
    void aPauseThatEndsWithinTheNoticeDeposesNobody() {
        consortium.startTraffic(200);
        consortium.runFor(ofMillis(500));
        SimNode leader = consortium.leader();
        var speakers = new ArrayList<String>();
        var doubters = new TreeSet<String>();
        consortium.network().tap((machine, message) -> {
            if (message instanceof Proposal) speakers.add(machine);
            if (message instanceof Heartbeat beat && beat.suspects()) doubters.add(machine);
        });
        consortium.await("a proposal", () -> speakers.contains(leader.name()));
        leader.pause();
        consortium.runFor(ofMillis(27));
        leader.resume();
        consortium.runFor(ofMillis(200));

        assertTrue(doubters.size() > consortium.committee().faults(), doubters::toString);
        assertEquals(1, consortium.view());
    }

    @Test
    void aPauseOfEveryMemberAtOnceDeposesNobody() {
        consortium.startTraffic(50);
        for (int pause = 0; pause < 5; pause++) {
            consortium.runFor(ofMillis(430));
            members.forEach(Host::pause);
            consortium.runFor(ofMillis(250));
            members.forEach(Host::resume);
        }
        Plots.assertServes(consortium);
        assertEquals(1, consortium.view());
    }

    private Map<Doubt, Long> viewChanges() {
        return Plots.viewChanges(members.getLast());
    }

    private Set<String> allBut(Integer... seats) {
        return IntStream.range(0, members.size())
                .filter(seat -> !List.of(seats).contains(seat))
                .mapToObj(seat -> members.get(seat).name())
                .collect(Collectors.toSet());
    }

    /// Proposes empty blocks, and after half a second names a successor of its own choice.
    private static final class Usurper extends HandLeader {
        private final int successor;
        private int steps;

        Usurper(int successor) {
            super(ofMillis(100));
            this.successor = successor;
        }

        @Override
        Proposal step(Proposal before, Hands hands) {
            BlockHeader parent = before.header();
            if (parent.descent().endsTurn()) return before;
            Block block = ChainEnd.at(parent)
                    .childBlock(
                            parent.timeMillis() + 100,
                            List.of(),
                            List.of(),
                            ++steps < 5 ? before.seat() : successor,
                            null);
            Proposal next = hands.propose(before.signed(), block.header());
            Plots.tellMembers(next, hands);
            return next;
        }
    }
}
