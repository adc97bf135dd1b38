package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import meridian.protocol.proof.Restart;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Plan;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Host;
import org.junit.jupiter.api.Test;

/// Known issues of the restart ceremony. The journal has the arguments.
class KnownRestartGapsTest extends SevenBanks {
    /// The banks have added `--members-gone`.
    @Test
    @KnownBug("a certificate of the old committee is void")
    void nothingThatTheOldCommitteeCertifiesIsVoidedByAFinishedRestart() {
        Plan plan = planWhileTwoMembersAreAway(true);
        signers().forEach(node -> abstain(node, plan));
        consortium.nodes().forEach(Host::start);
        consortium.runFor(ofSeconds(20));

        var restart = new Restart(plan.order(), plan.banks(), approvalsOf(plan, present));
        finish(standbys.getFirst(), plan, restart.approvals());
        assertFalse(
                founding.extend(restart.handovers()).voids(consortium.chain().commitAt(consortium.height())),
                "a certificate of the old committee is void");
    }

    /// The honest node is down during the change, and then reaches only the liar, which has put back an older copy.
    @Test
    @KnownBug("a replaced key reports")
    void aBankThatNeverSawAChangeOfKeyRefusesAReportUnderAReplacedKey() {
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

        assertThrows(
                MalformedException.class,
                () -> honest.whileStopped(stopped -> confirmed(stopped, stale)),
                "a replaced key reports");
    }
}
