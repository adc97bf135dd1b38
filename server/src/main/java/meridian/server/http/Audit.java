package meridian.server.http;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.flow.TokenBucket;
import meridian.server.http.Routes.Handler;
import meridian.server.process.JsonLog;

/// The log of privileged calls: who asked for what, and what came of it. A call is logged before it is acted on too,
/// so that a crash cannot hide it. Its records have the source `meridian.audit`.
public final class Audit {
    private static final System.Logger LOG = System.getLogger("meridian.audit");
    private static final Duration BURST = Duration.ofSeconds(100);
    private static final Map<String, TokenBucket> DENIALS = new ConcurrentHashMap<>();

    private Audit() {}

    /// Logs a call that is about to be acted on, or refuses it if the log could not keep the record.
    public static void ask(String who, String what) {
        if (!JsonLog.hasRoomForAudit())
            throw new HttpError(503, "unavailable", "the audit log is not being read, so this request did nothing");
        log(who, what, "asked");
    }

    /// `who` is the name of a token, never its secret.
    public static void log(String who, String what, String outcome) {
        LOG.log(Level.INFO, who + ": " + what + ": " + outcome);
    }

    /// Logs a burst of each token's denials and then one a second, so that no token can fill the disk.
    public static void logDenial(String who, String what, String reason) {
        long now = System.nanoTime();
        TokenBucket denials = DENIALS.computeIfAbsent(who, _ -> new TokenBucket(1, BURST, now));
        if (!denials.tryTake(1, now)) return;
        LOG.log(Level.WARNING, who + ": " + what + ": denied (" + reason + ")");
    }

    /// Logs each call of the handler, with its HTTP status.
    public static Handler logging(String who, Handler handler) {
        Handler logged = request -> {
            String what = request.method() + " " + request.path();
            ask(who, what);
            return Handler.start(handler, request).whenComplete((response, failure) -> {
                int status = failure == null ? response.status() : HttpError.statusOf(failure);
                log(who, what, "answered " + status);
            });
        };
        return handler instanceof Routes.Costly ? Handler.costly(logged) : logged;
    }
}
