package meridian.server.http;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/// Calls a route from within its own process, with no socket. No share or limit of a server applies.
public final class LocalCall {
    private static final Executor THREADS =
            new PartyThreads("local-call", Runtime.getRuntime().availableProcessors(), Integer.MAX_VALUE);

    private LocalCall() {}

    /// The handler begins on this thread. A refusal fails the result with an [HttpError].
    ///
    /// @param body null for a GET
    public static CompletableFuture<Response> make(
            Routes routes, String token, String pathAndQuery, byte @Nullable [] body) {
        var head = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, body == null ? HttpMethod.GET : HttpMethod.POST, pathAndQuery);
        head.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        var request = new Request(head, THREADS);
        if (body != null) request.setBody(body);
        return Routes.Handler.start(same -> routes.admit(same).handle(same), request)
                .toCompletableFuture();
    }
}
