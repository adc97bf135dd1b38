package meridian.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/// Marks a test that shows one of the known issues, of the README or of `docs/known-issues.md`. Its last assertion
/// states the promise, inside [ExpectedFailure#promise], and must fail. The build fails once that passes, or if
/// anything else in the test fails.
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /// Words from the message of the failure, or of one of its causes.
    String value();
}
