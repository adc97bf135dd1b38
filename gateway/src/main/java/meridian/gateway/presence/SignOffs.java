package meridian.gateway.presence;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import meridian.client.GatewayState;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.ReservedRow;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;

/// Keeps a bank's [Presence] on its own chain, so that all its gateways share it and no disk has to. Each signing off
/// or on takes the next place of a row, so the bank is off while the last is odd. Any thread may call it.
public final class SignOffs {
    private static final ReservedRow ROW = ReservedRow.named("sign-offs", 0);
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int UNREAD = -1;

    private final Gateway gateway;
    private final LongSupplier nanoTime;
    private volatile int end = UNREAD;

    public SignOffs(Gateway gateway, LongSupplier nanoTime) {
        this.gateway = gateway;
        this.nanoTime = nanoTime;
    }

    public Presence presence() {
        int last = end;
        if (last == UNREAD) return Presence.UNKNOWN;
        return isOff(last) ? Presence.SIGNED_OFF : Presence.SIGNED_ON;
    }

    public static boolean isOff(int place) {
        return place % 2 == 1;
    }

    /// Keeps [#presence] up with the gateway's own index, which takes no traffic, until the gateway stops.
    public void follow(Loop loop) {
        if (gateway.status().state() == GatewayState.STOPPED) return;
        var _ = look().whenComplete((_, _) -> loop.after(PAUSE, () -> follow(loop)));
    }

    /// For a gateway that does not listen for offers. It runs `listen` once the bank has signed off, since nobody
    /// will poll then, and the offers must still be rejected.
    ///
    /// @param later runs a task after a few seconds
    /// @param listen must not block
    public void awaitSignOff(Executor later, Runnable listen) {
        if (end != UNREAD || gateway.status().state() == GatewayState.STOPPED) return;
        var _ = gateway.knownAmong(List.of(ROW.idAt(1)), PATIENCE)
                .thenCompose(first ->
                        first.isEmpty() ? completedFuture(0) : ROW.end(1, ids -> gateway.knownAmong(ids, PATIENCE)))
                .whenComplete((last, _) -> {
                    if (last != null && isOff(last)) listen.run();
                    else later.execute(() -> awaitSignOff(later, listen));
                });
    }

    /// A place can also be taken back, by a takeover or a restart ceremony.
    private CompletableFuture<?> look() {
        int last = end;
        if (last == UNREAD) return search(last);
        return gateway.knownAmong(List.of(ROW.idAt(last), ROW.idAt(last + 1)), PATIENCE)
                .thenCompose(
                        found -> (last == 0 || found.get(0)) && !found.get(1) ? completedFuture(null) : search(last));
    }

    /// An index that is behind its chain would show an earlier state, so the ledger is asked how long that is.
    private CompletableFuture<Void> search(int last) {
        Gateway reader = gateway.withOwnFloor().withNoCaller();
        long height = Math.max(LedgerCalls.ANY_HEIGHT, gateway.status().height());
        return ROW.end(0, ids -> reader.certifiedAmong(ids, height, PATIENCE)).thenAccept(found -> {
            synchronized (this) {
                if (end == last) end = found;
            }
        });
    }

    /// How often the bank has signed off or on, as of the newest height.
    public CompletableFuture<Integer> changes(Duration timeout) {
        long endNanos = nanoTime.getAsLong() + timeout.toNanos();
        return ROW.end(0, ids -> gateway.certifiedAmong(ids, LedgerCalls.NEWEST, leftUntil(endNanos)));
    }

    /// Completes once the ledger has it so. If it fails with an [UnavailableException], it may still come about.
    ///
    /// @param seen the [#changes] that the caller has read. A call that was held up then undoes no later one
    public CompletableFuture<?> sign(boolean isOff, OptionalInt seen, Duration timeout) {
        long endNanos = nanoTime.getAsLong() + timeout.toNanos();
        return changes(timeout).thenCompose(last -> {
            if (isOff(last) == isOff) return take(last, endNanos);
            if (last == seen.orElse(last)) return take(last + 1, endNanos);
            return failedFuture(
                    new Invalid(409, "signed_since", "the bank has signed off or on meanwhile; this call did nothing"));
        });
    }

    /// A place that is used may still be open, so it is written again.
    private CompletableFuture<Void> take(int place, long endNanos) {
        if (place == 0) return completedFuture(null);
        return gateway.submit(new Operation.Cancel(ROW.idAt(place)), leftUntil(endNanos))
                .thenCompose(answer -> {
                    if (!answer.status().isCertified())
                        return failedFuture(new UnavailableException(
                                "it is not certified, and may yet be: " + answer.describe() + "; call again"));
                    synchronized (this) {
                        end = Math.max(end, place);
                    }
                    return completedFuture(null);
                });
    }

    private Duration leftUntil(long endNanos) {
        return Duration.ofNanos(Math.max(0, endNanos - nanoTime.getAsLong()));
    }
}
