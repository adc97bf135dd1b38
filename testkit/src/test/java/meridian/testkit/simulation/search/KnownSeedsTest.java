package meridian.testkit.simulation.search;

import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// Seeds that fail on this build. A change that shifts one does not cure it: give it a scenario first.
class KnownSeedsTest {
    @Test
    @KnownBug("was called new after a lookup had given its outcome")
    void aWriterThatWakesUpDeposedCallsNoOutcomeNewThatTheOtherHasShown() {
        var _ = Plot.FAULTS.run(920295);
    }
}
