package meridian.testkit;

import java.lang.reflect.Method;
import meridian.testkit.simulation.network.Fault;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/// Fails a test whose [Fault] never struck. `junit-platform.properties` applies it to every test of this module.
public final class StrikingFaults implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        Fault.requireEachToStrike(() -> {
            test.proceed();
            return test;
        });
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }
}
