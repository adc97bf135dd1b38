package meridian.testkit;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    void aKnownBugThatNoLongerShowsFailsTheBuild() {
        var verdict = assertThrows(AssertionError.class, () -> ExpectedFailure.require("lost", () -> null));
        assertTrue(String.valueOf(verdict.getMessage()).contains("no longer shows"));
    }

    @Test
    void onlyTheNamedFailureIsExcused() {
        ExpectedFailure.require("lost", () -> fail("a transfer was lost"));
        assertThrows(AssertionError.class, () -> ExpectedFailure.require("lost", () -> fail("no port is free")));
    }
}
