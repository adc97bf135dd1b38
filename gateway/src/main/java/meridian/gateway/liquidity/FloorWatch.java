package meridian.gateway.liquidity;

import io.micrometer.core.instrument.Tags;
import java.lang.System.Logger.Level;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import meridian.client.GatewayStatus;
import meridian.client.core.Gateway;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.BalanceProof;
import meridian.server.metrics.Metrics;
import meridian.server.process.Chore;
import org.jspecify.annotations.Nullable;

/// Reads the proven balances of the accounts that have floors, in turn. Without a floor it does nothing.
public final class FloorWatch implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(FloorWatch.class.getName());
    private static final Duration ROUND = Duration.ofSeconds(1);
    private static final int MOST_READS_PER_ROUND = 50;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final class Watched {
        final AccountFloor floor;
        final long least;
        volatile double available = Double.NaN;
        volatile long readNanos = System.nanoTime();
        volatile boolean isBelow;
        volatile boolean isReading;

        Watched(AccountFloor floor) {
            this.floor = floor;
            least = floor.minorUnits(decimals);
        }

        void show() {
            Tags tags = Tags.of("bank", floor.bank(), "account", floor.account());
            metrics.gaugeIfAbsent("account.floor", "That the bank has set", tags, () -> inCurrency(least));
            metrics.gaugeIfAbsent("account.available", "What it could pay when last read", tags, () -> available);
            metrics.gaugeIfAbsent(
                    "account.age.seconds", "Since it was read", tags, () -> (System.nanoTime() - readNanos) / 1e9);
        }

        void read(Gateway gateway) {
            GatewayStatus status = gateway.status();
            if (isReading || !status.quorum()) return;
            isReading = true;
            var _ = gateway.withOwnFloor()
                    .balance(new AccountId(gateway.bank(), floor.number()), status.height(), TIMEOUT)
                    .thenAccept(this::note)
                    .whenComplete((_, _) -> isReading = false);
        }

        private void note(BalanceProof proof) {
            long amount = proof.state()
                    .filter(state -> state.status() == AccountState.Status.OPEN)
                    .map(AccountState::available)
                    .orElse(0L);
            available = inCurrency(amount);
            readNanos = System.nanoTime();
            if (isBelow == (amount < least)) return;
            isBelow = amount < least;
            LOG.log(
                    isBelow ? Level.WARNING : Level.INFO,
                    "%s is %s its floor of %s: it can pay %s at height %d (%s)"
                            .formatted(
                                    floor.account(),
                                    isBelow ? "below" : "no longer below",
                                    floor.amount(),
                                    Amount.format(amount, decimals),
                                    proof.height(),
                                    proof.state()
                                            .map(state -> state.status().label())
                                            .orElse("no such account")));
        }
    }

    private final Metrics metrics;
    private final int decimals;
    private final Function<String, @Nullable Gateway> gateways;
    private List<Watched> watched = List.of();
    private int turn;
    private @Nullable Chore reading;

    /// `gateways` gives a bank's, or null while it is not open.
    public FloorWatch(Metrics metrics, int decimals, Function<String, @Nullable Gateway> gateways) {
        this.metrics = metrics;
        this.decimals = decimals;
        this.gateways = gateways;
    }

    /// Replaces the floors. If an amount cannot be read, it changes nothing and throws a `StartupException`.
    public synchronized void watch(List<AccountFloor> floors) {
        Map<AccountFloor, Watched> before = new LinkedHashMap<>();
        watched.forEach(each -> before.put(each.floor, each));
        watched = floors.stream()
                .map(floor -> Objects.requireNonNullElseGet(before.remove(floor), () -> new Watched(floor)))
                .toList();
        before.keySet().forEach(gone -> metrics.forget("account", gone.account()));
        showAll();
        if (reading == null && !watched.isEmpty()) reading = new Chore("floors", this::readNext);
    }

    /// Also for when a bank's series have been forgotten, since its gateway was opened again.
    public synchronized void showAll() {
        watched.forEach(Watched::show);
    }

    private double inCurrency(long minorUnits) {
        return BigDecimal.valueOf(minorUnits, decimals).doubleValue();
    }

    private synchronized Duration readNext() {
        if (watched.isEmpty()) return ROUND;
        turn = (turn + 1) % watched.size();
        Watched next = watched.get(turn);
        Gateway gateway = gateways.apply(next.floor.bank());
        if (gateway != null) next.read(gateway);
        return ROUND.dividedBy(Math.min(watched.size(), MOST_READS_PER_ROUND));
    }

    @Override
    public synchronized void close() {
        if (reading != null) reading.close();
    }
}
