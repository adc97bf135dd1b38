package meridian.transport.io;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/// The present addresses of peers' names. Any number of connections to one host share a look-up, and while the name
/// service fails or is slow they get the last addresses that it gave.
public final class HostNames {
    public static final HostNames SYSTEM = new HostNames(HostNames::ask);

    private static final Duration FRESH = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private record LookUp(CompletableFuture<List<InetAddress>> answer, List<InetAddress> before, long startNanos) {}

    private final Function<String, List<InetAddress>> service;
    private final Map<String, LookUp> latest = new ConcurrentHashMap<>();

    /// @param service may block, and gives no address for a name that it does not know
    public HostNames(Function<String, List<InetAddress>> service) {
        this.service = service;
    }

    /// Empty if the name has never been known. It never fails.
    public CompletableFuture<List<InetAddress>> addressesOf(String host) {
        LookUp lookUp = latest.compute(host, (_, last) -> {
            if (last == null) return start(host, List.of());
            boolean isOld = last.answer.isDone() && System.nanoTime() - last.startNanos > FRESH.toNanos();
            return isOld ? start(host, last.answer.join()) : last;
        });
        CompletableFuture<List<InetAddress>> answer = lookUp.answer.copy();
        return lookUp.before.isEmpty()
                ? answer
                : answer.completeOnTimeout(lookUp.before, PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    }

    private LookUp start(String host, List<InetAddress> before) {
        CompletableFuture<List<InetAddress>> answer = CompletableFuture.supplyAsync(
                        () -> service.apply(host),
                        task -> Thread.ofPlatform().name("look-up").daemon().start(task))
                .handle((found, _) -> found == null || found.isEmpty() ? before : found);
        return new LookUp(answer, before, System.nanoTime());
    }

    private static List<InetAddress> ask(String host) {
        List<InetAddress> fresh = UncachedNames.lookUp(host);
        try {
            return fresh.isEmpty() ? List.of(InetAddress.getAllByName(host)) : fresh;
        } catch (UnknownHostException _) {
            return List.of();
        }
    }
}
