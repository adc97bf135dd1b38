package meridian.testkit.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.replica.follower.FollowerSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A seat goes only to a node that would do better in it.
class SwapsAndDisksTest {
    /// The disks differ a little, so that their syncs drift apart as real ones do.
    @ParameterizedTest
    @ValueSource(ints = {600, 1200})
    void noMemberComplainsOfOneWhoseDiskIsAsSlowAsAllTheOthers(int syncMillis) {
        Consortium consortium = busy(Simulation.withSeed(1).parameter(Parameter.SLOWNESS_MILLIS, 3000));
        List<SimNode> members = consortium.members();
        for (int i = 0; i < members.size(); i++) members.get(i).disk().steadySyncs(ofMillis(syncMillis + 7L * i));

        for (int second = 0; second < 60; second++) {
            consortium.runFor(ofSeconds(1));
            for (SimNode member : members)
                assertEquals(List.of(), member.replica().membership().report().complaints(), "after " + second + " s");
        }
    }

    @ParameterizedTest(name = "{1} of {0}")
    @CsvSource({"4, 2", "7, 4"})
    void slowMembersAreReplacedThoughEveryQuorumNeedsThem(int seats, int count) {
        Consortium consortium =
                busy(Simulation.withSeed(1).cores(seats).standbys(count).parameter(Parameter.SLOWNESS_MILLIS, 3000));
        List<SimNode> slow = consortium.members().subList(0, count);
        for (int i = 0; i < count; i++) slow.get(i).disk().steadySyncs(ofMillis(600 + 7L * i));

        int spare = consortium.committee().faults();
        consortium
                .within(ofMinutes(2))
                .await(
                        "a quick quorum",
                        () -> consortium.members().stream()
                                        .filter(slow::contains)
                                        .count()
                                <= spare);
    }

    @Test
    void aMemberThatTheQuorumNeedsHandsOverToNoStandbyWhoseDiskHangs() {
        Consortium consortium = Simulation.withSeed(1).standbys(1).start();
        consortium.node("standby-1").disk().steadySyncs(ofHours(1));
        consortium.runFor(ofSeconds(1));

        assertGoesOnIfOneFailsAndOneRests(consortium);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void norToOneThatAMemberWhoStaysDoesNotHear(int deaf) {
        Consortium consortium = Simulation.withSeed(1).standbys(1).start();
        consortium
                .network()
                .cutOneWay(
                        List.of(consortium.node("standby-1")),
                        List.of(consortium.members().get(deaf)));

        assertGoesOnIfOneFailsAndOneRests(consortium);
    }

    /// The one that fails is not yet due to be replaced itself.
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void norIsASlowMemberThatTheQuorumNeedsReplacedByOne(int deaf) {
        Consortium consortium = busy(Simulation.withSeed(1)
                .cores(4)
                .standbys(1)
                .parameter(Parameter.SLOWNESS_MILLIS, 3000)
                .parameter(Parameter.SILENCE_MILLIS, 60_000)
                .parameter(Parameter.ABSENCE_MILLIS, 60_000));
        List<SimNode> members = consortium.members();
        consortium.network().cutOneWay(List.of(consortium.node("standby-1")), List.of(members.get(deaf)));
        members.get(2).disk().steadySyncs(ofMillis(900));
        failOnceItHasComplained(members.get(3), consortium);
        consortium.runFor(ofSeconds(3));
        Plots.assertServes(consortium);
    }

    @Test
    void norACrowdedOne() {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .standbys(1)
                .located(node -> new Location(node.equals("core-2") ? "core-1" : node))
                .start();
        consortium.network().cutOneWay(List.of(consortium.node("standby-1")), List.of(consortium.node("core-3")));
        failOnceItHasComplained(consortium.node("core-4"), consortium);
        consortium.runFor(ofSeconds(3));
        Plots.assertServes(consortium);
    }

    private static void failOnceItHasComplained(SimNode member, Consortium consortium) {
        var complaints = new ArrayList<Complaint>();
        consortium.network().meter((message, _) -> {
            if (message instanceof MembershipMessage.Attested(var signed)
                    && signed.statement().node().equals(member.name()))
                complaints.addAll(signed.statement().complaints());
        });
        consortium.within(ofSeconds(30)).await("a complaint", () -> !complaints.isEmpty());
        consortium.runFor(ofMillis(5));
        member.kill();
    }

    private static void assertGoesOnIfOneFailsAndOneRests(Consortium consortium) {
        List<SimNode> members = consortium.members();
        members.get(3).kill();
        consortium.runFor(ofMillis(500));
        var rest = new Change.RestNode(members.get(2).name(), true);
        Plots.enact(consortium, members.getFirst(), rest, consortium.roster().banks());
        consortium.runFor(ofSeconds(3));

        Plots.assertServes(consortium);
    }

    /// Each new segment of a log takes several syncs, so they have their real size.
    static Consortium busy(Simulation plan) {
        Consortium consortium = SlowDisksTest.busy(plan.tuned(tuning -> tuning.with(FollowerSettings.defaults())));
        consortium.runFor(ofSeconds(1));
        return consortium;
    }
}
