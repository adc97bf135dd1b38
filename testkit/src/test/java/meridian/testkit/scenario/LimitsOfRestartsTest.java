package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.proof.Restart;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Plan;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// What holds at the limits of the restart ceremony, which docs/limits.md argues.
class LimitsOfRestartsTest extends SevenBanks {
    /// A plan with nodes at large is signed only with `--members-gone`.
    @Test
    void aPlanNamesTheMembersThatCouldGoOnAndItsRestartVoidsWhatTheyCertify() {
        Plan plan = planWhileTwoMembersAreAway(true);
        List<String> atLarge = Doubt.of(
                        plan,
                        signers().stream().map(node -> bankOf(node).name()).toList(),
                        List.of(),
                        List.of())
                .atLarge();
        assertTrue(atLarge.containsAll(absent.stream().map(SimNode::name).toList()));
        signers().forEach(node -> abstain(node, plan));
        consortium.nodes().forEach(Host::start);
        consortium.runFor(ofSeconds(20));

        var restart = new Restart(plan.order(), plan.banks(), approvalsOf(plan, present));
        finish(standbys.getFirst(), plan, restart.approvals());
        assertTrue(founding.extend(restart.handovers()).voids(consortium.chain().commitAt(consortium.height())));
    }

    /// The honest node is down during the change, and then reaches only the liar, which has put back an older copy.
    @Test
    void aBankThatMissedAChangeOfKeyRefusesAReportUnderTheOldOneOnceItReachesAnHonestNode() {
        consortium.runFor(ofSeconds(1));
        Plan stale = plan(liar, reportsOfCopies().stream().map(this::signed).toList());
        var before = liar.disk().copy();
        present.stream().filter(node -> !node.equals(honest)).forEach(Host::start);
        consortium.runFor(ofSeconds(3));
        consortium.awaitService();
        replaceGovernanceKey(bankOf(standbys.getFirst()));
        consortium.hosts().forEach(Host::kill);

        liar.distrust();
        liar.restore(before);
        List.of(liar, honest).forEach(Host::start);
        consortium.runFor(ofSeconds(10));
        honest.whileStopped(stopped -> confirmed(stopped, stale));

        honest.start();
        standbys.getLast().start();
        consortium.runFor(ofSeconds(10));

        assertThrows(
                MalformedException.class,
                () -> honest.whileStopped(stopped -> confirmed(stopped, stale)),
                "a replaced key reports");
    }
}
