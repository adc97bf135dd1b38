package meridian.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Maps a method and a path pattern, such as `/v1/transfers/{id}`, to a handler. The first match wins.
/// Fill it before the server starts.
public final class Routes {
    /// Runs on an I/O thread, so it must not block. It refuses with an [HttpError].
    @FunctionalInterface
    public interface Handler {
        CompletionStage<Response> handle(Request request);

        /// Calls the handler. What it throws fails the result.
        static CompletionStage<Response> start(Handler handler, Request request) {
            try {
                return handler.handle(request);
            } catch (RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        /// A handler that has its answer at once.
        static Handler immediate(Function<Request, Response> answer) {
            return request -> CompletableFuture.completedFuture(answer.apply(request));
        }

        /// A handler that may block or take long, and so gets a thread of its own. It counts as [#costly].
        static Handler blocking(Function<Request, Response> answer) {
            return costly(
                    request -> CompletableFuture.supplyAsync(() -> answer.apply(request), request.blockingThreads()));
        }

        /// A handler whose work or answer can be far larger than its request. Each party has only a few such calls of
        /// a route under way or unread, and the others wait for their turn. It runs on one of its party's
        /// few threads, and must not block either.
        static Handler costly(Handler handler) {
            return new Costly(handler);
        }
    }

    record Costly(Handler handler) implements Handler {
        @Override
        public CompletionStage<Response> handle(Request request) {
            return handler.handle(request);
        }
    }

    /// Judges a request by its headers, before any of its body is held, and names the handler that may serve it.
    @FunctionalInterface
    public interface Guard {
        Handler admit(Request request);
    }

    private record Route(String method, String pattern, String[] segments, Guard guard) {}

    private final List<Route> routes = new ArrayList<>();

    private volatile Map<Token, String> parties;

    /// `parties` names whom each token's requests are charged to. It admits nobody: that is for each route's guard.
    public Routes(Map<Token, String> parties) {
        this.parties = Map.copyOf(parties);
    }

    /// Replaces the tokens, from any thread. Their parties must be among the first ones.
    public void charge(Map<Token, String> others) {
        parties = Map.copyOf(others);
    }

    /// Adds a GET route that anyone may call, and that has no parameters.
    public void get(String pattern, Handler handler) {
        add("GET", pattern, request -> {
            request.allowOnly(Set.of());
            return handler;
        });
    }

    public void add(String method, String pattern, Guard guard) {
        routes.add(new Route(method, pattern, pattern.split("/", -1), guard));
    }

    /// Every route, as `METHOD pattern`.
    public List<String> describe() {
        return routes.stream().map(route -> route.method + " " + route.pattern).toList();
    }

    Set<String> parties() {
        return Set.copyOf(parties.values());
    }

    @Nullable
    String partyOf(Request request) {
        Token token = request.token();
        return token == null ? null : parties.get(token);
    }

    Handler admit(Request request) {
        String method = request.method().equals("HEAD") ? "GET" : request.method();
        String[] segments = request.path().split("/", -1);
        var allowed = new ArrayList<String>(0);
        for (Route route : routes) {
            if (!matches(route.segments, segments)) continue;
            if (!route.method.equals(method)) {
                allowed.add(route.method.equals("GET") ? "GET, HEAD" : route.method);
                continue;
            }
            request.setRoute(route.pattern, parametersIn(route.segments, segments));
            return route.guard.admit(request);
        }
        if (allowed.isEmpty()) throw new HttpError(404, "no_such_path", "nothing is served at this path");
        throw new HttpError(
                405,
                "method_not_allowed",
                "this path does not take " + method,
                Map.of("allow", String.join(", ", allowed)));
    }

    private static boolean matches(String[] pattern, String[] path) {
        if (pattern.length != path.length) return false;
        for (int i = pattern.length - 1; i >= 0; i--) {
            if (!pattern[i].equals(path[i]) && !pattern[i].startsWith("{")) return false;
        }
        return true;
    }

    private static Map<String, String> parametersIn(String[] pattern, String[] path) {
        Map<String, String> parameters = new HashMap<>();
        for (int i = 0; i < pattern.length; i++) {
            if (pattern[i].startsWith("{")) parameters.put(pattern[i].substring(1, pattern[i].length() - 1), path[i]);
        }
        return parameters;
    }
}
