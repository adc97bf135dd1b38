package meridian.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import meridian.protocol.flow.TokenBucket;
import meridian.server.http.ResponseWriter.Manner;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// Takes one connection's requests within its party's share, and starts their handlers in order of arrival. Confined
/// to the connection's thread.
///
/// A request that is charged to no token, because it has none or is refused, is answered before the next is read, and
/// such requests are paced. A refused one is answered at once and the rest of its body is read and discarded. Closing
/// instead would reset the connection under a caller that is still sending, which would then never see the reason.
final class RequestReader extends SimpleChannelInboundHandler<Object> {
    private static final System.Logger LOG = System.getLogger(RequestReader.class.getName());
    private static final int MAX_PIPELINED = 128;
    private static final int UNCHARGED_PER_SECOND = 50;

    /// The most that one read brings, but for [PausingDecoder#BODY_READ_BYTES].
    static final int READ_BYTES = 16 << 10;

    /// A pause costs more than a read. With one after each, a party would spend its share of the thread on pausing.
    private static final int BYTES_BETWEEN_PAUSES = 16 * READ_BYTES;

    /// What a connection may hold undecoded as part of its seat: a read, with the TLS record before it.
    private static final int FREE_HELD_BYTES = 2 * READ_BYTES;

    /// Of costly answers. Linux would take 4 MB for each connection, all to be made for a caller that may never read.
    private static final long UNSENT_BYTES = 64 << 10;

    private static final long REFUSAL_KEPT_NANOS = 10_000_000_000L;

    /// The connection's last request that its handler has refused.
    private record Refused(Request request, Party party, RepeatedRefusal.Offer offer) {}

    private final Routes routes;
    private final HttpLimits limits;
    private final Shares shares;
    private final Lobby lobby;
    private final @Nullable CallerCertificate certificate;
    private final Channel channel;
    private final PausingDecoder decoder;
    private final ResponseWriter responses;
    private final ReadDeadline deadline;
    private final ReadQueue reads;
    private final TokenBucket uncharged =
            new TokenBucket(UNCHARGED_PER_SECOND, Duration.ofSeconds(1), System.nanoTime());

    /// Whose connection it is: the first party that showed a token on it, and its reader if that was for a read.
    private final List<Party> owners = new ArrayList<>(2);

    /// What it is charged to while it has no owner, and carries only [replies][Work#mayReply].
    private @Nullable Quota lender;

    /// Who is charged for the latest request.
    private Party party;

    private @Nullable Exchange current;
    private Manner manner = Manner.LAST;
    private boolean holdsBackTheNext;
    private int pauses;
    private long workingSinceNanos;
    private OptionalLong answeredNanos = OptionalLong.empty();

    /// Who is charged for `heldBytes`.
    private Party holder;

    private @Nullable Refused refused;
    private long refusedNanos;
    private int heldBytes;
    private int unpausedBytes;
    private boolean isInBody;
    private boolean isLast;
    private boolean isDraining;

    RequestReader(
            Routes routes,
            HttpLimits limits,
            Shares shares,
            Lobby lobby,
            Channel channel,
            PausingDecoder decoder,
            @Nullable CallerCertificate certificate) {
        this.certificate = certificate;
        this.routes = routes;
        this.limits = limits;
        this.shares = shares;
        this.lobby = lobby;
        this.party = shares.of(null);
        this.holder = party;
        this.channel = channel;
        this.decoder = decoder;
        this.reads = shares.readQueueOf(channel.eventLoop());
        this.responses = new ResponseWriter(channel, limits.idle(), decoder, this::answerLeft);
        this.deadline = new ReadDeadline(limits, System.nanoTime());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        lobby.enter(channel);
        long period = limits.patience().toNanos() / 4;
        Future<?> watch =
                channel.eventLoop().scheduleWithFixedDelay(this::checkTime, period, period, TimeUnit.NANOSECONDS);
        var _ = channel.closeFuture().addListener(_ -> {
            watch.cancel(false);
            decoder.discardTheRest();
            isLast = true;
            dropCurrent();
            chargeHeld(0);
            if (owners.isEmpty()) lobby.leave(channel);
            owners.forEach(owner -> owner.connections().giveBack(1));
            endLoan();
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object decoded) {
        if (isLast) return;
        if (decoded instanceof KnownHead.Repeat repeat) read(repeat);
        else read((HttpObject) decoded);
    }

    private void read(KnownHead.Repeat repeat) {
        if (refuseAgain(repeat)) return;
        int bytes = repeat.body().length;
        boolean isKept = false;
        try {
            beginRequest(Manner.USUAL);
            Exchange exchange = admit(new Request(repeat.head(), channel.eventLoop()), bytes, Manner.USUAL);
            isKept = true;
            exchange.adopt(repeat.body());
            dispatch(exchange);
        } catch (HttpError refusal) {
            refuse(refusal);
        }
        endRequest();
        keepPace(isKept || !shares.isKnown(party), bytes, true);
    }

    private void read(HttpObject part) {
        int bytes = part instanceof HttpContent content ? content.content().readableBytes() : 0;
        boolean isKept = current != null || !shares.isKnown(party);
        try {
            if (part.decoderResult().isFailure()) {
                manner = Manner.LAST;
                throw new HttpError(
                        400, "malformed_request", "this is not HTTP, or its headers are too long or too many");
            }
            if (part instanceof HttpRequest head) begin(head);
            if (current != null && part instanceof HttpContent content) {
                deadline.bodyGrew(content.content().readableBytes(), System.nanoTime());
                current.append(content.content());
            }
            if (current != null && part instanceof LastHttpContent) dispatch(current);
        } catch (HttpError refusal) {
            refuse(refusal);
        }
        if (part instanceof LastHttpContent) endRequest();
        keepPace(isKept, bytes, part instanceof LastHttpContent);
    }

    /// Charges for these bytes, for decoding them, and for the handler as far as it ran here.
    private void keepPace(boolean isKept, int bytes, boolean endsRequest) {
        long now = System.nanoTime();
        long timeNanos = party.timeOn(channel.eventLoop()).took(workingSinceNanos, now);
        workingSinceNanos = now;
        TokenBucket pace = isKept ? party.uploads() : party.discards();
        if (bytes > 0) pace.take(bytes, now);
        long paceNanos = bytes > 0 ? pace.nanosUntilTokens(now) : 0;
        unpausedBytes += bytes;
        if (endsRequest || unpausedBytes >= BYTES_BETWEEN_PAUSES) {
            unpausedBytes = 0;
            pauseFor(Math.max(paceNanos, pauses == 0 && !isLast ? timeNanos : 0));
        } else if (isKept) {
            pauseFor(paceNanos);
        }
    }

    /// No refusal could overtake the answers that it waits for, so a connection that its party cannot afford is ended.
    private void chargeHeld(int bytes) {
        int beyond = channel.isActive() ? Math.max(0, bytes - FREE_HELD_BYTES) : 0;
        if (beyond == heldBytes) return;
        if (heldBytes == 0) holder = party;
        if (beyond < heldBytes) {
            holder.bytes().giveBack(heldBytes - beyond);
        } else if (!holder.bytes().tryTake(beyond - heldBytes)) {
            IoThreads.hangUp(channel);
            return;
        }
        heldBytes = beyond;
    }

    private void beginRequest(Manner ifRefused) {
        isInBody = true;
        deadline.requestBegan(System.nanoTime());
        manner = ifRefused;
    }

    private void begin(HttpRequest decoded) {
        Manner asked = Manner.of(decoded);
        boolean awaitsContinue = HttpUtil.is100ContinueExpected(decoded);
        beginRequest(asked.last());
        Head.checkFraming(decoded);
        // A caller that waits for "100 Continue" and is refused may or may not send its body.
        if (!awaitsContinue) manner = asked;
        var request = new Request(decoded, channel.eventLoop());
        long length =
                HttpUtil.isTransferEncodingChunked(decoded) ? Door.CHUNKED : HttpUtil.getContentLength(decoded, 0L);
        admit(request, length, asked);
        if (manner.equals(Manner.USUAL) && shares.isKnown(party)) decoder.know(request.head());
        if (awaitsContinue) responses.sendContinue();
    }

    /// Makes it the current one.
    ///
    /// @param length of its body, or [Door#CHUNKED]
    private Exchange admit(Request request, long length, Manner asked) {
        String named = routes.partyOf(request);
        if (certificate != null) {
            // A token without a certificate must not use up its party's share.
            party = shares.of(null);
            certificate.require(request, named);
        }
        party = shares.of(named);
        boolean isKnown = shares.isKnown(party);
        boolean isFirst = isKnown && owners.isEmpty();
        boolean isFresh = isFirst && lender == null;
        boolean lacksConnection = isFirst && !tryTakeConnection();
        if (lacksConnection) manner = manner.last();
        Routes.Handler handler = routes.admit(request);
        if (request.work() == Work.OPERATING) party = shares.operatorOf(party);
        boolean isOnLoan = lacksConnection && request.work().mayReply() && tryBorrowConnection();
        if (isOnLoan) request.takeOnlyAsReply();
        else if (lacksConnection) takeConnection();
        if (isKnown && request.work() == Work.READ) {
            party = shares.readerOf(party);
            if (isFirst) takeConnection();
        }
        if (isFresh) Departure.requireFresh(channel, request.timeLimit());
        var exchange = new Exchange(request, handler, party, limits.bodyBytes());
        current = exchange;
        exchange.makeRoom(length);
        exchange.passDoor(channel, length, freeNanos());
        if (isKnown) exchange.chargeOverhead();
        else countUncharged();
        holdsBackTheNext |= exchange.isCostly() || isOnLoan;
        if (exchange.isCostly()) channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BYTES);
        if (!lacksConnection || isOnLoan) manner = asked;
        return exchange;
    }

    private long freeNanos() {
        return answeredNanos.isEmpty() ? Long.MAX_VALUE : System.nanoTime() - answeredNanos.getAsLong();
    }

    private void takeConnection() {
        if (tryTakeConnection()) return;
        manner = manner.last();
        throw Exchange.overloaded("connections fill its share");
    }

    private boolean tryTakeConnection() {
        if (!party.connections().tryTake(1)) return false;
        owners.add(party);
        lobby.leave(channel);
        endLoan();
        return true;
    }

    private boolean tryBorrowConnection() {
        if (lender != null) return true;
        Quota spare = shares.connectionsForReplies(party);
        if (!spare.tryTake(1)) return false;
        lender = spare;
        lobby.leave(channel);
        return true;
    }

    private void endLoan() {
        if (lender != null) lender.giveBack(1);
        lender = null;
    }

    private void dispatch(Exchange exchange) {
        if (isDraining && decoder.heldBytes() == 0) manner = manner.last();
        CompletionStage<Response> answer = exchange.start(channel, reads, limits.patience(), this::endPause);
        if (exchange.isPutOff()) pause();
        current = null;
        responses.enqueue(answer, exchange, manner);
        RepeatedRefusal.Offer offer = exchange.request().refusalOnOffer();
        if (offer == null) return;
        refused = new Refused(exchange.request(), party, offer);
        refusedNanos = System.nanoTime();
    }

    /// See [RepeatedRefusal].
    private boolean refuseAgain(KnownHead.Repeat next) {
        Refused last = refused;
        if (last == null || !last.request.head().equals(next.head())) return false;
        if (isDraining || responses.outstanding() > 0 || !channel.isWritable()) return false;
        if (!last.offer.isRefused().test(next.body())) return false;
        long unreadNanos = Math.min(freeNanos(), Departure.unreadNanos(channel));
        if (last.party.door().admitsAnother(last.request, next.body().length, unreadNanos)) return false;
        last.offer.refusal().send(channel);
        refusedNanos = System.nanoTime();
        deadline.requestEnded(refusedNanos);
        answeredNanos = OptionalLong.of(refusedNanos);
        party = last.party;
        keepPace(true, next.body().length, true);
        return true;
    }

    private void refuse(HttpError refusal) {
        dropCurrent();
        countUncharged();
        if (!manner.keepAlive()) readNoMore();
        responses.refuse(refusal, manner);
    }

    private void dropCurrent() {
        if (current != null) current.release();
        current = null;
    }

    private void countUncharged() {
        holdsBackTheNext = true;
        uncharged.take(1, System.nanoTime());
    }

    private void endRequest() {
        isInBody = false;
        deadline.requestEnded(System.nanoTime());
        if (!manner.keepAlive()) readNoMore();
        if (isLast) return;
        if (holdsBackTheNext) pauseFor(uncharged.nanosUntilTokens(System.nanoTime()));
        if (responses.outstanding() == 0) holdsBackTheNext = false;
        if (mustWait()) decoder.pause();
    }

    private void pauseFor(long nanos) {
        if (nanos == 0) return;
        if (current != null) current.waitsForServer();
        pause();
        var _ = channel.eventLoop().schedule(this::endPause, nanos, TimeUnit.NANOSECONDS);
    }

    private void pause() {
        pauses++;
        decoder.pause();
    }

    private void readNoMore() {
        isLast = true;
        decoder.discardTheRest();
    }

    private boolean mustWait() {
        if (pauses > 0) return true;
        if (isInBody) return false;
        return responses.outstanding() >= (holdsBackTheNext ? 1 : MAX_PIPELINED) || !channel.isWritable();
    }

    private void endPause() {
        pauses--;
        resumeIfFree();
    }

    private void answerLeft() {
        long now = System.nanoTime();
        answeredNanos = OptionalLong.of(now);
        deadline.restart(now);
        if (decoder.isPaused()) IoThreads.execute(channel.eventLoop(), this::resumeIfFree);
    }

    private void resumeIfFree() {
        if (!decoder.isPaused() || isLast || mustWait()) return;
        if (!isInBody) holdsBackTheNext = false;
        workingSinceNanos = System.nanoTime();
        decoder.resume(channel.pipeline().context(decoder));
        chargeHeld(decoder.heldBytes());
    }

    /// The answer to the last request that has begun to come will end the connection.
    void drain() {
        isDraining = true;
        if (isBetweenRequests() && responses.endWithTheLatest()) readNoMore();
    }

    void closeIfIdle() {
        if (isBetweenRequests() && responses.outstanding() == 0 && !isLast) IoThreads.hangUp(channel);
    }

    private boolean isBetweenRequests() {
        return !deadline.isInRequest() && decoder.heldBytes() == 0;
    }

    /// See [ResponseWriter#waiting].
    List<Exchange> waiting() {
        return responses.waiting();
    }

    /// The caller's clock runs only while the server owes it nothing.
    private void checkTime() {
        long now = System.nanoTime();
        if (now - refusedNanos > REFUSAL_KEPT_NANOS) refused = null;
        if (responses.isStalled(now)) {
            IoThreads.hangUp(channel);
        } else if (responses.outstanding() == 0 && deadline.hasPassed(now)) {
            manner = Manner.LAST;
            if (current == null) IoThreads.hangUp(channel);
            else refuse(new HttpError(408, "request_timeout", "the body came too slowly; this request did nothing"));
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        IoThreads.execute(channel.eventLoop(), this::resumeIfFree);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == PausingDecoder.Event.BYTES) {
            workingSinceNanos = System.nanoTime();
            deadline.bytesCame(workingSinceNanos);
        }
        if (event == PausingDecoder.Event.HELD) chargeHeld(decoder.heldBytes());
        if (event != PausingDecoder.Event.END) return;
        dropCurrent();
        readNoMore();
        responses.closeWhenDone();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.log(Level.DEBUG, "HTTP connection failed", cause);
        IoThreads.hangUp(channel);
    }
}
