package meridian.transport.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.transport.io.IoThreads;
import meridian.transport.loop.Backlog;
import meridian.transport.process.Fatal;
import org.jspecify.annotations.Nullable;

/// One TLS connection: the exchange of hellos, then frames, and the pings that show whether it is still alive.
/// Confined to its channel's thread, apart from [#close].
final class Connection extends ByteToMessageDecoder {
    private static final System.Logger LOG = System.getLogger(Connection.class.getName());

    /// Silence is counted in ticks and not in time, so that a pause of our own is not held against the peer.
    private static final long TICK_MILLIS = 500;

    private static final int SILENT_TICKS = 6;
    private static final int HANDSHAKE_TICKS = 20;
    private static final long BACKLOG_BYTES = 8 << 20;

    /// A gateway sends batches but no blocks, and each bank may have several connections half read.
    private static final int GATEWAY_MESSAGE_BYTES = 4 * Limits.BATCH_BYTES;

    /// Charged on top of a message's size, so that small messages are bounded by count.
    private static final int MESSAGE_COST_BYTES = 2048;

    /// What a connection reports to whoever made it, always on the channel's thread.
    interface Owner {
        /// Both hellos have passed their checks. It may still throw a [Refusal].
        void opened(Connection connection, Hello hello);

        /// Called once, also if it never opened.
        void closed(Connection connection, String reason);

        default void invited(Lane lane) {}
    }

    /// Who is at the other end.
    record Remote(Hello hello, PublicKey key) {}

    private final Endpoint endpoint;
    private final Channel channel;
    private final Lane lane;
    private final Traffic traffic;
    private final Owner owner;
    private final boolean dialled;
    private final SslHandler tls;
    private final Backlog backlog;
    private final Future<?> ticker;

    private volatile @Nullable Remote remote;
    private volatile @Nullable String closeReason;
    private Runnable onWritable = () -> {};
    private int silentTicks;
    private boolean wrote;

    private Connection(Endpoint endpoint, Channel channel, Lane lane, boolean dialled, Owner owner) {
        this.endpoint = endpoint;
        this.channel = channel;
        this.lane = lane;
        this.traffic = endpoint.traffic(lane);
        this.dialled = dialled;
        this.owner = owner;
        this.tls = endpoint.tls().newHandler(channel, dialled);
        this.backlog = new Backlog(BACKLOG_BYTES, () -> execute(this::paceReading));
        this.ticker =
                channel.eventLoop().scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /// Starts TLS on a connected channel, from the channel's thread.
    @SuppressWarnings("FutureReturnValueIgnored")
    static Connection start(Endpoint endpoint, Channel channel, Lane lane, boolean dialled, Owner owner) {
        var connection = new Connection(endpoint, channel, lane, dialled, owner);
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(256 << 10, 512 << 10));
        channel.pipeline().addLast(connection.tls, connection);
        endpoint.track(connection);
        channel.closeFuture().addListener(_ -> connection.execute(connection::ended));
        return connection;
    }

    /// Null until the hellos have been checked.
    @Nullable
    Remote remote() {
        return remote;
    }

    boolean isWritable() {
        return channel.isWritable();
    }

    void onWritable(Runnable action) {
        onWritable = action;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise sends its failure to exceptionCaught.
    void write(ByteBuffer frame) {
        wrote = true;
        channel.write(Unpooled.wrappedBuffer(frame.array(), frame.arrayOffset(), frame.limit()), channel.voidPromise());
    }

    void flush() {
        channel.flush();
    }

    /// May be called from any thread. The first reason given is the one that is reported.
    void close(String reason) {
        if (closeReason == null) closeReason = reason;
        IoThreads.hangUp(channel);
    }

    private void execute(Runnable task) {
        IoThreads.execute(channel.eventLoop(), task);
    }

    private void ended() {
        ticker.cancel(false);
        endpoint.forget(this);
        String reason = Objects.requireNonNullElse(closeReason, "closed: the peer hung up");
        closeReason = reason; // Nothing that is still buffered may be decoded now.
        owner.closed(this, reason);
    }

    private void tick() {
        if (remote == null) {
            if (++silentTicks > HANDSHAKE_TICKS) close("silent: the peer did not finish the handshake");
            return;
        }
        if (channel.config().isAutoRead() && ++silentTicks > SILENT_TICKS) {
            close("silent: nothing heard for " + SILENT_TICKS * TICK_MILLIS + " ms");
        } else if (wrote || !channel.isWritable()) {
            wrote = false;
        } else {
            send(Frames.ping());
        }
    }

    private void send(ByteBuffer frame) {
        write(frame);
        flush();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (!handshake.isSuccess()) close("tls_failed: " + handshake.cause());
            else if (dialled) send(Frames.of(endpoint.hello()));
        }
        super.userEventTriggered(context, event);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        if (remote != null) silentTicks = 0; // Any byte counts: a large frame may take long on a slow link.
        super.channelRead(context, bytes);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
            throws SSLException, CertificateException {
        if (closeReason != null) in.skipBytes(in.readableBytes());
        if (in.readableBytes() < Frames.HEADER_BYTES) return;
        Remote from = remote;
        int header = in.getInt(in.readerIndex());
        if (header > maxPayloadBytes(from)) {
            throw new Refusal("malformed_frame", "a length of " + header + " is over the limit");
        }
        int length = Math.max(header, 0);
        if (in.readableBytes() < Frames.HEADER_BYTES + length) return;
        ByteBuffer payload = in.nioBuffer(in.readerIndex() + Frames.HEADER_BYTES, length);
        in.skipBytes(Frames.HEADER_BYTES + length);
        if (from == null) greet(payload);
        else if (header > 0) deliver(from, payload);
        else if (header != Frames.PING) owner.invited(Frames.invitedLane(header));
    }

    private static int maxPayloadBytes(@Nullable Remote from) {
        if (from == null) return Hello.MAX_BYTES;
        return from.hello.sender() instanceof Peer.Gateway ? GATEWAY_MESSAGE_BYTES : Limits.MESSAGE_BYTES;
    }

    private void greet(ByteBuffer payload) throws SSLException, CertificateException {
        PublicKey key = Endorsement.identityOf(
                (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
        Hello hello = new Reader(payload).whole(Hello::read);
        endpoint.check(hello, key);
        silentTicks = 0;
        remote = new Remote(hello, key);
        // The directory may have changed since the check, before this connection could be found by its key.
        endpoint.check(hello, key);
        owner.opened(this, hello);
    }

    /// Answers the hello of a peer that dialled in. It must be the first thing written.
    void welcome() {
        send(Frames.of(endpoint.hello()));
    }

    private void deliver(Remote from, ByteBuffer payload) {
        int bytes = payload.remaining();
        traffic.receivedMessages.increment();
        traffic.receivedBytes.add(Frames.HEADER_BYTES + bytes);
        if (!endpoint.receiver().wants(from.hello.sender(), lane)) return;
        Message message = Messages.decode(payload);
        backlog.deliver(MESSAGE_COST_BYTES + bytes, () -> endpoint.receiver().receive(from.hello.sender(), message));
        if (backlog.isFull()) paceReading();
    }

    private void paceReading() {
        channel.config().setAutoRead(!backlog.isFull());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes(); // The inherited version would also read on while reading is paused.
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) onWritable.run();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof Error) Fatal.stop(Thread.currentThread(), cause);
        if (cause instanceof Refusal refusal && !dialled && closeReason == null && !wrote) {
            send(Frames.of(endpoint.hello().refusing(refusal.code())));
        }
        close(describe(cause));
    }

    private static String describe(Throwable cause) {
        return switch (cause) {
            case Refusal _ -> String.valueOf(cause.getMessage());
            case MalformedException _ -> "malformed_message: " + cause.getMessage();
            case SSLException _, CertificateException _ -> "tls_failed: " + cause.getMessage();
            case RuntimeException _ -> {
                // Peers may lie, so whatever their bytes provoke costs the connection and not the process.
                LOG.log(Level.ERROR, "the receiver failed on a message", cause);
                yield "receiver_failed: " + cause;
            }
            default -> "closed: " + cause.getMessage();
        };
    }
}
