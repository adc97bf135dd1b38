package meridian.cli.restart;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.cli.CommandFailure;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A ceremony asks before it goes on from reports that cannot rule out a lost certificate. There are four members.
class UnseenCertificatesTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(1).start();

    @ParameterizedTest
    @CsvSource({"1, true, false", "2, false, false", "2, true, true", "3, false, true", "4, true, true"})
    void itAsksUnlessAnHonestSignerOrTheHolderMustHaveReported(int lostMembers, boolean losesGateway, boolean asks) {
        consortium.runFor(ofSeconds(3));
        consortium.hosts().forEach(Host::kill);
        consortium.members().subList(0, lostMembers).forEach(SimNode::wipe);
        if (losesGateway) consortium.bank(0).gateway().wipe();
        var ceremony = new Ceremony(consortium, consortium.newDice());
        var _ = ceremony.hold();

        var losses = new Losses();
        if (asks) {
            var refusal = assertThrows(CommandFailure.class, () -> losses.review(ceremony.plan()));
            assertTrue(String.valueOf(refusal.getMessage()).startsWith("only " + (4 - lostMembers) + " of 4 members"));
            losses.accepted = true;
        }
        losses.review(ceremony.plan());
    }
}
