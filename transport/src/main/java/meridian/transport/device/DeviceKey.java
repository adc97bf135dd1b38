package meridian.transport.device;

import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A key in a device, which is first called when a signature is needed.
///
/// Only the key's own thread calls the library, so a device that hangs holds nobody else for long. After a failure
/// every caller is refused at once, and that thread tries the device again until it signs. No signature is used
/// unchecked, since members take a bad one for a lie.
public final class DeviceKey implements Signer {
    private static final System.Logger LOG = System.getLogger(DeviceKey.class.getName());
    private static final long PATIENCE_MILLIS = 1000;

    /// The first signature also loads the library, connects and logs in.
    static final long FIRST_PATIENCE_MILLIS = 20_000;

    private static final long RETRY_NANOS = 250_000_000;
    private static final long IDLE_CHECK_NANOS = 5_000_000_000L;

    /// Every statement begins with its purpose, and none has this one.
    private static final byte[] PROBE = new Writer().text("device-probe/1").toBytes();

    private record Name(PublicKey key, DeviceUri uri) {}

    private record Connection(long life, Session session, long privateKey) {}

    /// A key file is read again at each reload, which must not cost another session.
    private static final Map<Name, DeviceKey> KNOWN = new ConcurrentHashMap<>();

    private final PublicKey key;
    private final DeviceUri uri;
    private final Supplier<String> pin;
    private final Executor device = oneThread("key-device");
    private final Executor queue = oneThread("key-queue");
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private volatile @Nullable String problem;
    private volatile boolean hasSigned;
    private volatile long triedNanos = System.nanoTime() - IDLE_CHECK_NANOS;
    private @Nullable Cryptoki library;
    private @Nullable Connection connection;

    private DeviceKey(Name name, Supplier<String> pin) {
        this.pin = pin;
        key = name.key;
        uri = name.uri;
    }

    /// `pin` reads the URI's PIN file, at each login.
    public static DeviceKey named(PublicKey key, DeviceUri uri, Supplier<String> pin) {
        return KNOWN.computeIfAbsent(new Name(key, uri), name -> new DeviceKey(name, pin));
    }

    /// The key that the URI names. If it names none, the device makes one with `newLabel`.
    ///
    /// @throws KeyUnavailableException if the device cannot
    public static DeviceKey obtain(DeviceUri uri, Supplier<String> pin, String newLabel) {
        boolean isNew = uri.object().isEmpty();
        DeviceUri named = isNew ? uri.withObject(newLabel) : uri;
        try {
            Cryptoki library = Cryptoki.load(uri.module());
            return library.use(_ -> {
                Session session = Session.open(library, uri, pin, isNew);
                try {
                    if (isNew) session.generate(newLabel);
                    return named(session.publicKey(named.object()), named, pin);
                } finally {
                    session.close();
                }
            });
        } catch (DeviceException e) {
            throw new KeyUnavailableException(e.getMessage() + ", at " + uri);
        }
    }

    /// Has the key sign if it is in a device, so that a failure or a slow login comes before anything depends on it.
    ///
    /// @throws KeyUnavailableException if it cannot
    public static void tryOut(Signer signer) {
        if (signer instanceof DeviceKey key) key.awaitSignature(PROBE);
    }

    public DeviceUri uri() {
        return uri;
    }

    @Override
    public PublicKey key() {
        return key;
    }

    @Override
    public Executor queue() {
        return queue;
    }

    @Override
    public boolean isAvailable() {
        long untriedNanos = System.nanoTime() - triedNanos;
        if (untriedNanos >= (problem == null ? IDLE_CHECK_NANOS : RETRY_NANOS) && !isProbing.getAndSet(true)) {
            var _ = ask(PROBE);
            device.execute(() -> isProbing.set(false));
        }
        return problem == null;
    }

    @Override
    public Signature sign(byte[] message) {
        String known = problem;
        if (known != null && !isAvailable()) throw new KeyUnavailableException(known);
        return awaitSignature(message);
    }

    private Signature awaitSignature(byte[] message) {
        try {
            return ask(message).join();
        } catch (CompletionException e) {
            throw new KeyUnavailableException(describe(e.getCause()));
        }
    }

    private CompletableFuture<Signature> ask(byte[] message) {
        var answer = new CompletableFuture<Signature>();
        device.execute(() -> {
            try {
                if (!answer.isDone()) answer.complete(signInDevice(message));
            } catch (DeviceException | RuntimeException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer.orTimeout(hasSigned ? PATIENCE_MILLIS : FIRST_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .whenComplete((_, failure) -> note(failure));
    }

    private void note(@Nullable Throwable failure) {
        String before = problem;
        String now = failure == null ? null : describe(failure);
        triedNanos = System.nanoTime();
        problem = now;
        if (now == null) hasSigned = true;
        if (now == null && before != null) LOG.log(Level.INFO, "the key at " + uri + " signs again");
        if (now != null && !now.equals(before)) LOG.log(Level.WARNING, "a key cannot sign: " + now);
    }

    private String describe(@Nullable Throwable failure) {
        String what = switch (failure) {
            case TimeoutException _ -> "the device does not answer in time";
            case Exception refusal when refusal.getMessage() != null -> String.valueOf(refusal.getMessage());
            case null, default -> String.valueOf(failure);
        };
        return what + ", at " + uri;
    }

    private Signature signInDevice(byte[] message) throws DeviceException {
        Cryptoki loaded = library == null ? Cryptoki.load(uri.module()) : library;
        library = loaded;
        if (problem != null) loaded.stopIfNothingWorks();
        return loaded.use(life -> {
            Connection last = connection;
            try {
                if (last != null && last.life == life) return signOn(last, message);
            } catch (DeviceException _) {
                // A device forgets its sessions when it restarts or fails over, and is then sound at once.
            }
            return signOn(connect(loaded, life), message);
        });
    }

    private Connection connect(Cryptoki loaded, long life) throws DeviceException {
        Session session = Session.open(loaded, uri, pin, false);
        try {
            return new Connection(life, session, session.privateKey(uri.object()));
        } catch (DeviceException e) {
            session.close();
            throw e;
        }
    }

    /// Keeps the connection only if it works.
    private Signature signOn(Connection candidate, byte[] message) throws DeviceException {
        try {
            Signature signature = candidate.session.sign(candidate.privateKey, message);
            if (!Ed25519.SCHEME.verify(key, message, signature))
                throw new DeviceException("the device's signature is not one of the key " + key);
            connection = candidate;
            return signature;
        } catch (DeviceException e) {
            connection = null;
            candidate.session.close();
            throw e;
        }
    }

    private static Executor oneThread(String name) {
        var threads = Thread.ofPlatform().name(name).daemon().factory();
        return new ThreadPoolExecutor(0, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), threads);
    }

    @Override
    public String toString() {
        return "signer of " + key + " at " + uri;
    }
}
