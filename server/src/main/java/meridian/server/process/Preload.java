package meridian.server.process;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import meridian.protocol.crypto.Ed25519;

/// Loads the native libraries beside the main thread, which meanwhile reads the settings. Each takes a cold JVM some
/// tenths of a second, and a restart counts against the ten seconds in which service must resume.
public final class Preload {
    private Preload() {}

    /// Returns when `work` and the loading are both done. `work` must not use Netty, whose classes initialize each
    /// other and could deadlock two threads.
    public static <T> T during(Supplier<T> work) {
        Executor ownThread =
                task -> Thread.ofPlatform().name("preload").daemon().start(task);
        var loaded = CompletableFuture.allOf(
                CompletableFuture.runAsync(Preload::signatures, ownThread),
                CompletableFuture.runAsync(Preload::sockets, ownThread));
        T result = work.get();
        loaded.join();
        return result;
    }

    private static void signatures() {
        var _ = Ed25519.SCHEME.signer(new byte[Ed25519.SEED_BYTES]);
        NativeCiphers.install();
    }

    private static void sockets() {
        var _ = Epoll.isAvailable();
        var _ = OpenSsl.isAvailable();
        ByteBufAllocator.DEFAULT.buffer().release();
    }
}
