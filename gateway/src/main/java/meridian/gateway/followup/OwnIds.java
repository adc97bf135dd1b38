package meridian.gateway.followup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Claims;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Stored;
import meridian.protocol.port.Loop;

/// What one return or request for a status asks about the bank's own ids. Each call fails as a [Gateway]'s read does.
///
/// @param executor runs the work that is too much for the gateway's loop
public record OwnIds(Gateway gateway, SaltKeys keys, Loop clock, Executor executor) {
    /// What a return needs before it is settled: see [Claims].
    ///
    /// @param pause completes a moment later
    CompletableFuture<Optional<Obstacle>> claim(
            Return.Credit original, Return sent, long amount, Supplier<CompletableFuture<?>> pause, Duration timeout) {
        return new Claims(calls(timeout), original, sent, amount, pause).make();
    }

    /// What the first of these ids holds that is used, at the newest height.
    CompletableFuture<Optional<Stored>> firstStored(List<UUID> ids, Duration timeout) {
        LedgerCalls ledger = calls(timeout);
        CompletableFuture<Optional<Stored>> first = completedFuture(Optional.empty());
        for (UUID id : ids)
            first = first.thenCompose(
                    found -> found.isPresent() ? completedFuture(found) : ledger.storedBy(id, LedgerCalls.NEWEST));
        return first;
    }

    /// Completes once the first id is used, by a pointer to the second unless another came first.
    CompletableFuture<?> point(UUID from, UUID to, Duration timeout) {
        return calls(timeout).certified(List.of(Stored.pointer(from, to)));
    }

    private LedgerCalls calls(Duration timeout) {
        return new LedgerCalls(gateway, clock::nanoTime, executor, timeout);
    }
}
