package meridian.gateway.limit;

import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import meridian.client.core.Gateway;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.port.Loop;

/// The limited tokens of one bank at one gateway. A sum belongs to a token's name, so it outlasts a new secret and a
/// change of its limits. Any thread may call it.
public final class Spenders {
    /// What has been counted against a token's sum on a date in UTC.
    public record Use(LocalDate date, long amount) {}

    private final Gateway gateway;
    private final SaltKeys keys;
    private final Supplier<Loop> loop;
    private final RandomGenerator random;
    private final Map<String, LimitedSpender> byName = new ConcurrentHashMap<>();

    /// Makes one that asks for the loop only once a limited token is used, and draws `random` only there.
    public Spenders(Gateway gateway, SaltKeys keys, Supplier<Loop> loop, RandomGenerator random) {
        this.gateway = gateway;
        this.keys = keys;
        this.loop = loop;
        this.random = random;
    }

    /// It is the same object while the limits are the same, so that a turn's payments can be admitted together.
    public Spender of(String token, TokenLimits limits) {
        return limited(token, limits);
    }

    private LimitedSpender limited(String token, TokenLimits limits) {
        LimitedSpender known = byName.get(token);
        if (known != null && known.limits().equals(limits)) return known;
        return byName.compute(
                token,
                (_, last) -> new LimitedSpender(
                        limits,
                        last == null ? new TokenSum(token, gateway, keys, loop.get(), random) : last.sum(),
                        gateway,
                        loop.get()));
    }

    /// A restart ceremony can void the count of a debit that is still to be signed. If the ledger lacks its mark, it is
    /// [admitted][Spender#admit] again, against today's sum. It fails as a [Gateway]'s read does.
    ///
    /// @return why it may not be signed now, or empty
    public CompletableFuture<Optional<Obstacle>> keepCounted(Debit debit, DayCount count, Duration timeout) {
        UUID mark = CountMarks.markOf(keys.keyOfSum(count.token(), count.day()), CountMarks.Counted.of(debit));
        var limits = new TokenLimits(Set.of(), TokenLimits.NO_MOST, count.maxPerDay());
        return gateway.certifiedAmong(List.of(mark), 0, timeout)
                .thenCompose(found -> found.isEmpty()
                        ? of(count.token(), limits).admit(List.of(debit), true, timeout)
                        : CompletableFuture.completedFuture(Map.of()))
                .thenApply(refusals -> Optional.ofNullable(refusals.get(0)));
    }

    /// It includes what the bank's other gateways have drawn ahead, and fails as a [Gateway]'s read does.
    public CompletableFuture<Use> useOf(String token, TokenLimits limits, Duration timeout) {
        return limited(token, limits)
                .sum()
                .confirm(timeout)
                .thenCompose(today ->
                        today.sum().used().thenApply(used -> new Use(LocalDate.ofEpochDay(today.sum().day), used)));
    }

    /// For a planned stop: it completes once all that was drawn ahead is back.
    public CompletableFuture<?> leave() {
        return CompletableFuture.allOf(
                byName.values().stream().map(each -> each.sum().leave()).toArray(CompletableFuture<?>[]::new));
    }
}
