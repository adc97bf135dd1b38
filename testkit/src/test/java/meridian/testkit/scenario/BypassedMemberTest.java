package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A bank that sends its batches to all members but one makes that one fetch them, which must not count against it.
class BypassedMemberTest {
    private static final Duration SPAN = ofSeconds(36);

    @ParameterizedTest(name = "{0} seats, {1} ms away, {2} batches a second from each of {3} banks")
    @CsvSource({"4, 180, 40, 1", "4, 230, 250, 1", "7, 180, 30, 3"})
    void aDistantMemberKeepsItsSeat(int seats, int roundTripMillis, int perSecond, int rogues) {
        Consortium consortium = warm(seats, roundTripMillis);
        for (int rogue = 0; rogue < rogues; rogue++) bypass(consortium, perSecond);
        long height = consortium.height();

        LimpingTest.assertNoSwapFor(SPAN.minusSeconds(4), consortium);

        assertTrue(consortium.height() - height > SPAN.toSeconds() * perSecond / 4, "the batches were not ordered");
        consortium.members().reversed().stream().limit((seats - 1) / 3).forEach(SimNode::cutPower);
        consortium.within(ofSeconds(4)).awaitService();
    }

    @Test
    void anotherMemberStillHasItsTimeToRestart() {
        Consortium consortium = warm(7, 230);
        bypass(consortium, 250);
        consortium.runFor(ofSeconds(5));
        SimNode restarting = consortium.members().getFirst();

        restarting.kill();
        consortium.runFor(ofSeconds(5));
        restarting.start();

        LimpingTest.assertNoSwapFor(ofSeconds(5), consortium);
    }

    @Test
    void aMemberWithASlowDiskIsReplacedAllTheSame() {
        Consortium consortium = warm(4, 50);
        SimNode member = bypassed(consortium);
        bypass(consortium, 40);
        member.disk().steadySyncs(ofMillis(60));

        consortium.within(ofSeconds(15)).awaitNextCommittee();

        assertFalse(consortium.roster().isSeated(member.name()));
    }

    @Test
    void andOneThatExecutesLate() {
        Consortium consortium = warm(4, 50);
        SimNode member = bypassed(consortium);
        bypass(consortium, 40);
        LimpingTest.keepHoldingUp(consortium, member, "execution", ofMillis(400));

        consortium.within(ofSeconds(25)).awaitNextCommittee();

        assertEquals(1, SwapTest.acts(consortium).size());
        assertFalse(consortium.roster().isSeated(member.name()));
    }

    private static SimNode bypassed(Consortium consortium) {
        return consortium.node("core-3");
    }

    private static Consortium warm(int seats, int roundTripMillis) {
        Consortium consortium =
                Simulation.withSeed(1).cores(seats).standbys(1).banks(4).start();
        SimNode far = bypassed(consortium);
        consortium.network().delay(sent -> sent.isFrom(far) || sent.isTo(far), ofMillis(roundTripMillis / 2));
        consortium.runFor(ofSeconds(16));
        return consortium;
    }

    private static void bypass(Consortium consortium, int perSecond) {
        RogueGateway rogue = consortium.turnRogue(consortium.banks().getFirst());
        List<SimNode> others = consortium.members().stream()
                .filter(member -> !member.equals(bypassed(consortium)))
                .toList();
        consortium.runFor(ofMillis(500));
        ChainHead head = consortium.chain().headOf(rogue.bank());
        for (int i = 0; i < SPAN.toSeconds() * perSecond; i++) {
            var batch = rogue.sign(head, List.of(new Operation.Cancel(new UUID(0, i))));
            head = requireNonNull(head.after(batch));
            consortium.after(ofSeconds(i).dividedBy(perSecond), () -> rogue.submit(batch, others));
        }
    }
}
