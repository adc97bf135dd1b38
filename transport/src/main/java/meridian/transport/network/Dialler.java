package meridian.transport.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Lane;
import meridian.protocol.roster.Address;
import meridian.transport.io.Addresses;
import meridian.transport.io.HostNames;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// Keeps one lane to one node connected, from its first use until the node is forgotten. Its state is confined to its
/// outbox's thread.
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
final class Dialler implements Stream.Owner, SharedConnections.Waiter {
    /// The kernel would repeat an unanswered SYN after 1, 3, 7 and 15 s. Starting over keeps that at one second.
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    /// A peer can ask for a new attempt by dialling in, so that skips a pause only this often.
    private static final int HURRIES_PER_SECOND = 1;

    private static final Duration HURRY_BURST = Duration.ofSeconds(8);

    private enum State {
        IDLE,
        WAITING,
        DIALLING,
        OPEN,
        HANGING_UP
    }

    private final Endpoint endpoint;
    private final RemoteNode node;
    private final Lane lane;
    private final Outbox outbox;
    private final SharedConnections shared;
    private final AddressRound round = new AddressRound();
    private final Backoff backoff = new Backoff();
    private final TokenBucket hurries = new TokenBucket(HURRIES_PER_SECOND, HURRY_BURST, System.nanoTime());

    private State state = State.IDLE;
    private @Nullable Stream stream;

    /// While others may be waiting for its attempt.
    private SharedConnections.@Nullable Route dialled;

    private long attempts;
    private long openedNanos;
    private boolean retryAtOnce;

    Dialler(Endpoint endpoint, RemoteNode node, Lane lane) {
        this.endpoint = endpoint;
        this.node = node;
        this.lane = lane;
        this.outbox = new Outbox(
                endpoint.threadFor(node.peer(), lane),
                lane,
                endpoint.traffic(lane),
                endpoint.claimForFramesTo(node.peer()),
                this::dialIfIdle);
        this.shared = endpoint.threads().sharedOn(outbox.thread());
    }

    void send(ByteBuffer frame) {
        outbox.offer(frame);
    }

    /// Connects although there is nothing to send yet.
    void open() {
        execute(this::dialIfIdle);
    }

    /// There is reason to think that a connection would succeed now.
    void hurry() {
        execute(() -> {
            if (state == State.IDLE && outbox.hasFrames()) dial();
            else if (state == State.WAITING && mayHurry()) dial();
            else if (state == State.DIALLING && !retryAtOnce) retryAtOnce = mayHurry();
        });
    }

    /// The node has shown itself in this session, so a connection to an earlier one is dead, reset or not.
    void dropUnless(long session) {
        execute(() -> {
            Stream.Remote remote = stream == null ? null : stream.remote();
            if (remote != null && remote.hello().session() != session) redial("restarted: the peer has restarted");
        });
    }

    void moved() {
        execute(() -> redial("moved: the peer has a new address"));
    }

    private boolean mayHurry() {
        return hurries.tryTake(1, System.nanoTime());
    }

    private void redial(String reason) {
        if (stream == null) return;
        retryAtOnce = retryAtOnce || mayHurry();
        stream.close(reason);
    }

    private void dialIfIdle() {
        if (state == State.IDLE) dial();
    }

    private void dial() {
        if (!endpoint.isRunning()) return;
        attempts++;
        Address address = endpoint.directory().addressOf(node.peer());
        if (address == null) {
            outbox.detach();
            state = State.IDLE;
            return;
        }
        if (state == State.IDLE) node.inUse();
        state = State.DIALLING;
        InetSocketAddress literal = Addresses.literal(address);
        if (literal != null) connect(literal);
        else lookUpAndConnect(address);
    }

    private void lookUpAndConnect(Address name) {
        HostNames.SYSTEM
                .addressesOf(name.host())
                .thenAccept(addresses -> execute(() -> {
                    if (addresses.isEmpty()) unreachable("the host " + name.host() + " is unknown");
                    else connect(new InetSocketAddress(round.next(addresses, node.reachedAt()), name.port()));
                }));
    }

    private void connect(InetSocketAddress address) {
        var route = new SharedConnections.Route(endpoint.ledger(), node.peer(), address, lane);
        Connection open = shared.openTo(route);
        if (open != null) stream = open.join(handshake(), this);
        else if (shared.dialOrWait(route, this)) connectAnew(route);
    }

    @Override
    public void tryAgain() {
        round.takeBack();
        execute(this::dial);
    }

    private void connectAnew(SharedConnections.Route route) {
        dialled = route;
        ChannelFuture attempt = IoThreads.dialler(outbox.thread(), _ -> {})
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .connect(route.address());
        attempt.addListener(_ -> execute(() -> {
            if (attempt.isSuccess()) begin(attempt.channel());
            else couldNotConnect(attempt.cause());
        }));
    }

    /// Netty reports its own timeout as a kind of refusal.
    private void couldNotConnect(Throwable cause) {
        unreachable(String.valueOf(cause.getMessage()));
        boolean isRefusal = cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
        if (isRefusal && lane == Lane.VOTES && endpoint.isRunning())
            endpoint.receiver().refused(node.peer());
    }

    private void begin(Channel channel) {
        stream = Connection.dial(handshake(), channel, this);
    }

    private Handshake handshake() {
        return Handshake.dialling(endpoint, node.peer(), lane);
    }

    /// Tells those who wait for this attempt how it ended.
    private void report(Consumer<SharedConnections.Route> outcome) {
        SharedConnections.Route route = dialled;
        dialled = null;
        if (route != null) outcome.accept(route);
    }

    @Override
    public void opened(Stream opened, Hello hello) {
        report(route -> shared.opened(route, opened.connection()));
        state = State.OPEN;
        openedNanos = System.nanoTime();
        retryAtOnce = false;
        outbox.attach(opened);
        node.reached(round.reached());
        node.laneUp(lane);
        hangUpWhenForgotten(opened);
    }

    private void hangUpWhenForgotten(Stream opened) {
        Runnable check = () -> {
            if (!opened.equals(stream)) return;
            if (node.isForgotten() && !outbox.hasFrames()) hangUp(opened);
            else hangUpWhenForgotten(opened);
        };
        outbox.thread().schedule(check, RemoteNode.FORGET_AFTER.toNanos(), TimeUnit.NANOSECONDS);
    }

    /// The receiver is not told, because the next message opens the lane again.
    private void hangUp(Stream opened) {
        state = State.HANGING_UP;
        outbox.keepForNextConnection();
        opened.close("closed: it is not in use");
    }

    @Override
    public void invited(Lane other) {
        node.open(other);
    }

    @Override
    public void closed(Stream closed, String reason) {
        stream = null;
        if (!closed.connection().wasAnswered()) {
            unanswered(reason);
        } else if (state != State.HANGING_UP) {
            report(shared::refused);
            failed(reason, backoff.afterHandshake(state == State.OPEN ? System.nanoTime() - openedNanos : 0));
        } else {
            state = State.IDLE;
            if (outbox.hasFrames()) dial();
        }
    }

    private void unreachable(String detail) {
        unanswered("unreachable: " + detail);
    }

    @Override
    public void unanswered(String reason) {
        if (endpoint.isRunning()) report(route -> shared.unanswered(route, reason));
        else report(shared::refused);
        failed(reason, backoff.afterNoAnswer(node.isUrgent()));
    }

    private void failed(String reason, long pauseMillis) {
        if (!retryAtOnce) outbox.detach();
        else outbox.keepForNextConnection();
        state = State.WAITING;
        if (!endpoint.isRunning()) return;
        long failedAttempt = attempts;
        Runnable retry = () -> {
            if (attempts == failedAttempt) dial();
        };
        outbox.thread().schedule(retry, retryAtOnce ? 0 : pauseMillis, TimeUnit.MILLISECONDS);
        retryAtOnce = false;
        node.laneDown(lane, reason);
    }

    private void execute(Runnable task) {
        IoThreads.execute(outbox.thread(), task);
    }
}
