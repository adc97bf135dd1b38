package meridian.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/// Marks a test that shows one of the README's known issues. The test asserts the promise, runs, and must fail. Once it
/// passes, or fails for another reason, it fails the build.
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /// Words from the message of the failure, or of one of its causes.
    String value();
}
