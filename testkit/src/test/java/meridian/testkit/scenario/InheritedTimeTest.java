package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Nullify;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Interference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Whether a view keeps its base follows from the opening, whatever the voters' clocks show by then. Seat 0 leads the
/// first view.
class InheritedTimeTest {
    private static final class Scene {
        final Consortium consortium;
        final List<SimNode> members;
        final int faults;
        final List<BlockHeader> proposed = new ArrayList<>();

        Scene(int seats) {
            consortium = Simulation.withSeed(1).cores(seats).banks(2).start();
            members = consortium.members();
            faults = seats / 3;
            consortium.network().tap((_, message) -> {
                if (message instanceof Proposal(var header, var _) && !proposed.contains(header)) proposed.add(header);
            });
            consortium.runFor(ofMillis(450));
        }

        /// The first so many members vote for one more block, and nobody hears of those votes.
        BlockHeader tipOfTheFirst(int voters) {
            var others = Plots.toAnyOf(members.subList(voters, members.size()));
            consortium
                    .network()
                    .drop(sent -> (sent.message() instanceof Voted(var vote)
                                    && vote.statement().view() == 1)
                            || (others.test(sent)
                                    && sent.message() instanceof Proposal(var header, var _)
                                    && header.view() == 1));
            Interference unanswered = consortium.network().drop(sent -> sent.carries(Executed.class));
            int before = proposed.size();
            var _ = consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1);
            consortium.await("a block", () -> proposed.size() > before);
            consortium.runFor(ofMillis(20));
            unanswered.end();
            return proposed.get(before);
        }

        List<SimNode> bareQuorum() {
            return members.subList(0, 2 * faults + 1);
        }

        long ledgerMillis() {
            return consortium.chain().commitAt(consortium.height()).timeMillis();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void fastClocksThatHearNoOthersLeaveNoTipThatABareQuorumMustRefuse(int seats) {
        var scene = new Scene(seats);
        long beforeMillis = scene.ledgerMillis();
        scene.members.subList(0, scene.faults).forEach(fast -> fast.setClockError(ofHours(1)));
        scene.members.subList(scene.faults, seats).forEach(Host::kill);
        scene.consortium.runFor(ofSeconds(2));
        scene.bareQuorum().stream().skip(scene.faults).forEach(Host::start);

        assertServes(scene.consortium);
        assertTrue(scene.proposed.stream().anyMatch(block -> block.timeMillis() - beforeMillis > 3_000_000));
        assertTrue(scene.ledgerMillis() - beforeMillis < 60_000);
    }

    /// Only f members have the tip, and it is in the future for all the others of the bare quorum.
    @ParameterizedTest
    @CsvSource({"4, false", "4, true", "7, false", "7, true"})
    void clocksThatAreSetBackDoNotKeepABareQuorumFromItsOnlyBase(int seats, boolean powerLoss) {
        var scene = new Scene(seats);
        BlockHeader tip = scene.tipOfTheFirst(scene.faults);
        scene.members.subList(2 * scene.faults + 1, seats).forEach(Host::kill);
        scene.members.subList(scene.faults, 2 * scene.faults).forEach(slow -> slow.setClockError(ofMinutes(-38)));
        scene.bareQuorum().getLast().setClockError(ofHours(-2));
        if (powerLoss) {
            scene.bareQuorum().forEach(Host::cutPower);
            scene.bareQuorum().forEach(Host::start);
        }

        assertServes(scene.consortium);
        assertEquals(tip.hash(), scene.consortium.chain().commitAt(tip.height()).block());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void aClockThatWasSlowAlreadyAndOneThatJumpsBackDoNotEither(int seats) {
        var scene = new Scene(seats);
        scene.members.subList(scene.faults, 2 * scene.faults).forEach(slow -> slow.setClockError(ofMinutes(-5)));
        scene.consortium.runFor(ofMillis(250));
        BlockHeader tip = scene.tipOfTheFirst(scene.faults);
        scene.members.subList(2 * scene.faults + 1, seats).forEach(Host::kill);
        scene.bareQuorum().getLast().setClockError(ofHours(-8));

        assertServes(scene.consortium);
        assertEquals(tip.hash(), scene.consortium.chain().commitAt(tip.height()).block());
    }

    /// Every member is up, and all clocks are right again. The tips are ahead of them all.
    @ParameterizedTest
    @CsvSource({"4, 1", "4, 2", "7, 2", "7, 3", "7, 4"})
    void clocksThatAreSetRightTogetherDoNotKeepAViewFromOpening(int seats, int tips) {
        var scene = new Scene(seats);
        scene.members.forEach(member -> member.setClockError(ofMinutes(5)));
        scene.consortium.runFor(ofMillis(250));
        scene.tipOfTheFirst(tips);
        scene.members.forEach(member -> member.setClockError(Duration.ZERO));

        assertServes(scene.consortium);
        assertEquals(2, scene.consortium.view());
    }

    /// Two liars name a block from tomorrow in every NULLIFY, and their own clocks allow it. Two honest members'
    /// NULLIFYs are lost for a while, so that every opening has that base.
    @ParameterizedTest
    @CsvSource({"1, 4", "2, 4"})
    void liarsAndNoMoreThanTwoFastClocksCannotTakeLedgerTimeAhead(int fastClocks, int failedViews) {
        var scene = new Scene(7);
        var liars = List.of(scene.members.getFirst(), scene.members.getLast());
        var liar = new FromTomorrow(scene.proposed);
        liars.forEach(each -> each.setClockError(ofDays(2)));
        scene.members.subList(2, 2 + fastClocks).forEach(fast -> fast.setClockError(ofDays(2)));
        scene.consortium.runFor(ofMillis(100));
        long beforeMillis = scene.ledgerMillis();
        liars.forEach(each -> each.corrupt(liar));
        var network = scene.consortium.network();
        Interference lost =
                network.drop(Plots.fromAnyOf(scene.members.subList(3, 5)).and(sent -> sent.carries(Nullified.class)));
        network.drop(sent -> sent.message() instanceof Proposal(var header, var _) && header.view() <= 1 + failedViews);
        scene.consortium.await("the views have failed", () -> scene.consortium.view() > 1 + failedViews);
        scene.consortium.runFor(ofSeconds(3));
        lost.end();

        assertServes(scene.consortium);
        assertNotNull(liar.lie);
        long passedMillis = scene.ledgerMillis() - beforeMillis;
        assertTrue(passedMillis < 60_000, passedMillis + " ms have passed");
    }

    /// Both liars. Seat 0 makes up a child of its lock, and both name it and lend it.
    private static final class FromTomorrow implements Adversary {
        private final List<BlockHeader> proposed;
        private @Nullable Proposal block;
        private @Nullable Nullified lie;

        FromTomorrow(List<BlockHeader> proposed) {
            this.proposed = proposed;
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            if (block != null
                    && message instanceof WantBlock(var wanted)
                    && wanted.equals(block.header().hash())) hands.send(from, new FoundBlock(block.header(), null));
            return true;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (!(message instanceof Nullified truth)) {
                hands.send(to, message);
                return;
            }
            if (lie == null && truth.vote().seat() == 0) invent(truth, hands);
            if (lie == null) {
                hands.after(ofMillis(1), () -> outgoing(to, message, hands));
                return;
            }
            Nullify said = truth.vote().statement();
            Nullify first = lie.vote().statement();
            var again = new Nullify(said.epoch(), said.view(), first.lock(), first.tip());
            hands.send(to, new Nullified(hands.sign(truth.vote(), again), lie.lock(), lie.trail()));
        }

        private void invent(Nullified truth, Hands hands) {
            Nullify said = truth.vote().statement();
            BlockHeader locked = proposed.stream()
                    .filter(header -> header.rank().equals(said.lock()))
                    .findFirst()
                    .orElseThrow();
            BlockHeader child =
                    ChainEnd.at(locked).child(locked.timeMillis() + ofDays(1).toMillis(), List.of(), List.of());
            block = hands.propose(truth.vote(), child);
            Trail trail = Trail.from(locked).with(child, block.signature());
            var lying = new Nullify(said.epoch(), said.view(), said.lock(), trail.tip());
            lie = new Nullified(hands.sign(truth.vote(), lying), truth.lock(), trail);
        }
    }
}
