package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.Status;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.operation.Operation;
import meridian.testkit.adversary.Censor;
import meridian.testkit.adversary.Slow;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Slow and censoring leaders, and banks that flood, on seven members in four sites. Waits are simulated and include
/// no CPU time, so these show what the protocol costs and not what a machine can carry.
@ParameterizedClass(name = "with turns: {0}")
@ValueSource(booleans = {true, false})
class SlowLeaderTest {
    private static final Duration WINDOW = ofSeconds(2);

    private final boolean takesTurns;
    private final Consortium consortium;
    private final SimBank small;
    private final Traffic traffic;
    private Duration calm = Duration.ZERO;

    SlowLeaderTest(boolean takesTurns) {
        this.takesTurns = takesTurns;
        consortium = Simulation.withSeed(1)
                .cores(7)
                .sites(4)
                .banks(3)
                .tuned(tuning -> (takesTurns ? tuning : tuning.withoutTurns())
                        .with(tuning.client()
                                .withWindowBatches(16)
                                .withMaxBatchOperations(50)
                                .withMaxQueuedOperations(500)))
                .start();
        small = consortium.bank(1);
        traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS)
                .start(consortium.banks().subList(0, 2), 20);
    }

    @BeforeEach
    void measureCalm() {
        calm = p99OfTheNext(WINDOW);
    }

    @ParameterizedTest
    @CsvSource({"1, 40", "2, 40", "2, 90"})
    void leadersThatDelayAllTheySendAreLeftWithinFiveSecondsAndHonestOnesAreKept(int count, int delayMillis) {
        List<SimNode> slow = consortium.members().subList(0, count);
        slow.forEach(node -> node.corrupt(new Slow(ofMillis(delayMillis))));

        assertBackToNormalWithinFiveSeconds(slow);
    }

    /// Its heartbeats and votes are prompt, so only the blocks themselves give it away.
    @ParameterizedTest
    @ValueSource(ints = {45, 90})
    void aLeaderThatDelaysOnlyItsProposalsIsLeftToo(int delayMillis) {
        SimNode leader = consortium.leader();
        consortium.network().delay(sent -> sent.isFrom(leader) && sent.carries(Proposal.class), ofMillis(delayMillis));

        assertBackToNormalWithinFiveSeconds(List.of(leader));
    }

    @Test
    void aLeaderThatIsMerelySlowGivesWayWithNoViewChangeAndGetsNoOtherTurn() {
        consortium.await(
                "a turn begins",
                () -> !takesTurns
                        || consortium.leader().equals(consortium.members().get(3)));
        SimNode leader = consortium.leader();
        consortium.network().delay(sent -> sent.isFrom(leader) && sent.carries(Proposal.class), ofMillis(45));

        consortium
                .within(ofSeconds(1))
                .await("another leads", () -> !consortium.leader().equals(leader));
        consortium.runFor(ofMillis(200));

        assertAtMost(1.2, p99OfTheNext(ofSeconds(takesTurns ? 10 : 1)));
        assertEquals(1, consortium.view());
    }

    @Test
    void aCensoringLeaderDelaysABankOnceAndBriefly() {
        SimNode censor = consortium.leader();
        censor.corrupt(new Censor(small.index()));

        Duration longest = p99OfTheNext(ofSeconds(1));

        assertTrue(longest.compareTo(ofMillis(400)) < 0, "the longest wait was " + longest);
        assertFalse(consortium.leader().equals(censor));
        assertAtMost(1.5, p99OfTheNext(WINDOW));
        assertEquals(2, consortium.view());
    }

    /// Every task, such as checking one vote, takes a millisecond on every member.
    @Test
    void membersThatAreAllShortOfCpuSlowDownWithoutAStormOfViews() {
        traffic.start(List.of(consortium.bank(2)), 200);
        consortium.nodes().forEach(node -> node.starve(ofMillis(1)));

        Duration wait = p99OfTheNext(ofSeconds(4));

        assertTrue(wait.compareTo(ofSeconds(1)) < 0, "the p99 is " + wait);
        assertTrue(consortium.view() <= consortium.committee().size(), "it came to view " + consortium.view());
    }

    @Test
    void aFloodingBankIsRefusedAtOnceAndSlowsNobodyElse() {
        SimBank flooder = consortium.bank(2);
        var flood = new ArrayList<Payment>();
        for (int call = 0; call < 100; call++) {
            consortium.after(
                    ofMillis(10L * call),
                    () -> flood.addAll(flooder.submit(Stream.generate(() -> new Operation.Transfer(
                                    flooder.newId(),
                                    flooder.account(0).id(),
                                    flooder.account(1).id(),
                                    1))
                            .limit(300)
                            .toList())));
        }

        assertAtMost(2, p99OfTheNext(ofSeconds(1)));

        assertEquals(1, consortium.view());
        assertTrue(flood.stream().allMatch(Payment::isAnswered));
        long refused = flood.stream()
                .filter(payment -> payment.status() == Status.REFUSED)
                .count();
        long applied = flood.stream()
                .filter(payment -> payment.status() == Status.APPLIED)
                .count();
        assertTrue(
                refused > flood.size() / 3 && applied > flood.size() / 4,
                applied + " applied and " + refused + " refused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBankThatSendsToOnlySomeMembersSlowsOnlyItself(boolean toTheLeader) {
        SimBank bank = consortium.bank(2);
        var rogue = consortium.turnRogue(bank);
        List<SimNode> chosen = toTheLeader ? List.of(consortium.leader()) : consortium.voters();
        consortium.runFor(ofMillis(200));
        ChainHead head = consortium.chain().headOf(bank.index());
        for (int i = 0; i < 300; i++) {
            var batch = rogue.sign(head, List.of(new Operation.Cancel(new UUID(0, i))));
            head = requireNonNull(head.after(batch));
            consortium.after(ofMillis(10L * i), () -> rogue.submit(batch, chosen));
        }

        assertAtMost(2, p99OfTheNext(ofSeconds(3)));

        assertEquals(1, consortium.view());
    }

    /// The voters truthfully tell the leader that they hold the bank's chain that far.
    @Test
    void aBankThatSendsTheLeaderAnotherChainSlowsOnlyItself() {
        SimBank bank = consortium.bank(2);
        var rogue = consortium.turnRogue(bank);
        consortium.runFor(ofMillis(200));
        ChainHead head = consortium.chain().headOf(bank.index());
        for (int i = 0; i < 300; i++) {
            var decoy = rogue.sign(head, List.of(new Operation.Cancel(new UUID(1, i))));
            var batch = rogue.sign(head, List.of(new Operation.Cancel(new UUID(0, i))));
            head = requireNonNull(head.after(batch));
            consortium.after(ofMillis(10L * i), () -> rogue.submit(batch, List.of(consortium.leader())));
            consortium.after(ofMillis(10L * i), () -> rogue.submit(decoy, consortium.voters()));
        }

        assertAtMost(2, p99OfTheNext(ofSeconds(3)));

        assertEquals(1, consortium.view());
    }

    private void assertBackToNormalWithinFiveSeconds(List<SimNode> slow) {
        var deposed = new TreeMap<Long, SimNode>();
        consortium.network().tap((_, message) -> {
            if (message instanceof Nullified ended)
                deposed.putIfAbsent(ended.vote().statement().view(), consortium.leader());
        });
        assertTrue(p99OfTheNext(ofSeconds(5).minus(WINDOW.dividedBy(4))).compareTo(ofSeconds(1)) < 0);
        assertAtMost(1.5, p99OfTheNext(WINDOW));
        // A delay that sets in at once looks like silence, which may cost a view change.
        assertTrue(consortium.view() <= 1 + slow.size(), () -> "it is view " + consortium.view());
        assertTrue(slow.containsAll(deposed.values()), () -> "views ended under " + deposed);
        assertFalse(slow.contains(consortium.leader()));
    }

    private void assertAtMost(double timesCalm, Duration wait) {
        assertTrue(wait.toNanos() <= timesCalm * calm.toNanos(), "the p99 is " + wait + ", and was " + calm);
    }

    /// The small bank's, for what it sends in the span. It runs on for half a second, so that all of that is
    /// answered.
    private Duration p99OfTheNext(Duration span) {
        Duration from = consortium.now();
        consortium.runFor(span.plus(WINDOW.dividedBy(4)));
        return traffic.waitAt(0.99, small, from, from.plus(span));
    }
}
