package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.ExpectedFailure.promise;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.MembershipMessage.Consented;
import meridian.protocol.message.MembershipMessage.Present;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.replica.membership.Membership;
import meridian.testkit.KnownBug;
import meridian.testkit.adversary.Whisperer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Several seats change in one epoch, while the banks pay.
class ResizeTest {
    @Test
    void sevenSeatsBecomeThirteenThatOutliveFourFailuresAndThenSevenAgain() {
        var consortium =
                Simulation.withSeed(1).cores(7).standbys(6).watchers(1).sites(5).start();
        var traffic = consortium.startTraffic(20);

        order(consortium, 13);
        assertEquals(13, consortium.within(ofSeconds(3)).awaitNextCommittee().size());
        consortium.runFor(ofMillis(500));
        List<SimNode> lost = consortium.voters().subList(0, 4);
        lost.forEach(Host::cutPower);
        order(consortium, 7);
        assertEquals(7, consortium.within(ofSeconds(3)).awaitNextCommittee().size());

        assertTrue(Collections.disjoint(lost, consortium.members()));
        Duration end = consortium.now().plusMillis(300);
        consortium.runFor(ofSeconds(1));
        Duration longest = traffic.waitAt(1, consortium.bank(0), Duration.ZERO, end);
        assertTrue(longest.compareTo(ofMillis(150)) < 0, longest.toString());
        consortium.awaitCaughtUp(consortium.nodes(Role.WATCHER).getFirst());
    }

    @Test
    void anOrderWaitsForItsStandbysAndTheMembersSayWhy() {
        var consortium = Simulation.withSeed(2).standbys(3).start();
        SimNode late = consortium.nodes(Role.STANDBY).getLast();
        late.kill();

        order(consortium, 7);
        consortium.runFor(ofSeconds(4));

        Membership member = consortium.leader().replica().membership();
        assertEquals(
                Optional.of(
                        "the committee has 4 seats and is to have 7: that takes ready standbys of 3 banks, and there are 2 (standby-3 is not heard)"),
                member.report().alarm());
        late.start();
        assertEquals(7, consortium.awaitNextCommittee().size());
        consortium.await("the alarm ends", () -> member.report().alarm().isEmpty());
    }

    /// Six sound nodes of seven leave a quorum even if the old committee's liar falls silent.
    @Test
    @KnownBug("the order still waits")
    void anOrderNeedNotWaitForANewcomerThatTheQuorumCanSpare() {
        var consortium = Simulation.withSeed(2).standbys(3).start();
        consortium.nodes(Role.STANDBY).getLast().kill();

        assertGoesOnWith(consortium, 7);

        promise(() -> assertEquals(7, consortium.committee().size(), "the order still waits"));
    }

    @Test
    void aCheatInANewSeatIsConvictedAndReplaced() {
        var consortium = Simulation.withSeed(3).standbys(4).watchers(1).start();
        consortium.startTraffic(5);
        order(consortium, 7);
        consortium.awaitNextCommittee();
        SimNode cheat = consortium.members().getLast();

        cheat.corrupt(new Whisperer(consortium.members().getFirst().name()));

        consortium
                .within(ofSeconds(30))
                .await("its eviction", () -> !consortium.roster().isSeated(cheat.name()));
        assertEquals(List.of(cheat), consortium.nodes(Role.CONVICTED));
    }

    @Test
    void threeMembersThatGoDarkTogetherAreReplacedInOneEpoch() {
        var consortium = Simulation.withSeed(4).cores(13).standbys(3).sites(5).start();
        List<SimNode> dark = consortium.members().subList(0, 3);

        dark.forEach(Host::pause);
        consortium.within(ofSeconds(10)).awaitNextCommittee();

        assertTrue(Collections.disjoint(dark, consortium.members()));
    }

    @ParameterizedTest(name = "rules {0}")
    @ValueSource(ints = {3, 4})
    void fourSeatsBecomeTen(int rules) {
        var consortium = Simulation.withSeed(1).rules(rules).standbys(6).start();
        var newForms = new ArrayList<Message>();
        consortium.network().tap((_, message) -> {
            if (message instanceof Present || message instanceof Consented) newForms.add(message);
        });

        assertGoesOnWith(consortium, 10);

        assertEquals(10, consortium.committee().size());
        assertEquals(rules == 3, newForms.isEmpty(), "new kinds of message wait for the switch");
    }

    /// As behind firewalls that are open only towards the members.
    @ParameterizedTest(name = "rules {0}")
    @ValueSource(ints = {3, 4})
    void growthSeatsNoStandbysThatCannotReachEachOther(int rules) {
        var consortium = Simulation.withSeed(1).rules(rules).standbys(6).start();
        List<SimNode> standbys = consortium.nodes(Role.STANDBY);
        var cut = consortium.network().drop(Plots.fromAnyOf(standbys).and(Plots.toAnyOf(standbys)));

        assertGoesOnWith(consortium, 10);

        assertWaits(consortium, "that takes 8 who can sync and hear each other (standby-1 does not hear standby-2, ");
        cut.end();
        assertEquals(10, consortium.awaitNextCommittee().size());
    }

    @Test
    void norOnesWhoseDisksHang() {
        var consortium = Simulation.withSeed(1).standbys(3).start();
        consortium.nodes(Role.STANDBY).forEach(standby -> standby.holdUp("journal", Duration.ofHours(1)));

        assertGoesOnWith(consortium, 7);

        assertWaits(consortium, "standby-1 cannot sync");
    }

    @Test
    void aBankWhoseGatewayReachesNoNewcomerGoesOnPaying() {
        Plots.assertServes(grownBeyondTheGatewaysReach());
    }

    @Test
    void andReadsWhileItPays() {
        var consortium = grownBeyondTheGatewaysReach();
        var read = consortium
                .bank(0)
                .gateway()
                .balance(consortium.bank(0).account(0).id(), 0);
        consortium.runFor(ofMillis(300));
        Plots.assertServes(consortium);
        assertTrue(isAnswered(read, consortium));
    }

    @Test
    @KnownBug("the read has no answer")
    void andAlsoWhileItIsIdle() {
        var consortium = grownBeyondTheGatewaysReach();
        boolean isAnswered = isAnswered(
                consortium
                        .bank(0)
                        .gateway()
                        .balance(consortium.bank(0).account(0).id(), 0),
                consortium);
        promise(() -> assertTrue(isAnswered, "the read has no answer"));
    }

    private static boolean isAnswered(CompletableFuture<?> read, Consortium consortium) {
        return consortium.runUntil(Plots.PROMISED, read::isDone) && !read.isCompletedExceptionally();
    }

    private static Consortium grownBeyondTheGatewaysReach() {
        var consortium = Simulation.withSeed(1).standbys(6).banks(1).start();
        var gateway = List.of(consortium.bank(0).gateway());
        consortium.network().cutOneWay(consortium.nodes(Role.STANDBY), gateway);
        consortium.network().cutOneWay(gateway, consortium.nodes(Role.STANDBY));

        assertGoesOnWith(consortium, 10);

        assertEquals(10, consortium.committee().size());
        return consortium;
    }

    /// After an act that it cannot read, a member of release 4.0.0 drops that sender's acts for 50 ms.
    @Test
    void anOpenOrderKeepsNoWipedMemberFromItsKeyBesideTheEarlierRelease() {
        var consortium = Simulation.withSeed(1).rules(3).standbys(3).start();
        var deafUntil = new HashMap<List<String>, Duration>();
        // No act is lost if the senders keep clear of those 50 ms, as they should.
        consortium
                .network()
                .drop(sent -> {
                    if (!(sent.message() instanceof OfferAct offer)) return false;
                    List<String> link = List.of(sent.from(), sent.to());
                    if (!(Present.unwrapped(offer) instanceof Present))
                        return consortium.now().compareTo(deafUntil.getOrDefault(link, Duration.ZERO)) < 0;
                    deafUntil.put(link, consortium.now().plusMillis(50));
                    return false;
                })
                .mayMiss();
        consortium.nodes(Role.STANDBY).forEach(Host::kill);
        order(consortium, 7);
        consortium.await("the roll call", () -> !deafUntil.isEmpty());
        SimNode wiped = consortium.voters().getLast();

        wiped.wipe();
        wiped.start();

        consortium.within(Plots.PROMISED).await("its new key", wiped::holdsKeyInForce);
    }

    /// Ten seats bear three faults, and would have four.
    @Test
    void growthWaitsIfLiarsThatFallSilentWouldLeaveNoQuorum() {
        var consortium = Simulation.withSeed(1)
                .cores(7)
                .standbys(3)
                .parameter(Parameter.SILENCE_MILLIS, 60_000)
                .start();
        List<SimNode> lost = consortium.voters().subList(0, 2);
        lost.forEach(Host::cutPower);

        assertGoesOnWith(consortium, 10);
        List<SimNode> liars = List.of(consortium.node("standby-1"), consortium.node("standby-2"));
        assertWaits(consortium, lost.getFirst().name() + " is not heard");

        lost.getFirst().start();
        assertEquals(10, consortium.awaitNextCommittee().size());
        liars.forEach(Host::kill);
        Plots.assertServes(consortium);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1000})
    void theCommitteeGrowsThoughEveryDiskIsSlow(int syncMillis) {
        var consortium = SwapsAndDisksTest.busy(Simulation.withSeed(1).standbys(3));
        consortium.nodes().forEach(node -> node.disk().steadySyncs(ofMillis(syncMillis)));

        order(consortium, 7);

        assertEquals(7, consortium.within(ofSeconds(60)).awaitNextCommittee().size());
    }

    private static void assertWaits(Consortium consortium, String cause) {
        String alarm =
                consortium.leader().replica().membership().report().alarm().orElse("no alarm");
        assertTrue(alarm.contains(cause), alarm);
    }

    /// Orders so many seats on a ledger that works. The order may be carried out, or wait.
    static void assertGoesOnWith(Consortium consortium, int seats) {
        Plots.assertServes(consortium);
        order(consortium, seats);
        var _ = consortium.runUntil(Plots.PROMISED, () -> consortium.committee().size() == seats);
        consortium.runFor(ofSeconds(1));
        long height = consortium.height();
        boolean goesOn = consortium.runUntil(Plots.PROMISED, () -> consortium.height() > height);

        assertTrue(goesOn, "the ledger has stopped with " + consortium.members());
    }

    static void order(Consortium consortium, int seats) {
        long ledgerMillis =
                consortium.chain().commitAt(consortium.chain().height()).timeMillis();
        var proposal = new Proposal(seats, ledgerMillis + 60_000, new Change.Resize(seats));
        Bytes act = consortium.approved(proposal, consortium.roster().banks());
        assertEquals(
                Optional.empty(), consortium.leader().replica().membership().submit(act));
    }
}
