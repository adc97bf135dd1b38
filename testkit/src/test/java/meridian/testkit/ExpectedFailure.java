package meridian.testkit;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/// Turns the verdict on a [KnownBug] around.
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        require(call.getExecutable().getAnnotation(KnownBug.class).value(), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        interceptTestMethod(test, call, context);
    }

    static void require(String words, Invocation<@Nullable Void> test) {
        try {
            test.proceed();
        } catch (Throwable failure) {
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (String.valueOf(cause.getMessage()).contains(words)) return;
            }
            throw new AssertionError("it failed, but not with \"" + words + "\"", failure);
        }
        throw new AssertionError("the bug no longer shows: remove @KnownBug, and its line in the README");
    }
}
