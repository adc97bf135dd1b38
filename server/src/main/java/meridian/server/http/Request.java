package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A request as a handler sees it. It may be kept and read from any thread.
public final class Request {
    /// Of a JSON array: its ids, its packed operations, their answers, and the response as it is built.
    public static final int COPIES_OF_AN_ARRAY = 4;

    private static final byte[] NO_BODY = {};

    private final Head head;
    private Executor thread;
    private @Nullable Party party;
    private String route = "";
    private int weight = 1;
    private Work work = Work.OTHER;
    private volatile boolean isTurnedAway;
    private boolean isOverloaded;
    private boolean mustBeReply;
    private volatile RepeatedRefusal.@Nullable Offer offer;
    private @Nullable CompletionStage<?> taking;
    private int copiesOfBody;
    private LongConsumer heap = _ -> {};
    private LongConsumer account = _ -> {};
    private Map<String, String> pathParameters = Map.of();
    private byte[] body = NO_BODY;
    private long arrivedNanos = System.nanoTime();
    private @Nullable TimeLimit timeLimit;
    private @Nullable Gate gate;

    /// How long a caller will wait.
    ///
    /// @param giveUp is asked now and then once the time is over, for an answer in place of the handler's.
    ///     It returns null while the handler can be trusted to end by itself
    public record TimeLimit(Duration timeout, Supplier<@Nullable HttpError> giveUp) {}

    Request(HttpRequest head, Executor thread) {
        this(Head.of(head), thread);
    }

    Request(Head head, Executor thread) {
        this.head = head;
        this.thread = thread;
    }

    /// Where to build the response. For a small request that is the connection's thread, which the response has to
    /// pass through anyway. For a large or costly one it is a thread of the caller's party.
    public Executor thread() {
        return thread;
    }

    /// Where to do what may block. The caller's party has a few such threads for each route.
    public Executor blockingThreads() {
        return party == null ? PartyThreads.SPARE : party.blockingThreadsAt(route);
    }

    Head head() {
        return head;
    }

    public String method() {
        return head.method();
    }

    public String path() {
        return head.path();
    }

    /// What stood in the place of `{name}` in the route's pattern.
    public String pathParameter(String name) {
        String value = pathParameters.get(name);
        if (value == null) throw new IllegalArgumentException("the route has no {" + name + "}");
        return value;
    }

    /// Only `Content-Type`, `Host` and `Origin` are kept.
    public @Nullable String header(String name) {
        return head.headers().get(name.toLowerCase(Locale.ROOT));
    }

    @Nullable
    Token token() {
        return head.token();
    }

    /// Empty while a [Routes.Guard] is looking at the request.
    public byte[] body() {
        return body;
    }

    public @Nullable String query(String name) {
        List<String> values = head.query().get(name);
        if (values == null) return null;
        if (values.size() > 1) throw badParameter(name + " is given more than once");
        return values.getFirst();
    }

    /// A whole number from 0 to `max`, or `absent`.
    public long queryNumber(String name, long absent, long max) {
        String text = query(name);
        if (text == null) return absent;
        try {
            long value = Long.parseLong(text);
            if (value >= 0 && value <= max) return value;
        } catch (NumberFormatException _) {
            // It is refused like one that is out of range.
        }
        throw badParameter(name + " must be a whole number from 0 to " + max);
    }

    /// `true` or `false`, and false when absent.
    public boolean queryFlag(String name) {
        String text = query(name);
        if (text == null || text.equals("false")) return false;
        if (text.equals("true")) return true;
        throw badParameter(name + " must be true or false");
    }

    /// Refuses any other query parameter, and a repeated one, so that none is silently ignored.
    public void allowOnly(Set<String> names) {
        for (String name : head.query().keySet()) {
            if (!names.contains(name)) throw badParameter("this call has no parameter " + name);
            var _ = query(name);
        }
    }

    /// Refuses a body that says anything, for a call that would not read it.
    public void requireNoBody() {
        if (body.length == 0 || (body.length < 16 && new String(body, UTF_8).matches("\\s*(\\{\\s*}|null)?\\s*")))
            return;
        throw new HttpError(400, "unexpected_body", "this call takes no body; its parameters go in the URL");
    }

    /// For a [Routes.Guard] to say that the answer may take about so many times the memory of the request.
    public void weigh(int factor) {
        weight = factor;
    }

    /// For a [Routes.Guard] to say which of the party's budgets the request comes under.
    public void countAs(Work kind) {
        work = kind;
    }

    Work work() {
        return work;
    }

    /// For the handler of a [Work#WRITE_OR_REPLY]: whether a write would have been refused by its head.
    public boolean isOverloaded() {
        return isOverloaded;
    }

    /// For that handler to refuse it, and to say which other bodies it would refuse.
    public Response refuse(RepeatedRefusal refusal, Predicate<byte[]> isRefused) {
        offer = new RepeatedRefusal.Offer(refusal, isRefused);
        return refusal.response();
    }

    RepeatedRefusal.@Nullable Offer refusalOnOffer() {
        return offer;
    }

    /// Its connection is one of those that are kept for [replies][Work#mayReply].
    void takeOnlyAsReply() {
        mustBeReply = true;
        isOverloaded = true;
    }

    /// Whether its handler has found it to be new work, on a connection that is not for that.
    boolean isOnTheWrongConnection() {
        return mustBeReply && offer != null;
    }

    void setOverloaded() {
        isOverloaded = true;
    }

    /// For the handler of a [Work#WRITE_OR_REPLY] to say, before it returns, that this is new work. It waits for
    /// this server until the stage completes, and then for another party.
    public void takenAt(CompletionStage<?> stage) {
        taking = stage;
    }

    @Nullable
    CompletionStage<?> taking() {
        return taking;
    }

    /// For a handler to say, before it answers, that it had no room for some of this write. The party's next writes
    /// are then refused by their heads.
    public void turnedAway() {
        isTurnedAway = true;
    }

    boolean isTurnedAway() {
        return isTurnedAway;
    }

    /// For a [Routes.Guard] to say how long the caller will wait, which includes any wait for a turn.
    public void limitTime(TimeLimit limit) {
        timeLimit = limit;
    }

    /// For a [Routes.Guard] to have a write wait before its handler, unless its body is small.
    public void waitAt(Gate first) {
        gate = first;
    }

    long nanosAtItsGate(long now) {
        return gate == null ? 0 : gate.nanosToWait(body.length, now);
    }

    void leaveItsGate() {
        if (gate != null) gate.leave();
    }

    /// What is left of a time that began when the whole request had come.
    public Duration leftOf(Duration time) {
        return Duration.ofNanos(Math.max(0, time.toNanos() - (System.nanoTime() - arrivedNanos)));
    }

    @Nullable
    TimeLimit timeLimit() {
        return timeLimit;
    }

    /// For a handler to charge the caller for memory that the size of the body does not show, before it acts.
    ///
    /// @throws HttpError if the caller's share is full
    public void chargeFor(long bytes) {
        if (bytes > 0) account.accept(bytes);
    }

    /// The same for memory that stands for no upload, such as a page that it has fetched.
    public void hold(long bytes) {
        heap.accept(bytes);
    }

    /// Says that handling the body takes so many times its size again.
    public void expectCopiesOfBody(int copies) {
        copiesOfBody = copies;
    }

    int copiesOfBody() {
        return copiesOfBody;
    }

    void setAccount(LongConsumer charge, LongConsumer hold) {
        account = charge;
        heap = hold;
    }

    /// About the memory that reading the head took.
    int headBytes() {
        return head.bytes();
    }

    int weight() {
        return weight;
    }

    String route() {
        return route;
    }

    void setParty(Party charged) {
        party = charged;
    }

    void setThread(Executor other) {
        thread = other;
    }

    void setRoute(String pattern, Map<String, String> values) {
        route = pattern;
        pathParameters = values;
    }

    void setBody(byte[] content) {
        body = content;
        arrivedNanos = System.nanoTime();
    }

    private static HttpError badParameter(String message) {
        return new HttpError(400, "bad_parameter", message);
    }
}
