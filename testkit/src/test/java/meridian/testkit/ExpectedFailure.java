package meridian.testkit;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/// Turns the verdict on the last assertion of a [KnownBug] around.
public final class ExpectedFailure implements InvocationInterceptor {
    private static final ScopedValue<Verdict> VERDICT = ScopedValue.newInstance();

    private static final class Verdict {
        private boolean isGiven;
        private @Nullable Throwable failure;
    }

    /// The one assertion that a [KnownBug] excuses. In any other test it is an ordinary one, so that tests can share
    /// a story.
    public static void promise(Executable assertion) {
        Throwable failure = null;
        try {
            assertion.execute();
        } catch (Throwable thrown) {
            failure = thrown;
        }
        if (VERDICT.isBound()) {
            Verdict verdict = VERDICT.get();
            if (verdict.isGiven) throw new AssertionError("a known bug excuses only one assertion");
            verdict.isGiven = true;
            verdict.failure = failure;
        } else if (failure != null) {
            throw new AssertionError(failure.getMessage(), failure);
        }
    }

    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        require(call.getExecutable().getAnnotation(KnownBug.class).value(), test::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void require(String words, Executable test) throws Throwable {
        var verdict = new Verdict();
        ScopedValue.where(VERDICT, verdict).call(() -> {
            test.execute();
            return verdict;
        });
        if (!verdict.isGiven) throw new AssertionError("put the last assertion inside ExpectedFailure.promise");
        if (verdict.failure == null)
            throw new AssertionError("the bug no longer shows: remove @KnownBug, and its line in the known issues");
        for (Throwable cause = verdict.failure; cause != null; cause = cause.getCause()) {
            if (String.valueOf(cause.getMessage()).contains(words)) return;
        }
        throw new AssertionError("it failed, but not with \"" + words + "\"", verdict.failure);
    }
}
