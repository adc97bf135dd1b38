package meridian.transport.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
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
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.transport.io.IoThreads;
import meridian.transport.process.Fatal;
import org.jspecify.annotations.Nullable;

/// One TLS connection: the exchange of hellos, then frames, and the pings that show whether it is still alive.
/// Confined to its channel's thread, apart from [#close].
final class Connection extends ByteToMessageDecoder {
    private static final System.Logger LOG = System.getLogger(Connection.class.getName());

    /// Silence is counted in ticks and not in time, so that a pause of our own is not held against the peer.
    private static final long TICK_MILLIS = 500;

    private static final int SILENT_TICKS = 6;

    private static final long UNHURRIED_MILLIS = 100;
    private static final int HANDSHAKE_TICKS = 20;

    /// A gateway sends batches but no blocks, and each bank may have several connections half read.
    private static final int GATEWAY_MESSAGE_BYTES = 4 * Limits.BATCH_BYTES;

    /// A connection that holds less is not charged, so ordinary traffic takes no lock.
    private static final int FREE_BUFFER_BYTES = 64 << 10;

    /// Charged on top of a message's size, so that small messages are bounded by count.
    private static final int MESSAGE_COST_BYTES = 1024;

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

    private final Handshake handshake;
    private final Endpoint endpoint;
    private final Channel channel;
    private final Traffic traffic;
    private final Owner owner;
    private final SslHandler tls;

    private volatile @Nullable Remote remote;
    private volatile @Nullable String closeReason;
    private volatile @Nullable Future<?> ticker;
    private @Nullable TokenBucket readingRate;
    private Runnable onWritable = () -> {};
    private int silentTicks;
    private boolean wrote;
    private boolean answered;
    private boolean moving;
    private long unsentBytes;
    private long chargedBytes;

    private Connection(Handshake handshake, Channel channel, Owner owner) {
        this.handshake = handshake;
        this.endpoint = handshake.endpoint();
        this.channel = channel;
        this.traffic = endpoint.traffic(handshake.lane());
        this.owner = owner;
        this.tls = endpoint.tls().newHandler(channel, handshake.dialled());
    }

    /// Starts on a connected channel, from the channel's thread.
    @SuppressWarnings("FutureReturnValueIgnored")
    static Connection dial(Handshake handshake, Channel channel, Owner owner) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(handshake.preamble().encoded()));
        var connection = new Connection(handshake, channel, owner);
        connection.start();
        return connection;
    }

    /// Starts on a channel whose preamble has been read, from the channel's thread.
    static void accept(Endpoint endpoint, Channel channel, Preamble preamble, Owner owner) {
        new Connection(Handshake.answering(endpoint, preamble), channel, owner).start();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void start() {
        startTicking();
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(256 << 10, 512 << 10));
        channel.pipeline().addLast(tls, this);
        endpoint.track(this);
        channel.closeFuture().addListener(_ -> execute(this::ended));
    }

    /// Whether the other end got as far as a TLS handshake.
    boolean wasAnswered() {
        return answered;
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
        stopTicking();
        endpoint.forget(this);
        String reason = Objects.requireNonNullElse(closeReason, "closed: the peer hung up");
        closeReason = reason; // Nothing that is still buffered may be decoded now.
        chargeBuffers();
        owner.closed(this, reason);
    }

    private void startTicking() {
        ticker =
                channel.eventLoop().scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void stopTicking() {
        Future<?> running = ticker;
        if (running != null) running.cancel(false);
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
        if (event instanceof SslHandshakeCompletionEvent completion) {
            answered = completion.isSuccess();
            if (!answered) {
                close("tls_failed: " + completion.cause());
            } else if (handshake.dialled()) {
                handshake.checkCallee(peerKey());
                send(Frames.of(handshake.ownHello()));
            }
        }
        super.userEventTriggered(context, event);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        if (remote != null) silentTicks = 0; // Any byte counts: a large frame may take long on a slow link.
        super.channelRead(context, bytes);
        if (readingRate != null && channel.config().isAutoRead()) paceReading(readingRate);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
            throws SSLException, CertificateException {
        if (closeReason != null) in.skipBytes(in.readableBytes());
        if (in.readableBytes() < Frames.HEADER_BYTES) return;
        if (moving) throw new Refusal("malformed_frame", "the caller did not wait for an answer to its hello");
        Remote from = remote;
        int header = in.getInt(in.readerIndex());
        if (header > maxPayloadBytes(from)) {
            throw new Refusal("malformed_frame", "a length of " + header + " is over the limit");
        }
        int length = Math.max(header, 0);
        if (in.readableBytes() < Frames.HEADER_BYTES + length) return;
        ByteBuffer payload = in.nioBuffer(in.readerIndex() + Frames.HEADER_BYTES, length);
        in.skipBytes(Frames.HEADER_BYTES + length);
        if (readingRate != null) readingRate.take(MESSAGE_COST_BYTES + length, System.nanoTime());
        if (from == null) greet(payload);
        else if (header > 0) deliver(from, payload);
        else if (header != Frames.PING) owner.invited(Frames.invitedLane(header));
    }

    private static int maxPayloadBytes(@Nullable Remote from) {
        if (from == null) return Hello.MAX_BYTES;
        return from.hello.sender() instanceof Peer.Gateway ? GATEWAY_MESSAGE_BYTES : Limits.MESSAGE_BYTES;
    }

    private PublicKey peerKey() throws SSLException, CertificateException {
        return Endorsement.identityOf(
                (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    }

    private void greet(ByteBuffer payload) throws SSLException, CertificateException {
        var peer = new Remote(new Reader(payload).whole(Hello::read), peerKey());
        handshake.check(peer.hello, peer.key);
        if (handshake.dialled()) open(peer);
        else leaveLobby(peer);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
    private void leaveLobby(Remote caller) {
        moving = true;
        stopTicking();
        channel.config().setAutoRead(false);
        EventLoop thread = endpoint.threadFor(caller.hello.sender(), handshake.lane());
        channel.deregister()
                .addListener(_ -> thread.register(channel).addListener(moved -> {
                    // The caller may hang up while its connection is between the two threads.
                    if (moved.isSuccess() && channel.isOpen()) arrive(caller);
                    else close("closed: the peer hung up");
                }));
    }

    private void arrive(Remote caller) {
        moving = false;
        startTicking();
        try {
            open(caller);
            channel.config().setAutoRead(true);
        } catch (RuntimeException e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void open(Remote peer) {
        silentTicks = 0;
        remote = peer;
        // The directory may have changed since the check, before this connection could be found by its key.
        handshake.check(peer.hello, peer.key);
        readingRate = endpoint.readingRate(peer.hello.sender(), handshake.lane());
        owner.opened(this, peer.hello);
    }

    /// Answers the hello of a peer that dialled in. It must be the first thing written.
    void welcome() {
        send(Frames.of(handshake.ownHello()));
    }

    /// The outbox holds this much for the peer.
    void unsent(long bytes) {
        unsentBytes = bytes;
        chargeBuffers();
    }

    private void chargeBuffers() {
        Remote peer = remote;
        // A closed channel says that it is endlessly far from writable.
        boolean isClosed = closeReason != null || !channel.isActive();
        long heldBytes = isClosed ? 0 : unsentBytes + channel.bytesBeforeWritable() + actualReadableBytes();
        long bytes = heldBytes < FREE_BUFFER_BYTES ? 0 : heldBytes;
        if (peer == null || bytes == chargedBytes) return;
        if (chargedBytes == 0 && !endpoint.directory().isOneOfMany(peer.hello.sender())) return;
        chargedBytes = bytes;
        endpoint.buffered(peer.hello.sender(), this, bytes);
    }

    private void deliver(Remote from, ByteBuffer payload) {
        int bytes = payload.remaining();
        traffic.receivedMessages.increment();
        traffic.receivedBytes.add(Frames.HEADER_BYTES + bytes);
        if (!endpoint.receiver().wants(from.hello.sender(), handshake.lane())) return;
        Message message = Messages.decode(payload);
        if (message.lane() != handshake.lane()) throw new Refusal("malformed_message", "it belongs on another lane");
        endpoint.receiver().receive(from.hello.sender(), message);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void paceReading(TokenBucket rate) {
        long pauseNanos = closeReason == null ? rate.nanosUntilTokens(System.nanoTime()) : 0;
        channel.config().setAutoRead(pauseNanos == 0);
        if (pauseNanos > 0) channel.eventLoop().schedule(() -> paceReading(rate), pauseNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes(); // The inherited version would also read on while reading is paused.
        chargeBuffers();
        Remote from = remote;
        if (from == null || !channel.config().isAutoRead()) return;
        if (!endpoint.receiver().isUrgent(from.hello.sender(), handshake.lane())) readLater();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void readLater() {
        channel.config().setAutoRead(false);
        channel.eventLoop().schedule(() -> channel.config().setAutoRead(true), UNHURRIED_MILLIS, TimeUnit.MILLISECONDS);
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
        if (cause instanceof Refusal refusal && !handshake.dialled() && closeReason == null && !wrote) {
            send(Frames.of(handshake.ownHello().refusing(refusal.code())));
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
