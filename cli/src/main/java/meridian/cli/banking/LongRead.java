package meridian.cli.banking;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Vigil;

/// A read that may take hours, from whichever of a bank's gateways serves it. One that is unwell is left for one
/// that is well.
record LongRead(ClusterHttp http, List<Entry> gateways, String path) {
    /// A gateway gives up by itself when the nodes stop serving it.
    private static final Duration LONGEST = Duration.ofHours(12);

    /// A process that hosts many banks makes only a few long reports at a time.
    private static final Duration LONGEST_OVERLOAD = Duration.ofMinutes(10);

    interface Consumer<T> {
        T take(InputStream body, HttpHeaders headers) throws IOException;
    }

    /// The body is passed on once at most, so a failure within it is final.
    <T> T into(Consumer<T> consumer) throws InterruptedException {
        for (long startNanos = System.nanoTime(); ; Thread.sleep(Duration.ofSeconds(1))) {
            try {
                return fromAny(consumer);
            } catch (ClusterHttp.Overloaded e) {
                if (System.nanoTime() - startNanos > LONGEST_OVERLOAD.toNanos()) throw e;
            }
        }
    }

    private <T> T fromAny(Consumer<T> consumer) throws InterruptedException {
        ClusterHttp.Overloaded busy = null;
        for (int i = 0; ; i++) {
            Entry gateway = gateways.get(i);
            boolean isLast = i == gateways.size() - 1;
            var vigil = new Vigil(http, "/health/" + gateway.bank());
            HttpResponse<InputStream> response;
            try {
                response = vigil.whileAlive(
                        gateway,
                        gateways.subList(i + 1, gateways.size()),
                        () -> http.open(gateway, ClusterHttp.request(gateway, path, LONGEST)));
            } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow | ClusterHttp.Denied | Vigil.Silent e) {
                if (e instanceof ClusterHttp.Overloaded overloaded) busy = overloaded;
                if (isLast) throw busy != null ? busy : e;
                continue;
            }
            return vigil.whileAlive(gateway, List.of(), () -> {
                try (InputStream body = response.body()) {
                    return consumer.take(body, response.headers());
                }
            });
        }
    }
}
