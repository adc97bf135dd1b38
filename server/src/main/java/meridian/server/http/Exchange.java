package meridian.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.flow.Budget;
import meridian.server.http.Request.TimeLimit;
import meridian.server.http.Routes.Handler;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// An admitted request, and all that its party is charged for it until the answer has left.
final class Exchange {
    /// About what the objects of a small request take, with a few headers.
    static final int OVERHEAD_BYTES = 1024;

    /// Whatever a smaller body holds, reading and answering it takes about a millisecond at most.
    private static final int LARGE_BODY_BYTES = 4 << 10;

    private static final byte[] EMPTY = {};

    private final Request request;
    private final Handler handler;
    private final Party party;
    private final Budget.Claim heap;
    private final int maxBodyBytes;
    private byte[] body = EMPTY;
    private int bodyBytes;
    private int room;
    private final AtomicLong charged = new AtomicLong();
    private final CompletableFuture<Response> answer = new CompletableFuture<>();
    private @Nullable CompletionStage<Response> work;
    private volatile @Nullable Turns turn;
    private Door.@Nullable Pass pass;
    private boolean isPutOff;

    Exchange(Request request, Handler handler, Party party, int maxBodyBytes) {
        this.request = request;
        this.handler = handler;
        this.party = party;
        this.heap = party.heap().newClaim();
        this.maxBodyBytes = maxBodyBytes;
    }

    /// @param freeNanos how long ago its connection's last answer left. Until then it may have waited for that answer
    /// @throws HttpError if it is a write, and would wait too long
    void passDoor(Channel channel, long announcedBytes, long freeNanos) {
        if (request.work().isWrite())
            pass = party.door().enter(request, announcedBytes, Math.min(freeNanos, Departure.unreadNanos(channel)));
    }

    /// The server is holding its body back.
    void waitsForServer() {
        if (pass != null) pass.waits(room);
    }

    void chargeOverhead() {
        charge(OVERHEAD_BYTES);
        take(bytesOfLongHead());
    }

    private long bytesOfLongHead() {
        return Math.max(0, request.headBytes() - OVERHEAD_BYTES);
    }

    /// Charges for a body of this length before it comes, which refuses early.
    void makeRoom(long length) {
        if (length <= room) return;
        // More would be refused as an overload however often it was sent.
        long fitting = (party.bytes().most() - bytesOfLongHead()) / request.weight() - OVERHEAD_BYTES;
        int most = Math.clamp(fitting, 0, maxBodyBytes);
        if (length > most) {
            throw new HttpError(413, "request_too_large", "a body may have at most " + most + " bytes");
        }
        int wanted = Math.clamp(2L * room, (int) length, most);
        charge(wanted - room);
        hold((long) (wanted - room) * request.copiesOfBody());
        room = wanted;
    }

    void append(ByteBuf chunk) {
        int added = chunk.readableBytes();
        if (added == 0) return;
        makeRoom((long) bodyBytes + added);
        // Memory follows the bytes that have come, which are paced. Announcing a length costs a caller nothing.
        if (bodyBytes + added > body.length) body = Arrays.copyOf(body, (int) Math.min(room, 4L * (bodyBytes + added)));
        chunk.readBytes(body, bodyBytes, added);
        bodyBytes += added;
    }

    /// In place of [#append], for a whole body of the length that was announced.
    void adopt(byte[] whole) {
        body = whole;
        bodyBytes = whole.length;
    }

    private void charge(int bytes) {
        take((long) bytes * request.weight());
    }

    private void chargeExtra(long bytes) {
        party.uploads().take(bytes, System.nanoTime());
        party.expansions().take(bytes, System.nanoTime());
        take(bytes);
    }

    private void take(long amount) {
        if (!party.bytes().tryTake(amount)) throw overloaded("requests and unread answers fill its share of memory");
        charged.addAndGet(amount);
        hold(amount);
    }

    private void hold(long bytes) {
        if (bytes > 0 && !heap.tryGrow(bytes))
            throw overloaded("work fills its part of the memory that all callers share");
    }

    boolean isCostly() {
        return handler instanceof Routes.Costly;
    }

    /// Whether [#start] has left the request to a thread of its party, or to wait for its turn among the reads.
    boolean isPutOff() {
        return isPutOff;
    }

    /// Hands the whole request to its handler.
    ///
    /// @param onStarted is run later on the connection's thread, once a request that was [put off][#isPutOff] is so
    ///     no longer
    CompletionStage<Response> start(Channel channel, ReadQueue reads, Duration patience, Runnable onStarted) {
        request.setAccount(this::chargeExtra, this::hold);
        request.setParty(party);
        request.setBody(body.length == bodyBytes ? body : Arrays.copyOf(body, bodyBytes));
        body = EMPTY;
        if (bodyBytes > 0 && request.method().equals("GET")) request.requireNoBody();
        if (pass != null) pass.arrived(bodyBytes);
        work = run(channel, reads, patience, onStarted);
        work.whenComplete((response, failure) -> {
            request.leaveItsGate();
            leaveDoor(failure == null);
            if (failure != null) answer.completeExceptionally(failure);
            else if (!answer.complete(response)) Overdue.discard(response, channel);
        });
        TimeLimit limit = request.timeLimit();
        if (limit != null && !answer.isDone()) Overdue.watch(answer, limit, channel);
        // A handler that was given up on hangs, and takes no time of the others.
        return answer.whenComplete((_, _) -> {
            if (pass != null) pass.leave();
        });
    }

    Request request() {
        return request;
    }

    boolean isRead() {
        return request.method().equals("GET") || request.method().equals("HEAD");
    }

    /// Answers in place of a handler that has not, and leaves that to run on.
    void giveUp(HttpError instead) {
        answer.completeExceptionally(instead);
    }

    private CompletionStage<Response> run(Channel channel, ReadQueue reads, Duration patience, Runnable onStarted) {
        if (isCostly()) {
            request.setThread(party.workers());
            return handleInTurn(channel, patience);
        }
        boolean isHeld = pass != null && pass.isHeld();
        if (request.work() != Work.READ && bodyBytes < LARGE_BODY_BYTES && !isHeld) return handle(channel);
        var started = new CompletableFuture<CompletionStage<Response>>();
        Runnable start = () -> started.completeAsync(() -> handle(channel), Runnable::run);
        if (request.work() == Work.READ) {
            request.setThread(reads);
            Runnable refuse = () -> started.completeExceptionally(overloaded("reads are more than can be served soon"));
            if (reads.offer(party, request.route(), start, refuse)) return started.thenCompose(stage -> stage);
        } else {
            request.setThread(party.workers());
            party.workers().execute(() -> startAtThePace(start, started, longestWait(patience)));
        }
        isPutOff = true;
        // A read starts on that thread, and those behind it must be offered within its turn.
        Runnable tell =
                request.work() == Work.READ ? onStarted : () -> IoThreads.execute(channel.eventLoop(), onStarted);
        return started.whenComplete((_, _) -> tell.run()).thenCompose(stage -> stage);
    }

    private CompletionStage<Response> handle(Channel channel) {
        Handler forItsCaller = whole -> {
            Departure.requireCaller(channel, whole);
            CompletionStage<Response> begun = handler.handle(whole);
            if (pass != null) pass.handled();
            return begun;
        };
        return Handler.start(forItsCaller, request);
    }

    private void leaveDoor(boolean isAnswered) {
        if (pass == null) return;
        if (isAnswered || request.isTurnedAway()) pass.answered();
        pass.leave();
    }

    /// On a thread of the party, which stays free for its answers while this waits.
    private void startAtThePace(Runnable start, CompletableFuture<?> started, Duration longest) {
        long waitNanos = party.expansions().nanosUntilTokens(System.nanoTime());
        try {
            if (waitNanos == 0) waitNanos = request.nanosAtItsGate(System.nanoTime());
            if (waitNanos == 0 && pass != null) waitNanos = pass.nanosToWait();
        } catch (HttpError refusal) {
            started.completeExceptionally(refusal);
            return;
        }
        if (waitNanos == 0) {
            start.run();
        } else if (waitNanos > request.leftOf(longest).toNanos()) {
            started.completeExceptionally(overloaded("earlier requests have used up its pace"));
        } else {
            CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, party.workers())
                    .execute(() -> startAtThePace(start, started, longest));
        }
    }

    private Duration longestWait(Duration patience) {
        TimeLimit limit = request.timeLimit();
        return limit == null || limit.timeout().compareTo(patience) > 0 ? patience : limit.timeout();
    }

    private CompletionStage<Response> handleInTurn(Channel channel, Duration patience) {
        Turns turns = party.turnsAt(request.route());
        return turns.take(longestWait(patience)).thenCompose(hasTurn -> {
            if (!hasTurn) throw overloaded("other calls of this kind are still under way");
            turn = turns;
            party.costlyCalls().take(1, System.nanoTime());
            long waitNanos = party.costlyCalls().nanosUntilTokens(System.nanoTime());
            Executor atThePace = waitNanos == 0
                    ? party.workers()
                    : CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, party.workers());
            return CompletableFuture.supplyAsync(() -> handleUnlessGone(channel), atThePace)
                    .thenCompose(stage -> stage);
        });
    }

    private CompletionStage<Response> handleUnlessGone(Channel channel) {
        if (!channel.isActive()) throw overloaded("other calls of this kind were under way until it left");
        return handle(channel);
    }

    /// Charges for the answer, where that is larger than what was set aside.
    void answered(Response response) {
        if (!(response.body() instanceof Response.Bytes(byte[] content))) return;
        long more = Math.max(0, content.length - charged.get());
        party.bytes().take(more);
        charged.addAndGet(more);
        heap.growTo(content.length);
    }

    /// Call it once, when the answer has left or never will. A handler that was given up on stays charged until it
    /// ends.
    void release() {
        if (work == null) giveBack();
        else work.whenComplete((_, _) -> giveBack());
    }

    private void giveBack() {
        if (pass != null) pass.leave();
        party.bytes().giveBack(charged.get());
        heap.release();
        Turns held = turn;
        if (held != null) held.giveBack();
    }

    static HttpError overloaded(String cause) {
        return new HttpError(429, "overloaded", "this caller's " + cause + "; this request did nothing");
    }
}
