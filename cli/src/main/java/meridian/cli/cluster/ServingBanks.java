package meridian.cli.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.cli.cluster.ClusterFile.Entry;

/// Counts the banks that can pay while their gateway processes start. A process opens its banks in order, so each is
/// asked only once the one before it has said yes.
final class ServingBanks {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final ClusterHttp http;
    private final List<Roll> rolls;

    ServingBanks(Cluster cluster, List<Entry> processes, ClusterHttp http) {
        this.http = http;
        rolls = processes.stream()
                .map(process -> new Roll(process, cluster.gateways()))
                .toList();
    }

    int all() {
        return rolls.stream().mapToInt(roll -> roll.banks.size()).sum();
    }

    /// How many are known to pay. It asks about more, and does not wait.
    int count() {
        rolls.forEach(Roll::resume);
        return rolls.stream().mapToInt(roll -> roll.serving.get()).sum();
    }

    private final class Roll {
        final List<Entry> banks;
        final AtomicInteger serving = new AtomicInteger();
        CompletableFuture<?> asking = CompletableFuture.completedFuture(false);

        Roll(Entry process, List<Entry> all) {
            banks = all.stream()
                    .filter(bank -> bank.name().equals(process.name()))
                    .toList();
        }

        void resume() {
            if (asking.isDone()) asking = askFrom(serving.get());
        }

        private CompletableFuture<Boolean> askFrom(int next) {
            if (next == banks.size()) return CompletableFuture.completedFuture(true);
            Entry bank = banks.get(next);
            return http.probe(bank, "/health/" + bank.bank(), PROBE_TIMEOUT)
                    .thenComposeAsync(health ->
                            health.filter(answer -> answer.statusCode() == 200).isPresent()
                                    ? askFrom(serving.incrementAndGet())
                                    : CompletableFuture.completedFuture(false));
        }
    }
}
