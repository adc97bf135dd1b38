package meridian.node.http;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.server.http.Audit;
import meridian.server.http.HttpError;
import meridian.server.http.HttpSettings;
import meridian.server.http.Request;
import meridian.server.http.Routes;
import meridian.server.http.Routes.Guard;
import meridian.server.http.Routes.Handler;
import meridian.server.http.Token;
import meridian.server.http.TokenFiles;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// Who may call what on a node. Off loopback it is always a token's holder alone.
public final class Access {
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(?i)(localhost|127\\.[0-9.]+|\\[::1])(:[0-9]+)?");

    private static final String OPERATOR = "operator";
    private static final String READER = "read";

    private final boolean loopback;
    private final @Nullable Path tokenFile;
    private final List<Path> files;
    private final TokenFiles tokens;
    private volatile Map<Token, String> parties;

    /// Refuses to go off loopback without a token, and TLS files that cannot serve.
    public Access(HttpSettings http, @Nullable Path tokenFile, @Nullable Path readTokenFile) {
        loopback = http.isLoopback();
        this.tokenFile = tokenFile;
        files = Stream.concat(Stream.ofNullable(tokenFile), Stream.ofNullable(readTokenFile))
                .toList();
        tokens = new TokenFiles(files);
        parties = holders();
        if (!loopback && tokenFile == null) {
            throw new StartupException("token_required", http.listen() + " is not loopback, so it needs a token_file");
        }
        http.check();
    }

    /// Whom each token's requests are charged to.
    Map<Token, String> parties() {
        return parties;
    }

    private Map<Token, String> holders() {
        return tokens.holders(file -> file.equals(tokenFile) ? OPERATOR : READER);
    }

    /// Takes up the tokens that have changed, and returns how many files admit nobody. For one thread.
    public int reload(Routes routes) {
        if (tokens.follow(files)) {
            parties = holders();
            routes.charge(parties);
        }
        return tokens.refusals().size();
    }

    /// For what shows no account data. On loopback it needs no token. Such a call has no parameters.
    public Guard observer(Handler handler) {
        return request -> {
            Handler admitted = admitted(handler, isLocal(request) || hasToken(request) || hasReadToken(request));
            request.allowOnly(Set.of());
            return admitted;
        };
    }

    /// For account data and for changes, which are logged. If the node has a token, it is needed on loopback too.
    public Guard operator(Handler handler) {
        Handler logged = Audit.logging(OPERATOR, handler);
        return request -> {
            if (hasReadToken(request)) {
                Audit.logDenial(READER, request.method() + " " + request.path(), "missing_scope");
                throw new HttpError(
                        403, "missing_scope", "the read token admits to status, metrics and evidence alone");
            }
            return admitted(logged, tokenFile == null ? isLocal(request) && !isFromPage(request) : hasToken(request));
        };
    }

    /// A web page can point a name of its own at 127.0.0.1, but the browser then sends that name as the host.
    private boolean isLocal(Request request) {
        String host = request.header("host");
        return loopback && (host == null || LOOPBACK_HOST.matcher(host).matches());
    }

    private static boolean isFromPage(Request request) {
        return request.header("origin") != null;
    }

    private boolean hasReadToken(Request request) {
        return READER.equals(holderOf(request));
    }

    private boolean hasToken(Request request) {
        return OPERATOR.equals(holderOf(request));
    }

    private @Nullable String holderOf(Request request) {
        Token shown = Token.shownBy(request);
        return shown == null ? null : parties.get(shown);
    }

    private static Handler admitted(Handler handler, boolean allowed) throws HttpError {
        if (!allowed) throw Token.unauthorized();
        return handler;
    }
}
