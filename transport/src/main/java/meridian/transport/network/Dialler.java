package meridian.transport.network;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import meridian.protocol.roster.Address;
import meridian.transport.io.Addresses;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// Keeps one lane to one node connected, from its first use until the node is forgotten.
/// Retries hardly back off, because service must resume
/// promptly after an outage of any length. Its state is confined to its outbox's thread.
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
final class Dialler implements Connection.Owner {
    private static final long RETRY_MILLIS = 250;

    /// The kernel would repeat an unanswered SYN after 1, 3, 7 and 15 s. Starting over keeps that at one second.
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    /// With nothing to send for this many attempts, it slows down. It never stops: a sender that avoids disconnected
    /// peers would then never learn that this one is back.
    private static final int IDLE_ATTEMPTS = 240;

    private static final long IDLE_RETRY_MILLIS = 1000;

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

    private State state = State.IDLE;
    private @Nullable Connection connection;
    private int idleAttempts;
    private boolean retryAtOnce;

    Dialler(Endpoint endpoint, RemoteNode node, Lane lane) {
        this.endpoint = endpoint;
        this.node = node;
        this.lane = lane;
        this.outbox = new Outbox(endpoint.threads().next(lane, false), lane, endpoint.traffic(lane), this::dialIfIdle);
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
            if (state == State.WAITING || (state == State.IDLE && outbox.hasFrames())) dial();
            else if (state == State.DIALLING) retryAtOnce = true;
        });
    }

    /// The node has shown itself in this session, so a connection to an earlier one is dead, reset or not.
    void dropUnless(long session) {
        execute(() -> {
            Connection.Remote remote = connection == null ? null : connection.remote();
            if (remote != null && remote.hello().session() != session) redial("restarted: the peer has restarted");
        });
    }

    void moved() {
        execute(() -> redial("moved: the peer has a new address"));
    }

    private void redial(String reason) {
        if (connection == null) return;
        retryAtOnce = true;
        connection.close(reason);
    }

    private void dialIfIdle() {
        if (state == State.IDLE) dial();
    }

    private void dial() {
        if (!endpoint.isRunning()) return;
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
        else Thread.startVirtualThread(() -> lookUpAndConnect(address));
    }

    private void lookUpAndConnect(Address name) {
        var address = new InetSocketAddress(name.host(), name.port());
        execute(() -> {
            if (address.isUnresolved()) failed("unreachable: the host " + name.host() + " is unknown");
            else connect(address);
        });
    }

    private void connect(InetSocketAddress address) {
        ChannelFuture attempt = IoThreads.dialler(outbox.thread(), _ -> {})
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .connect(address);
        attempt.addListener(_ -> execute(() -> {
            if (attempt.isSuccess()) begin(attempt.channel());
            else failed("unreachable: " + attempt.cause().getMessage());
        }));
    }

    private void begin(Channel channel) {
        boolean fromGateway = endpoint.hello().sender() instanceof Peer.Gateway;
        channel.writeAndFlush(Unpooled.wrappedBuffer(new Preamble(lane, fromGateway).encoded()));
        connection = Connection.start(endpoint, channel, lane, true, this);
    }

    @Override
    public void opened(Connection opened, Hello hello) {
        if (!hello.sender().equals(node.peer())) {
            throw new Refusal("wrong_address", "the process at this address is " + hello.sender());
        }
        state = State.OPEN;
        idleAttempts = 0;
        retryAtOnce = false;
        outbox.attach(opened);
        node.laneUp(lane);
        hangUpWhenForgotten(opened);
    }

    private void hangUpWhenForgotten(Connection opened) {
        Runnable check = () -> {
            if (!opened.equals(connection)) return;
            if (node.isForgotten() && !outbox.hasFrames()) hangUp(opened);
            else hangUpWhenForgotten(opened);
        };
        outbox.thread().schedule(check, RemoteNode.FORGET_AFTER.toNanos(), TimeUnit.NANOSECONDS);
    }

    /// The receiver is not told, because the next message opens the lane again.
    private void hangUp(Connection opened) {
        state = State.HANGING_UP;
        outbox.keepForNextConnection();
        opened.close("closed: it is not in use");
    }

    @Override
    public void invited(Lane other) {
        node.open(other);
    }

    @Override
    public void closed(Connection closed, String reason) {
        connection = null;
        if (state != State.HANGING_UP) {
            failed(reason);
            return;
        }
        state = State.IDLE;
        if (outbox.hasFrames()) dial();
    }

    private void failed(String reason) {
        idleAttempts = outbox.hasFrames() ? 0 : Math.min(idleAttempts + 1, IDLE_ATTEMPTS);
        if (!retryAtOnce) outbox.detach();
        else outbox.keepForNextConnection();
        state = State.WAITING;
        if (!endpoint.isRunning()) return;
        long pauseMillis = idleAttempts < IDLE_ATTEMPTS ? RETRY_MILLIS : IDLE_RETRY_MILLIS;
        outbox.thread().schedule(this::retry, retryAtOnce ? 0 : pauseMillis, TimeUnit.MILLISECONDS);
        retryAtOnce = false;
        node.laneDown(lane, reason);
    }

    private void retry() {
        if (state == State.WAITING) dial();
    }

    private void execute(Runnable task) {
        IoThreads.execute(outbox.thread(), task);
    }
}
