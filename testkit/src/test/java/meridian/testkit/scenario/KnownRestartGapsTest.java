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

/// Known issues of the restart ceremony for which the journal argues that no design has a cure.
class KnownRestartGapsTest extends SevenBanks {
    /// The banks have added `--void-lost-blocks`.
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

    /// The wiped node reaches only the liar, which has put back a copy from before the change.
    @Test
    @KnownBug("a replaced key reports")
    void aBankThatHasLostItsDataRefusesAReportUnderAReplacedKey() {
        consortium.runFor(ofSeconds(1));
        Plan stale = plan(liar, reportsOfCopies().stream().map(this::signed).toList());
        var before = liar.disk().copy();
        present.forEach(Host::start);
        consortium.runFor(ofSeconds(3));
        consortium.awaitService();
        replaceGovernanceKey(bankOf(standbys.getFirst()));
        consortium.hosts().forEach(Host::kill);

        liar.distrust();
        liar.restore(before);
        honest.wipe();
        List.of(liar, honest).forEach(Host::start);
        consortium.runFor(ofSeconds(10));

        assertThrows(
                MalformedException.class,
                () -> honest.whileStopped(stopped -> confirmed(stopped, stale)),
                "a replaced key reports");
    }
}
