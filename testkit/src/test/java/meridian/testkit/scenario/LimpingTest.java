package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.roster.Role;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A member that is much later than its peers gives way to a standby that is not, and nobody else does.
class LimpingTest {
    /// It is then stopped for a quarter of the time.
    private static final Duration GAP = ofMillis(540);

    @SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
    enum Lack {
        CPU((_, node) -> node.limp(GAP)),
        MOST_CPU((_, node) -> node.limp(ofMillis(60))),
        DISK((_, node) -> node.disk().steadySyncs(ofMillis(60))),
        NETWORK(LimpingTest::loseAPacketNowAndThen);

        private final BiConsumer<Consortium, SimNode> strike;

        Lack(BiConsumer<Consortium, SimNode> strike) {
            this.strike = strike;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMemberThatLimpsIsReplacedWithin15SecondsByTheOnlySoundStandby(Lack lack) {
        Consortium consortium = warm(7, 3);
        SimNode member = consortium.members().get(2);
        for (SimNode node : List.of(member, consortium.node("standby-1"), consortium.node("standby-2")))
            lack.strike.accept(consortium, node);

        consortium.within(ofSeconds(15)).awaitNextCommittee();

        assertEquals(List.of("standby-3 takes the seat of " + member + ", which was slow"), SwapTest.acts(consortium));
    }

    /// Version 4 allows one such swap in `slowness_millis`.
    @ParameterizedTest
    @CsvSource({"4, 1", "5, 3"})
    void threeAreAllReplacedInThatTimeFromVersion5(int rules, int swaps) {
        Consortium consortium =
                warm(Simulation.withSeed(1).rules(rules).cores(7).standbys(3));
        consortium.members().subList(0, 3).forEach(member -> member.limp(GAP));

        consortium.runFor(ofSeconds(15));

        assertEquals(swaps, SwapTest.acts(consortium).size(), SwapTest.acts(consortium)::toString);
    }

    @Test
    void aMemberThatBeatsEvenlyAndExecutesLateIsReplacedToo() {
        Consortium consortium = warm(4, 1);
        SimNode member = consortium.members().get(2);
        keepHoldingUp(consortium, member, "execution", ofMillis(400));

        consortium.within(ofSeconds(15)).awaitNextCommittee();

        assertFalse(consortium.roster().isSeated(member.name()));
    }

    @Test
    void andInTheEndOneThatKeepsCrashing() {
        Consortium consortium = warm(4, 1);
        SimNode member = consortium.members().get(2);
        for (int crash = 0; crash < 15 && consortium.committee().epoch() == 1; crash++) {
            member.kill();
            consortium.runFor(ofMillis(4500));
            member.start();
            consortium.runFor(ofSeconds(1));
        }

        assertFalse(consortium.roster().isSeated(member.name()));
    }

    @ParameterizedTest
    @EnumSource
    void aDeadMembersSeatGoesToTheSoundStandbyThoughAMemberThatChoosesLimps(Lack lack) {
        Consortium consortium = warm(7, 2);
        lack.strike.accept(consortium, consortium.node("standby-1"));
        consortium.members().getFirst().limp(GAP);
        consortium.members().getLast().cutPower();

        consortium.within(ofSeconds(10)).awaitNextCommittee();

        assertEquals("standby-2", consortium.members().getLast().name());
    }

    @Test
    void aStandbyThatLimpsStillTakesADeadMembersSeatButNotThatOfOneLikeIt() {
        Consortium consortium = warm(7, 1);
        consortium.node("standby-1").limp(GAP);
        consortium.members().getFirst().limp(GAP);
        assertNoSwapFor(ofSeconds(40), consortium);

        consortium.members().getLast().kill();
        consortium.within(ofSeconds(10)).awaitNextCommittee();
    }

    @Test
    void aMemberThatIsOnlyFarAwayKeepsItsSeat() {
        Consortium consortium = warm(4, 1);
        SimNode far = consortium.members().get(2);
        consortium.network().delay(sent -> sent.isFrom(far) || sent.isTo(far), ofMillis(100));

        assertNoSwapFor(ofSeconds(40), consortium);
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 2000, 5500})
    void soDoesOneThatPausesOnce(int millis) {
        Consortium consortium = warm(4, 1);
        SimNode member = consortium.members().get(2);
        member.pause();
        consortium.runFor(ofMillis(millis));
        member.resume();

        assertNoSwapFor(ofSeconds(20), consortium);
    }

    @Test
    void andOneThatStallsForAlmostTwoSecondsNowAndThen() {
        Consortium consortium = warm(4, 1);
        SimNode member = consortium.members().get(2);
        for (int stall = 0; stall < 4; stall++) {
            member.pause();
            consortium.runFor(ofMillis(1900));
            member.resume();
            assertNoSwapFor(ofSeconds(6), consortium);
        }
    }

    @Test
    void andOneThatIsSlowWhileItWarmsUpAfterARestart() {
        Consortium consortium = warm(4, 1);
        SimNode member = consortium.members().get(2);
        member.restart();
        Interference cold = member.limp(GAP);
        assertNoSwapFor(ofSeconds(25), consortium);
        cold.end();

        assertNoSwapFor(ofSeconds(15), consortium);
    }

    @ParameterizedTest
    @EnumSource(names = "MOST_CPU", mode = EnumSource.Mode.EXCLUDE)
    void nobodyIsReplacedWhereAllMembersLimpAlike(Lack lack) {
        Consortium consortium = warm(7, 1);
        consortium.members().forEach(member -> lack.strike.accept(consortium, member));

        assertNoSwapFor(ofSeconds(40), consortium);
    }

    /// The delays are too short for the victim to doubt them as leaders. Its heartbeats are all that it gets in time.
    @ParameterizedTest
    @ValueSource(ints = {40, 120, 100_000})
    void liarsCannotMakeAMemberLimp(int delayMillis) {
        Consortium consortium = warm(7, 2);
        List<SimNode> liars = consortium.members().subList(0, 2);
        SimNode victim = consortium.members().getLast();
        consortium
                .network()
                .delay(
                        sent -> sent.isTo(victim)
                                && liars.stream().anyMatch(sent::isFrom)
                                && !sent.carries(Heartbeat.class),
                        ofMillis(delayMillis));
        consortium.runFor(ofSeconds(40));

        assertTrue(consortium.roster().isSeated(victim.name()), SwapTest.acts(consortium)::toString);
    }

    /// The seat's own work is too much for every machine that takes it, so each standby seems sound until it sits.
    @Test
    void aSeatThatMakesEveryHolderLimpDoesNotGoRoundAndRound() {
        Consortium consortium = Simulation.withSeed(1).standbys(1).start();
        List<SimNode> sound = consortium.members().subList(0, 3);
        Duration end = consortium.now().plusMinutes(7);
        while (consortium.now().compareTo(end) < 0) {
            SimNode holder = consortium.members().stream()
                    .filter(member -> !sound.contains(member))
                    .findFirst()
                    .orElseThrow();
            Interference limp = holder.limp(ofMillis(200));
            consortium.runUntil(
                    end.minus(consortium.now()), () -> !consortium.roster().isSeated(holder.name()));
            limp.end();
        }

        assertEquals(3, SwapTest.acts(consortium).size(), SwapTest.acts(consortium)::toString);
    }

    @Test
    void withNoVoteToSpareStoppedMembersAreReplacedAtOnceSoAThirdMayFail() {
        Consortium consortium = warm(7, 3);
        List<SimNode> members = consortium.members();
        members.get(0).kill();
        assertNoSwapFor(ofSeconds(3), consortium);
        members.get(1).kill();

        consortium.within(ofMillis(1500)).awaitNextCommittee();
        assertTrue(consortium.nodes(Role.STANDBY).containsAll(members.subList(0, 2)));

        members.get(2).kill();
        Plots.assertServes(consortium);
    }

    @Test
    void butMembersThatArePausedOrCutOffKeepTheirTime() {
        Consortium consortium = warm(7, 3);
        consortium.members().get(0).pause();
        consortium.network().isolate(consortium.members().subList(1, 2));

        assertNoSwapFor(ofMillis(5500), consortium);
    }

    static void assertNoSwapFor(Duration span, Consortium consortium) {
        consortium.runUntil(span, () -> consortium.committee().epoch() > 1);
        assertEquals(List.of(), SwapTest.acts(consortium), () -> "at " + consortium.now());
    }

    /// Past the time that members have to warm up.
    private static Consortium warm(int seats, int standbys) {
        return warm(Simulation.withSeed(1).cores(seats).standbys(standbys));
    }

    private static Consortium warm(Simulation plan) {
        Consortium consortium = plan.sites(4).start();
        consortium.runFor(ofSeconds(15));
        consortium.startTraffic(10);
        return consortium;
    }

    /// All that it sends then waits until TCP has sent the packet again.
    private static void loseAPacketNowAndThen(Consortium consortium, SimNode node) {
        Dice dice = consortium.newDice();
        consortium.after(ofMillis(dice.nextInt(200, 1000)), () -> {
            Interference held =
                    consortium.network().hold(sent -> sent.isFrom(node)).mayMiss();
            consortium.after(ofMillis(200), () -> {
                held.end();
                loseAPacketNowAndThen(consortium, node);
            });
        });
    }

    static void keepHoldingUp(Consortium consortium, SimNode node, String loop, Duration span) {
        node.holdUp(loop, span);
        consortium.after(span.plusMillis(5), () -> keepHoldingUp(consortium, node, loop, span));
    }
}
