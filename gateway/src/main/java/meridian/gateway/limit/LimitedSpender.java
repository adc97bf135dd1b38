package meridian.gateway.limit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Lineage;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.limit.CountMarks.Counted;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Admits what keeps within a token's limits and this gateway's hand at once. Nothing is refused before a quorum has
/// been asked, since it may be a resend of what has been paid or counted.
record LimitedSpender(TokenLimits limits, TokenSum sum, Gateway gateway, Loop loop) implements Spender {
    /// An admission keeps nothing if it is given up, so one that never got this long would never end.
    private static final Duration LEAST_TIME = Duration.ofSeconds(2);

    private boolean hasSum() {
        return limits.maxPerDay() != TokenLimits.NO_MOST;
    }

    @Override
    public CompletableFuture<Map<Integer, Obstacle>> admit(List<Debit> debits, boolean mayBeResent, Duration timeout) {
        if (debits.isEmpty() || ((!mayBeResent || !hasSum()) && passesAtOnce(debits, Set.of())))
            return completedFuture(Map.of());
        boolean isTooShort = timeout.compareTo(LEAST_TIME) < 0;
        return new Admission(debits, isTooShort ? LEAST_TIME : timeout).begin();
    }

    private boolean passesAtOnce(List<Debit> debits, Set<Counted> free) {
        boolean isAllFree = true;
        for (Debit debit : debits) {
            if (!free.isEmpty() && free.contains(Counted.of(debit))) continue;
            if (!limits.allows(debit.from().number()) || debit.amount() > limits.maxAmount()) return false;
            isAllFree &= debit.amount() == 0;
        }
        if (isAllFree || !hasSum()) return true;
        DaySum today = sum.latest();
        return today != null && today.takeAtOnce(debits, free, limits.maxPerDay());
    }

    @Override
    public @Nullable DayCount lastCount() {
        DaySum today = sum.latest();
        return hasSum() ? new DayCount(sum.token, limits.maxPerDay(), today == null ? 0 : today.day) : null;
    }

    @Override
    public void giveBack(Debit unpaid, Lineage lineage) {
        if (!hasSum()) return;
        var _ = sum.today().thenAccept(today -> {
            if (today.lineage().equals(lineage)) today.marks.release(Counted.of(unpaid));
        });
    }

    @Override
    public void giveBack(UUID unpaid, Lineage lineage) {
        DaySum today = sum.latest();
        if (today != null && today.lineage().equals(lineage)) today.marks.release(unpaid);
    }

    /// One call's way through the ledger's reads.
    private final class Admission {
        private final List<Debit> debits;
        private final List<UUID> ids;
        private final LedgerCalls calls;
        private final CompletableFuture<Map<Integer, Obstacle>> answer = new CompletableFuture<>();

        /// The ids that have a certified outcome, and so can pay nothing more.
        private volatile Set<UUID> settled = Set.of();

        Admission(List<Debit> debits, Duration timeout) {
            this.debits = debits;
            ids = debits.stream().map(Debit::id).toList();
            calls = new LedgerCalls(gateway, loop::nanoTime, loop::post, timeout);
        }

        CompletableFuture<Map<Integer, Obstacle>> begin() {
            var _ = calls.settledAmong(ids)
                    .thenCompose(found -> {
                        settled = found;
                        return passesAtOnce(debits, settledDebits()) ? completedFuture(Map.of()) : ask();
                    })
                    .whenComplete((refusals, _) -> answer.complete(refusals == null ? undecided() : refusals));
            return answer;
        }

        private Set<Counted> settledDebits() {
            var free = new HashSet<Counted>();
            for (Debit debit : debits) {
                if (settled.contains(debit.id())) free.add(Counted.of(debit));
            }
            return free;
        }

        private CompletableFuture<Map<Integer, Obstacle>> ask() {
            if (!hasSum()) return catchUp(ids, LedgerCalls.NEWEST).thenApply(_ -> breaches());
            return sum.confirm(calls.timeLeft()).thenCompose(today -> {
                var sought = new ArrayList<>(ids);
                debits.forEach(debit -> sought.add(today.sum().marks.markOf(Counted.of(debit))));
                return catchUp(sought, today.height()).thenCompose(used -> {
                    Set<Counted> free = settledDebits();
                    for (int at = 0; at < debits.size(); at++) {
                        Counted debit = Counted.of(debits.get(at));
                        if (used.contains(sought.get(debits.size() + at)) && free.add(debit))
                            today.sum().marks.remember(debit);
                    }
                    return count(today.sum(), free);
                });
            });
        }

        /// Gives those that are used at that height, and brings [#settled] up to it.
        private CompletableFuture<Set<UUID>> catchUp(List<UUID> sought, long height) {
            return calls.certifiedAmong(sought, height).thenCompose(used -> {
                if (ids.stream().noneMatch(id -> used.contains(id) && !settled.contains(id)))
                    return completedFuture(used);
                return calls.settledAmong(ids).thenApply(found -> {
                    settled = found;
                    return used;
                });
            });
        }

        private CompletableFuture<Map<Integer, Obstacle>> count(DaySum today, Set<Counted> free) {
            Map<Integer, Obstacle> refusals = breaches();
            var positions = new ArrayList<Integer>();
            for (int at = 0; at < debits.size(); at++) {
                if (!refusals.containsKey(at)) positions.add(at);
            }
            CompletableFuture<BitSet> taking =
                    today.take(positions.stream().map(debits::get).toList(), free, limits.maxPerDay());
            giveUpAfter(loop, calls.timeLeft(), taking);
            return taking.thenApply(refused -> {
                refused.stream().forEach(at -> refusals.put(positions.get(at), Obstacle.ABOVE_DAILY_SUM));
                return refusals;
            });
        }

        /// Of the limits that need no count.
        private Map<Integer, Obstacle> breaches() {
            var refusals = new HashMap<Integer, Obstacle>();
            for (int at = 0; at < debits.size(); at++) {
                Debit debit = debits.get(at);
                if (settled.contains(debit.id())) continue;
                if (!limits.allows(debit.from().number())) refuse(at, Obstacle.ACCOUNT_NOT_ALLOWED, refusals);
                else if (debit.amount() > limits.maxAmount()) refuse(at, Obstacle.ABOVE_MAX_AMOUNT, refusals);
            }
            return refusals;
        }

        private Map<Integer, Obstacle> undecided() {
            Map<Integer, Obstacle> refusals = hasSum() ? new HashMap<>() : breaches();
            refusals.replaceAll((_, _) -> Obstacle.UNDER_WAY);
            for (int at = 0; hasSum() && at < debits.size(); at++) {
                if (!settled.contains(debits.get(at).id())) refuse(at, Obstacle.UNDER_WAY, refusals);
            }
            return refusals;
        }

        /// With all that are linked to it.
        private void refuse(int at, Obstacle why, Map<Integer, Obstacle> refusals) {
            if (refusals.put(at, why) != null) return;
            for (int before = at - 1; before >= 0 && debits.get(before).isLinked(); before--)
                refusals.putIfAbsent(before, why);
            for (int next = at + 1; next < debits.size() && debits.get(next - 1).isLinked(); next++)
                refusals.putIfAbsent(next, why);
        }
    }

    /// The timer cannot be cancelled, so it holds on to nothing but the future.
    private static void giveUpAfter(Loop loop, Duration time, CompletableFuture<?> wait) {
        loop.after(time, () -> {
            if (!wait.isDone()) wait.completeExceptionally(new UnavailableException("no draw was certified in time"));
        });
    }
}
