package meridian.gateway.api;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.RestartedException;
import meridian.client.UnavailableException;
import meridian.gateway.access.Holder;
import meridian.gateway.access.Scope;
import meridian.gateway.json.Invalid;
import meridian.gateway.liquidity.AccountFloor;
import meridian.server.http.Audit;
import meridian.server.http.HttpError;
import meridian.server.http.Request;
import meridian.server.http.Response;
import meridian.server.http.Routes;
import meridian.server.http.Routes.Handler;
import meridian.server.http.Token;
import meridian.server.http.Work;
import meridian.server.metrics.Metrics;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// Every route of the gateway, and the check of the token and its scopes that comes before each.
public final class Api {
    /// Serves one call for the bank whose token it carries. It runs on an I/O thread and must not block. It may
    /// refuse with an [Invalid], an [UnavailableException] or an [HttpError].
    @FunctionalInterface
    interface Endpoint {
        CompletionStage<Response> serve(Call call);
    }

    private static final System.Logger LOG = System.getLogger(Api.class.getName());

    public static final String STALE_HEADER = "meridian-stale";

    /// On the health of a spare that can pay, but would be slow under its writer's whole load.
    public static final String WARMING_HEADER = "meridian-warming";

    /// The error for a bank whose data folder needs an operator.
    public static final String CANNOT_OPEN = "cannot_open";

    /// A receipt or a proof takes many times the memory of the request for it.
    private static final int WEIGHT_OF_PROOFS = 16;

    /// These make objects of each transaction, and a message is kept whole as well.
    private static final Map<String, Integer> MORE_COPIES =
            Map.of(IsoRoutes.PAY, 8 + IsoRoutes.COPIES_FOR_KIN, "/v1/pacs.008/transactions", 8, "/v1/messages", 16);

    private static final Duration ROSTER_TIMEOUT = Duration.ofSeconds(2);

    private final Routes routes;
    private final OpeningGate opening = new OpeningGate(System::nanoTime);
    private final List<String> banks;
    private final Map<String, Tenant> tenants = new ConcurrentHashMap<>();
    private final Map<String, String> whyNotOpen = new ConcurrentHashMap<>();
    private final Set<String> awaitedTakeovers = new HashSet<>();
    private volatile Map<Token, Holder> holders;
    private volatile Function<String, List<StartupException>> reload = _ -> List.of();
    private volatile List<AccountFloor> floors = List.of();
    private volatile boolean isStopping;
    private volatile BooleanSupplier isWarming = () -> false;

    /// `loopback` says whether only this machine can call. `holders` names each token's bank, to whose share of the
    /// server its requests are charged.
    public Api(boolean loopback, Metrics metrics, Map<Token, Holder> holders) {
        this(holders);
        TransferRoutes.addTo(this);
        AccountRoutes.addTo(this);
        LedgerRoutes.addTo(this);
        FeedRoutes.addTo(this);
        HoldRoutes.addTo(this);
        DayRoutes.addTo(this);
        IsoRoutes.addTo(this);
        MessageRoutes.addTo(this);
        RecordRoutes.addTo(this);
        QueueRoutes.addTo(this);
        ContinuityRoutes.addTo(this);
        ControlRoutes.addTo(this);
        PageRoutes.addTo(this);
        OperatorRoutes.addTo(this, loopback, metrics);
    }

    private Api(Map<Token, Holder> holders) {
        this.holders = holders;
        banks = holders.values().stream().map(Holder::bank).distinct().sorted().toList();
        routes = new Routes(banksOf(holders));
    }

    private static Map<Token, String> banksOf(Map<Token, Holder> holders) {
        return holders.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().bank()));
    }

    /// From now on these tokens are taken, and no others.
    public void admit(Map<Token, Holder> others) {
        routes.charge(banksOf(others));
        holders = others;
    }

    /// `reloading` takes up the tokens and TLS files at once, and returns the refusals that concern a bank.
    public void reloadWith(Function<String, List<StartupException>> reloading) {
        reload = reloading;
    }

    List<StartupException> reloadFor(String bank) {
        return reload.apply(bank);
    }

    /// For a [Rehearsal]: two routes, which submit nothing.
    static Api rehearsing(Token token, Caller caller) {
        var api = new Api(Map.of(token, new Holder(caller.tenant().name(), caller.grant())));
        api.add("POST", "/v1/transfers", List.of(Scope.PAY), Call.ARRAY_PARAMETERS, Outcomes::rehearse);
        api.add("POST", IsoRoutes.PAY, List.of(Scope.PAY), Set.of("await", "timeout_ms"), RehearsedMessages::answer);
        api.serve(caller.tenant());
        return api;
    }

    /// For [EmbeddedRoutes].
    static Api embedded(Token token, Caller caller) {
        var api = new Api(Map.of(token, new Holder(caller.tenant().name(), caller.grant(), caller.limits())));
        ControlRoutes.addTo(api);
        MessageRoutes.addTo(api);
        RecordRoutes.addTo(api);
        QueueRoutes.addTo(api);
        FeedRoutes.addTo(api);
        LedgerRoutes.addTo(api);
        api.serve(caller.tenant());
        return api;
    }

    /// The page shows these accounts.
    public void showFloors(List<AccountFloor> listed) {
        floors = listed;
    }

    List<AccountFloor> floors() {
        return floors;
    }

    /// The process is about to stop, so callers should go elsewhere. It still serves them.
    public void failHealth() {
        isStopping = true;
    }

    /// While this holds, its health has the [#WARMING_HEADER].
    public void warmsWhile(BooleanSupplier condition) {
        isWarming = condition;
    }

    boolean isWarming() {
        return isWarming.getAsBoolean();
    }

    boolean isStopping() {
        return isStopping;
    }

    /// Those that have started.
    List<Tenant> tenants() {
        return List.copyOf(tenants.values());
    }

    public Routes routes() {
        return routes;
    }

    /// Until this is called for a bank, its callers are told that the gateway is starting. Any thread may call it.
    public void serve(Tenant tenant) {
        synchronized (awaitedTakeovers) {
            tenants.put(tenant.name(), tenant);
            if (awaitedTakeovers.remove(tenant.name())) ContinuityRoutes.takeOverLate(tenant.gateway());
        }
    }

    /// Its caller will get 503, after which a takeover goes on.
    private void keepTakeoverIfNotOpen(Request request) {
        Token token = Token.shownBy(request);
        Holder holder = token == null ? null : holders.get(token);
        if (holder == null || !holder.grant().scopes().contains(Scope.OPERATE)) return;
        synchronized (awaitedTakeovers) {
            if (!tenants.containsKey(holder.bank()) && awaitedTakeovers.add(holder.bank()))
                LOG.log(
                        Level.INFO,
                        holder.bank() + "/" + holder.grant().name() + " asks for a takeover once the bank is open");
        }
    }

    /// Until the bank is served, anyone who asks about it is told this code.
    public void cannotOpen(String bank, String code) {
        whyNotOpen.put(bank, code);
    }

    /// Adds a route that takes only the given query parameters. A GET needs the scope `read`. Anything else needs
    /// `operate`, so that a new route is never open to more tokens than was meant. It takes no body.
    void add(String method, String pattern, Set<String> parameters, Endpoint endpoint) {
        boolean isRead = method.equals("GET");
        route(method, pattern, List.of(isRead ? Scope.READ : Scope.OPERATE), parameters, !isRead, call -> {
            call.request().requireNoBody();
            return endpoint.serve(call);
        });
    }

    /// Adds a GET route that is [costly][Handler#costly].
    void addCostly(String pattern, Set<String> parameters, Endpoint endpoint) {
        route("GET", pattern, List.of(Scope.READ), parameters, true, endpoint);
    }

    /// Adds a route for tokens that have any of these scopes.
    void add(String method, String pattern, List<Scope> scopes, Set<String> parameters, Endpoint endpoint) {
        route(method, pattern, scopes, parameters, false, endpoint);
    }

    /// Adds a route for the scope `pay` that waits for another bank. Its waits show no overload, so they must not have
    /// transfers refused, or hold the place of a read.
    void addPatient(String method, String pattern, Set<String> parameters, Endpoint endpoint) {
        Work work = method.equals("GET") ? Work.POLL : Work.WRITE_OR_REPLY;
        route(method, pattern, List.of(Scope.PAY), parameters, false, (_, _) -> work, endpoint);
    }

    /// The same for a GET under the scope `read` that waits for news.
    void addLongPoll(String pattern, Set<String> parameters, Endpoint endpoint) {
        route("GET", pattern, List.of(Scope.READ), parameters, false, (_, _) -> Work.OTHER, endpoint);
    }

    private void route(
            String method,
            String pattern,
            List<Scope> scopes,
            Set<String> parameters,
            boolean isCostly,
            Endpoint endpoint) {
        BiFunction<Request, Caller, Work> work = Api::writeOf;
        if (method.equals("GET")) work = (_, _) -> Work.READ;
        else if (scopes.contains(Scope.OPERATE)) work = (_, _) -> Work.OPERATING;
        route(method, pattern, scopes, parameters, isCostly, work, endpoint);
    }

    private void route(
            String method,
            String pattern,
            List<Scope> scopes,
            Set<String> parameters,
            boolean isCostly,
            BiFunction<Request, Caller, Work> work,
            Endpoint endpoint) {
        boolean isRead = method.equals("GET");
        boolean isLogged = scopes.contains(Scope.OPERATE);
        int copies = MORE_COPIES.getOrDefault(pattern, Request.COPIES_OF_AN_ARRAY);
        routes.add(method, pattern, head -> {
            if (pattern.equals(ContinuityRoutes.TAKEOVER)) keepTakeoverIfNotOpen(head);
            Caller caller = authorize(head, scopes);
            head.allowOnly(parameters);
            head.countAs(work.apply(head, caller));
            head.expectCopiesOfBody(copies);
            if (isRead || head.queryFlag("receipts")) head.weigh(WEIGHT_OF_PROOFS);
            if (parameters.contains("timeout_ms")) {
                Duration timeout = Call.timeoutOf(head, isRead);
                head.limitTime(new Request.TimeLimit(timeout, () -> hung(caller, isRead)));
                // One that waits for another could hold the room which that needs.
                if (parameters.contains("after") && head.query("after") == null)
                    head.waitAt(opening.gateFor(caller.tenant().gateway()::status, timeout));
            }
            Handler handler = request -> markedIfStale(new Call(caller, request), endpoint);
            if (isCostly) handler = Handler.costly(handler);
            return isLogged ? Audit.logging(caller.name(), handler) : handler;
        });
    }

    /// A bank that cannot pay must not hear of an overload in place of the cause, or it would stay with this gateway.
    private static Work writeOf(Request head, Caller caller) {
        if (!caller.tenant().gateway().status().canPay()) return Work.WRITE_IN_OUTAGE;
        return head.query("after") == null ? Work.WRITE : Work.WRITE_IN_TURN;
    }

    /// Timeouts are kept by the bank's own thread, so they stop when it does.
    private static @Nullable HttpError hung(Caller caller, boolean isRead) {
        if (!caller.tenant().gateway().isStalled()) return null;
        return new HttpError(
                503, "unavailable", "the gateway has stalled" + (isRead ? "" : ", so the outcome is unknown"));
    }

    Caller authorize(Request request, List<Scope> anyOf) {
        Token token = Token.shownBy(request);
        Holder holder = token == null ? null : holders.get(token);
        if (holder == null) throw Token.unauthorized();
        var caller = new Caller(tenant(holder.bank()), holder.grant(), holder.limits());
        for (Scope scope : anyOf) {
            if (caller.may(scope)) return caller;
        }
        Audit.logDenial(caller.name(), request.method() + " " + request.path(), Caller.MISSING_SCOPE);
        throw new HttpError(403, Caller.MISSING_SCOPE, caller.lacks(anyOf.getFirst()));
    }

    Stream<Holder> holdersOf(String bank) {
        return holders.values().stream().filter(each -> each.bank().equals(bank));
    }

    List<String> banks() {
        return banks;
    }

    /// One of [#banks].
    Tenant tenant(String bank) {
        Tenant tenant = tenants.get(bank);
        if (tenant == null) throw notOpen(bank);
        return tenant;
    }

    private HttpError notOpen(String bank) {
        String why = whyNotOpen.get(bank);
        return why == null
                ? new HttpError(503, "starting", "the gateway is starting")
                : new HttpError(503, CANNOT_OPEN, "the gateway of " + bank + " cannot be opened: " + why);
    }

    /// A read at the caller's own floor succeeds at a gateway that is cut off too, so its caller must be told to look
    /// for a better one.
    private static CompletionStage<Response> markedIfStale(Call call, Endpoint endpoint) {
        boolean isStale = call.request().queryFlag("own_floor")
                && !call.gateway().status().quorum();
        CompletionStage<Response> answer = run(endpoint, call);
        return isStale ? answer.thenApply(response -> response.withHeader(STALE_HEADER, "true")) : answer;
    }

    private static CompletionStage<Response> run(Endpoint endpoint, Call call) {
        try {
            return attempt(endpoint, call);
        } catch (Call.NeedsCurrentRoster _) {
            return call.gateway()
                    .confirmRoster(Collections.min(List.of(ROSTER_TIMEOUT, call.readTimeout())))
                    .handle((roster, _) -> roster == null ? Call.RosterCheck.FAILED : Call.RosterCheck.PASSED)
                    .thenComposeAsync(
                            check -> again(endpoint, call.after(check)),
                            call.request().thread());
        }
    }

    /// Even without a quorum, a node may have proven a roster meanwhile that has all the banks which the call names.
    private static CompletionStage<Response> again(Endpoint endpoint, Call call) {
        try {
            return attempt(endpoint, call);
        } catch (Call.NeedsCurrentRoster _) {
            return CompletableFuture.completedFuture(explain(new UnavailableException(
                    "no quorum has confirmed which banks there are, so nothing was sent; send it again")));
        }
    }

    private static CompletionStage<Response> attempt(Endpoint endpoint, Call call) {
        try {
            return endpoint.serve(call).exceptionally(Api::explain);
        } catch (Invalid | UnavailableException | UncheckedIOException refusal) {
            return CompletableFuture.completedFuture(explain(refusal));
        }
    }

    private static Response explain(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return switch (cause) {
            case Invalid invalid -> Outcomes.invalid(null, invalid);
            case RestartedException restarted -> FeedRoutes.restarted(restarted);
            case UnavailableException _ ->
                new HttpError(503, "unavailable", String.valueOf(cause.getMessage())).toResponse();
            case UncheckedIOException wrapped -> explain(requireNonNull(wrapped.getCause()));
            case IOException _ -> DiskWatch.failed(cause.toString()).toResponse();
            default -> throw new CompletionException(cause);
        };
    }
}
