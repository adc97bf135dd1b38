package meridian.cli.message;

import java.net.ConnectException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Vigil;
import meridian.gateway.json.Invalid;
import meridian.gateway.sdk.Messages;
import org.jspecify.annotations.Nullable;

/// The first of a bank's gateways that is well. A call waits for another bank, so silence alone does not end it.
public record OverHttp(ClusterHttp http, List<Entry> gateways) implements Messages.Routes {
    /// Above the most that the API takes as `timeout_ms`.
    private static final Duration LONGEST = Duration.ofMinutes(11);

    private static final Duration BRIEF = Duration.ofSeconds(3);

    /// One gateway, for calls that do not wait for another bank.
    static Messages.Routes briefly(ClusterHttp http, Entry gateway) {
        return (path, body) -> http.exchange(gateway, request(gateway, path, body, BRIEF));
    }

    private static HttpRequest.Builder request(Entry gateway, String path, byte @Nullable [] body, Duration timeout) {
        var request = ClusterHttp.request(gateway, path, timeout);
        return body == null
                ? request
                : request.setHeader("Content-Type", "application/xml").POST(BodyPublishers.ofByteArray(body));
    }

    @Override
    public byte[] call(String pathAndQuery, byte @Nullable [] body) throws InterruptedException {
        for (int i = 0; ; i++) {
            Entry gateway = gateways.get(i);
            List<Entry> others = gateways.subList(i + 1, gateways.size());
            var request = request(gateway, pathAndQuery, body, LONGEST);
            var vigil = new Vigil(http, "/health/" + gateway.bank());
            // One that is cut off calls everything pending, and too soon for a look at its health.
            if (vigil.isWorseThanAny(gateway, others)) continue;
            try {
                return vigil.whileAlive(gateway, others, () -> http.exchange(gateway, request));
            } catch (ClusterHttp.Pending pending) {
                return pending.body();
            } catch (ClusterHttp.Unanswered
                    | ClusterHttp.NotNow
                    | ClusterHttp.Denied
                    | ClusterHttp.Absent
                    | Vigil.Silent e) {
                if (e instanceof ClusterHttp.Absent absent && absent.error().equals("unknown_id") && !absent.isStale())
                    throw new Invalid(404, absent.error(), String.valueOf(e.getMessage()));
                if (others.isEmpty()) throw e;
                // Only a gateway that listens knows an offer. The other one's trouble must not hide this one's cause.
                if (e instanceof ClusterHttp.Denied || e instanceof ClusterHttp.Absent)
                    return orElse(others, pathAndQuery, body, e);
            }
        }
    }

    private byte[] orElse(List<Entry> others, String pathAndQuery, byte @Nullable [] body, RuntimeException refusal)
            throws InterruptedException {
        try {
            return new OverHttp(http, others).call(pathAndQuery, body);
        } catch (ClusterHttp.Unanswered e) {
            throw e.getCause() instanceof ConnectException ? refusal : e;
        }
    }
}
