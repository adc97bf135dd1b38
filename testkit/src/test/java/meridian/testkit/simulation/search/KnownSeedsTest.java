package meridian.testkit.simulation.search;

import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// Seeds that fail on this build. A change that shifts one does not cure it: give it a scenario first.
class KnownSeedsTest {
    @Test
    @KnownBug("refused what was on the ledger before the call")
    void aSecondGatewayRefusesNoTransferThatIsOnTheLedger() {
        var _ = Plot.FAULTS.run(5027);
    }

    @Test
    @KnownBug("for the second certificate")
    void theLiarsOfAForkGetBothCertificates() {
        var _ = Plot.FORKS.run(5425);
    }
}
