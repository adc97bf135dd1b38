package meridian.testkit.load.message;

import static java.util.stream.Collectors.toMap;

import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.csv.Spellings;
import meridian.cli.layout.BankShares;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.drive.Load;
import meridian.testkit.load.report.Period;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.RateSchedule;
import meridian.testkit.load.traffic.Shape;
import meridian.testkit.load.traffic.SyntheticTraffic;
import meridian.testkit.load.traffic.Traffic;
import org.jspecify.annotations.Nullable;

/// A run's banks and script, with no cluster.
record Stage(Spellings spellings, long[] accounts, Script script, Period period) {
    static final long SECOND = 1_000_000_000;

    private static final int ACCOUNTS_EACH = 1000;

    /// @param singles a second, as are `lines`
    record Rates(int singles, int lines, double declineShare) {}

    static Stage of(int banks, Rates rates, Habits habits, int warmupSeconds, int seconds) {
        List<String> names =
                IntStream.rangeClosed(1, banks).mapToObj("B%02d"::formatted).toList();
        long[] keys = IntStream.range(0, banks * ACCOUNTS_EACH)
                .mapToLong(i -> AccountId.key(i / ACCOUNTS_EACH, 1 + i % ACCOUNTS_EACH))
                .toArray();
        var accounts = new AccountDirectory(keys, banks);
        var shape = new Shape(BankShares.RANK, 0.99, rates.declineShare, 0, 0, 0, 0);
        List<Traffic> kinds = IntStream.of(0, 1)
                .<Traffic>mapToObj(kind -> {
                    var steady = List.of(new RateSchedule.Step(kind == 0 ? rates.singles : rates.lines, seconds));
                    return new SyntheticTraffic(
                            accounts, RateSchedule.of(warmupSeconds, steady, seconds), shape, kind, (long) kind << 56);
                })
                .toList();
        return new Stage(
                new Spellings("EUR", 2, names),
                keys,
                new Script(kinds.getFirst(), kinds.getLast(), habits, 1, 2),
                new Period(warmupSeconds * SECOND, seconds * SECOND, SECOND));
    }

    /// Every bank has a gateway at each of these ports.
    MessageLoad drive(List<Integer> ports, @Nullable SslContext tls, Duration drain)
            throws InterruptedException, ExecutionException {
        var load = load(ports, tls, drain);
        load.drive(new Load.Stages(() -> {}, () -> {}, height -> height));
        return load;
    }

    MessageLoad load(List<Integer> ports, @Nullable SslContext tls, Duration drain) {
        var gateways = IntStream.range(0, script.banks())
                .boxed()
                .collect(toMap(
                        bank -> bank,
                        bank -> ports.stream()
                                .map(port -> entry(bank, port, tls != null))
                                .toList()));
        var schedule = new MessageLoad.Schedule(System.nanoTime() + SECOND / 4, 0, period, drain.toNanos());
        return new MessageLoad(script, spellings, schedule, gateways, tls);
    }

    private Entry entry(int bank, int port, boolean hasTls) {
        String url = (hasTls ? "https" : "http") + "://127.0.0.1:" + port;
        return new Entry(
                "gateway-" + port, spellings.banks().get(bank), "127.0.0.1", "", "", url, Integer.toString(bank));
    }
}
