package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.SwapTest.acts;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.message.MembershipMessage.Attested;
import meridian.protocol.roster.Location;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A member that still votes is not worth one more site whose loss would stop the ledger.
class ExposedSitesTest {
    @ParameterizedTest
    @ValueSource(ints = {60, 400})
    void aSlowMemberStaysIfTheOnlyStandbyWouldCrowdASite(int syncMillis) {
        Consortium consortium = warm("a b c d", "a");
        consortium.node("core-3").disk().steadySyncs(ofMillis(syncMillis));

        LimpingTest.assertNoSwapFor(ofSeconds(25), consortium);

        Stream.of("core-1", "standby-1").map(consortium::node).forEach(SimNode::cutPower);
        consortium.within(ofSeconds(10)).awaitService();
    }

    @Test
    void aDeadOneDoesNot() {
        Consortium consortium = warm("a b c d", "a");
        consortium.node("core-3").cutPower();

        consortium.within(ofSeconds(10)).awaitNextCommittee();
    }

    /// A complaint names no standby, so a liar could seat any that answers.
    @Test
    void aStandbyThatWouldCrowdASiteDoesNotEvenAnswer() {
        Consortium consortium = warm("a b c d", "a c");
        var attesting = new ArrayList<String>();
        consortium.network().tap((_, message) -> {
            if (message instanceof Attested(var signed))
                attesting.add(signed.statement().node());
        });
        consortium.node("core-3").disk().steadySyncs(ofMillis(60));

        consortium.within(ofSeconds(15)).awaitNextCommittee();

        assertEquals(List.of("standby-2 takes the seat of core-3, which was slow"), acts(consortium));
        assertFalse(attesting.contains("standby-1"));
    }

    @Test
    void twoSlowMembersDoNotBothGiveWayToASiteWithRoomForOne() {
        Consortium consortium = warm("a a b b c c d", "d d");
        Stream.of("core-1", "core-3")
                .forEach(name -> consortium.node(name).disk().steadySyncs(ofMillis(60)));

        consortium.runFor(ofSeconds(25));

        assertEquals(1, acts(consortium).size(), acts(consortium)::toString);
    }

    @Test
    void aSeatLeavesASharedMachineOnlyIfNoOtherSiteIsThenCrowded() {
        LimpingTest.assertNoSwapFor(ofSeconds(5), warm("a/1 a/1 a/2 b/1", "b/2"));
    }

    private static Consortium warm(String ofMembers, String ofStandbys) {
        List<String> members = List.of(ofMembers.split(" "));
        List<String> standbys = List.of(ofStandbys.split(" "));
        Consortium consortium = Simulation.withSeed(1)
                .cores(members.size())
                .standbys(standbys.size())
                .located(node -> new Location((node.startsWith("core") ? members : standbys)
                        .get(Integer.parseInt(node.substring(node.indexOf('-') + 1)) - 1)))
                .start();
        consortium.runFor(ofSeconds(15));
        consortium.startTraffic(10);
        return consortium;
    }
}
