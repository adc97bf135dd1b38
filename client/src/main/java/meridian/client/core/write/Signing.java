package meridian.client.core.write;

import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.port.Loop;

/// Work that signs, done off the gateway's loop.
final class Signing {
    private Signing() {}

    /// `then` runs on the loop, and gets nothing if the key's device failed. Any other failure is thrown there.
    static <T> void beside(Loop loop, Executor where, Supplier<T> work, Consumer<Optional<T>> then) {
        where.execute(() -> {
            try {
                T signed = work.get();
                loop.post(() -> then.accept(Optional.of(signed)));
            } catch (KeyUnavailableException _) {
                loop.post(() -> then.accept(Optional.empty()));
            } catch (RuntimeException | Error failure) {
                loop.post(() -> {
                    throw failure;
                });
            }
        });
    }
}
