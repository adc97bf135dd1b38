package meridian.testkit;

import static meridian.testkit.ExpectedFailure.promise;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class ExpectedFailureTest {
    @Test
    void aKnownBugThatNoLongerShowsFailsTheBuild() {
        assertFailsWith("no longer shows", () -> promise(() -> {}));
    }

    @Test
    void onlyTheNamedFailureIsExcused() throws Throwable {
        ExpectedFailure.require("lost", () -> promise(() -> fail("a transfer was lost")));
        assertFailsWith("but not with", () -> promise(() -> fail("no port is free")));
    }

    @Test
    void aBrokenSetUpIsNotExcusedThoughItHasTheSameWords() {
        assertFailsWith("the set-up was lost", () -> fail("the set-up was lost"));
    }

    @Test
    void exactlyOneAssertionIsExcused() {
        assertFailsWith("put the last assertion", () -> {});
        assertFailsWith("only one", () -> {
            promise(() -> fail("lost"));
            promise(() -> fail("lost"));
        });
    }

    @Test
    void inAnOrdinaryTestAPromiseMustHold() {
        assertThrows(AssertionError.class, () -> promise(() -> fail("lost")));
    }

    private static void assertFailsWith(String words, Executable test) {
        var verdict = assertThrows(AssertionError.class, () -> ExpectedFailure.require("lost", test));
        assertTrue(String.valueOf(verdict.getMessage()).contains(words), verdict.getMessage());
    }
}
