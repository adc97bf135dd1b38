package meridian.cli.restart;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import meridian.cli.CommandFailure;
import meridian.replica.restart.Plan;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A ceremony asks unless every bank has said that the plan covers its books, whatever the disks look like.
class UnseenCertificatesTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(1).start();

    @BeforeEach
    void runAndStop() {
        consortium.runFor(ofSeconds(3));
        consortium.hosts().forEach(Host::kill);
    }

    /// Even disks that are all whole may be old copies.
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void itAsksWhileOneBankHasNotGivenItsWord(int lostMembers) {
        consortium.members().subList(0, lostMembers).forEach(SimNode::wipe);
        assertAsks(planWithWordOfFirstBank(OptionalLong.empty()));
    }

    @Test
    void itAsksThoughAWipedGatewayWasStartedAgain() {
        consortium.members().subList(2, 4).forEach(SimNode::wipe);
        consortium.bank(0).gateway().wipe();
        consortium.hosts().forEach(Host::start);
        consortium.runFor(ofSeconds(12));
        assertAsks(planWithWordOfFirstBank(OptionalLong.empty()));
    }

    /// The plan may have blocks at that height, but they could be rivals of the lost ones.
    @Test
    void itAsksIfABankHasSeenMoreThanAnyCertificateProves() {
        assertAsks(planWithWordOfFirstBank(OptionalLong.of(consortium.height() + 1)));
    }

    @Test
    void itGoesOnOnceEveryBanksBooksAreCovered() {
        consortium.members().subList(2, 4).forEach(SimNode::wipe);
        consortium.bank(0).gateway().wipe();
        new Losses().review(planWithWordOfFirstBank(OptionalLong.of(consortium.height() - 1)), List.of(), List.of());
    }

    private Plan planWithWordOfFirstBank(OptionalLong word) {
        String first = consortium.roster().bank(0).name();
        var ceremony = new Ceremony(consortium, consortium.newDice())
                .reporting(report -> report.offering(
                        report.offers(), report.bank().equals(first) ? word : OptionalLong.of(1), report.timeMillis()));
        var _ = ceremony.hold();
        return ceremony.plan();
    }

    private void assertAsks(Plan plan) {
        var losses = new Losses();
        var refusal = assertThrows(CommandFailure.class, () -> losses.review(plan, List.of(), List.of()));
        assertTrue(String.valueOf(refusal.getMessage())
                .startsWith(consortium.roster().bank(0).name() + " may hold a certificate"));
        losses.accepted = true;
        losses.review(plan, List.of(), List.of());
    }
}
