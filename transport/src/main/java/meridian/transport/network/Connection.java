package meridian.transport.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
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
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.Lane;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.transport.io.IoThreads;
import meridian.transport.process.Fatal;
import org.jspecify.annotations.Nullable;

/// One TLS connection: the first exchange of hellos, then its [Streams]' frames, and the pings that show whether it is
/// still alive. Confined to its channel's thread, apart from [#close] and [#drop].
final class Connection extends ByteToMessageDecoder {
    static final String HUNG_UP = "closed: the peer hung up";

    private static final System.Logger LOG = System.getLogger(Connection.class.getName());

    private static final long UNHURRIED_MILLIS = 100;

    /// After a larger read more may be waiting, and a pause would pile it up at the sender.
    private static final int TRICKLE_BYTES = 16 << 10;

    /// A gateway sends batches but no blocks, and each bank may have several connections half read.
    private static final int GATEWAY_MESSAGE_BYTES = 4 * Limits.BATCH_BYTES;

    /// Each is of up to 64 KiB. Votes are read on the thread that counts them, which a flood must not keep for long.
    private static final int VOTE_READS_PER_TURN = 3;

    /// Charged on top of a message's size, so that small messages are bounded by count.
    private static final int MESSAGE_COST_BYTES = 1024;

    private final Handshake handshake;
    private final Channel channel;
    private final SslHandler tls;
    private final Streams streams;
    private final Silence silence = new Silence();
    private volatile @Nullable String closeReason;
    private volatile @Nullable Future<?> ticker;
    private @Nullable PublicKey peerKey;
    private long readBytes;
    private int writing;
    private boolean greeted;
    private boolean flushPlanned;
    private boolean answered;
    private boolean moving;

    private Connection(Handshake handshake, Channel channel, Supplier<Stream.Owner> owners) {
        this.handshake = handshake;
        this.channel = channel;
        this.tls = handshake.endpoint().tls().newHandler(channel, handshake.dialled());
        this.streams = new Streams(this, handshake, owners);
    }

    /// Starts on a connected channel, from the channel's thread.
    @SuppressWarnings("FutureReturnValueIgnored")
    static Stream dial(Handshake handshake, Channel channel, Stream.Owner owner) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(handshake.preamble().encoded()));
        var connection = new Connection(handshake, channel, () -> owner);
        connection.start();
        return connection.streams.first();
    }

    /// Starts on a channel whose preamble has been read, from the channel's thread.
    static void accept(Endpoint endpoint, Channel channel, Preamble preamble, Supplier<Stream.Owner> owners) {
        new Connection(Handshake.answering(endpoint, preamble), channel, owners).start();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void start() {
        startTicking();
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(256 << 10, 512 << 10));
        if (handshake.lane() == Lane.VOTES) {
            MaxMessagesRecvByteBufAllocator reads = channel.config().getRecvByteBufAllocator();
            reads.maxMessagesPerRead(VOTE_READS_PER_TURN);
        }
        channel.pipeline().addLast(tls, this);
        streams.start();
        channel.closeFuture().addListener(_ -> execute(this::ended));
    }

    /// Adds another gateway's stream to a connection that was dialled and has opened.
    Stream join(Handshake joining, Stream.Owner owner) {
        return streams.join(joining, owner, Objects.requireNonNull(peerKey));
    }

    /// Whether the other end got as far as a TLS handshake.
    boolean wasAnswered() {
        return answered;
    }

    boolean isOpen() {
        return closeReason == null && channel.isActive();
    }

    boolean isWritable() {
        return channel.isWritable();
    }

    /// What is half read or not yet sent. Only while it is open: a closed channel is endlessly far from writable.
    long bufferedBytesPerStream() {
        return (channel.bytesBeforeWritable() + actualReadableBytes()) / streams.count();
    }

    void write(int stream, ByteBuffer frame) {
        if (stream != writing) write(Frames.switchTo(stream));
        writing = stream;
        write(frame);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise sends its failure to exceptionCaught.
    private void write(ByteBuffer frame) {
        silence.wrote();
        channel.write(Unpooled.wrappedBuffer(frame.array(), frame.arrayOffset(), frame.limit()), channel.voidPromise());
    }

    /// Several streams' frames leave as one record, once the thread has done what is already waiting.
    void flush() {
        if (streams.count() == 1) {
            channel.flush();
        } else if (!flushPlanned) {
            flushPlanned = true;
            execute(() -> {
                flushPlanned = false;
                channel.flush();
            });
        }
    }

    /// May be called from any thread. The first reason given is the one that is reported.
    void close(String reason) {
        if (closeReason == null) closeReason = reason;
        IoThreads.hangUp(channel);
    }

    /// Ends one stream. May be called from any thread.
    void drop(Stream stream, String reason) {
        if (streams.isOnly(stream)) close(reason);
        else execute(() -> streams.end(stream, reason));
    }

    private void execute(Runnable task) {
        IoThreads.execute(channel.eventLoop(), task);
    }

    private void ended() {
        stopTicking();
        String reason = Objects.requireNonNullElse(closeReason, HUNG_UP);
        closeReason = reason; // Nothing that is still buffered may be decoded now.
        streams.endAll(reason);
    }

    private void startTicking() {
        ticker = channel.eventLoop()
                .scheduleWithFixedDelay(this::tick, Silence.TICK_MILLIS, Silence.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void stopTicking() {
        Future<?> running = ticker;
        if (running != null) running.cancel(false);
    }

    private void tick() {
        Silence.Limit limit = silenceLimit();
        silence.tick(!greeted || channel.config().isAutoRead());
        if (silence.isPeerGone(limit)) {
            close(
                    greeted
                            ? "silent: nothing heard for " + silence.unheardMillis() + " ms"
                            : "silent: the peer did not finish the handshake");
        } else if (greeted && silence.owesPing(limit) && channel.isWritable()) {
            send(Frames.ping());
            silence.pinged();
        }
    }

    private Silence.Limit silenceLimit() {
        if (hasWatcher()) return Silence.Limit.WATCHER;
        if (!greeted) return Silence.Limit.HANDSHAKE;
        boolean isAmongMany = handshake.endpoint().directory().roster().banks().size() > Roster.FEW_BANKS;
        return handshake.fromGateway() && isAmongMany ? Silence.Limit.SPARING : Silence.Limit.USUAL;
    }

    private boolean hasWatcher() {
        Directory directory = handshake.endpoint().directory();
        Stream.Remote remote = streams.first().remote();
        return directory.isWatcher(handshake.endpoint().self())
                || directory.isWatcher(
                        remote == null ? handshake.callee() : remote.hello().sender());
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
        if (greeted) silence.heard(); // Any byte counts: a large frame may take long on a slow link.
        if (bytes instanceof ByteBuf read) readBytes += read.readableBytes();
        super.channelRead(context, bytes);
        if (greeted && channel.config().isAutoRead()) paceReading();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) throws CertificateException {
        if (closeReason != null) in.skipBytes(in.readableBytes());
        if (in.readableBytes() < Frames.HEADER_BYTES) return;
        if (moving) throw new Refusal("malformed_frame", "the caller did not wait for an answer to its hello");
        int header = in.getInt(in.readerIndex());
        if (header > maxPayloadBytes()) {
            throw new Refusal("malformed_frame", "a length of " + header + " is over the limit");
        }
        int length = Math.max(header, 0);
        if (in.readableBytes() < Frames.HEADER_BYTES + length) return;
        ByteBuffer payload = in.nioBuffer(in.readerIndex() + Frames.HEADER_BYTES, length);
        in.skipBytes(Frames.HEADER_BYTES + length);
        if (greeted) {
            streams.chargeReading(MESSAGE_COST_BYTES + length);
            streams.receive(header, payload);
        } else {
            greet(payload);
        }
    }

    private int maxPayloadBytes() {
        if (!greeted) return Hello.MAX_BYTES;
        return handshake.fromGateway() && !handshake.dialled() ? GATEWAY_MESSAGE_BYTES : Limits.MESSAGE_BYTES;
    }

    /// The identity that the other end's certificate names.
    PublicKey peerKey() throws CertificateException {
        if (peerKey == null) peerKey = Endorsement.identityOf(peerCertificate());
        return peerKey;
    }

    /// The identity that has signed the other end's TLS key in this proof.
    PublicKey endorser(byte[] proof) throws CertificateException {
        return Endorsement.identityOf(proof, peerCertificate());
    }

    private X509Certificate peerCertificate() throws CertificateException {
        try {
            return (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
        } catch (SSLException e) {
            throw new CertificateException(e.getMessage(), e);
        }
    }

    private void greet(ByteBuffer payload) throws CertificateException {
        var peer = new Stream.Remote(new Reader(payload).whole(Hello::read), peerKey());
        handshake.check(peer.hello(), peer.key());
        if (handshake.dialled()) open(peer);
        else leaveLobby(peer);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
    private void leaveLobby(Stream.Remote caller) {
        moving = true;
        stopTicking();
        channel.config().setAutoRead(false);
        EventLoop thread = handshake.endpoint().threadFor(caller.hello().sender(), handshake.lane());
        channel.deregister()
                .addListener(_ -> thread.register(channel).addListener(moved -> {
                    // The caller may hang up while its connection is between the two threads.
                    if (moved.isSuccess() && channel.isOpen()) arrive(caller);
                    else close(HUNG_UP);
                }));
    }

    private void arrive(Stream.Remote caller) {
        moving = false;
        startTicking();
        try {
            open(caller);
            channel.config().setAutoRead(true);
        } catch (RuntimeException e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void open(Stream.Remote peer) {
        silence.heard();
        greeted = true;
        streams.first().open(peer);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void paceReading() {
        long pauseNanos = closeReason == null ? streams.nanosUntilReading() : 0;
        channel.config().setAutoRead(pauseNanos == 0);
        if (pauseNanos > 0) channel.eventLoop().schedule(this::paceReading, pauseNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes(); // The inherited version would also read on while reading is paused.
        streams.chargeBuffers();
        boolean isDrained = readBytes < TRICKLE_BYTES;
        readBytes = 0;
        if (greeted && isDrained && channel.config().isAutoRead() && !streams.isUrgent()) readLater();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void readLater() {
        channel.config().setAutoRead(false);
        channel.eventLoop().schedule(() -> channel.config().setAutoRead(true), UNHURRIED_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) streams.writable();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof Error) Fatal.stop(Thread.currentThread(), cause);
        if (cause instanceof Refusal refusal && closeReason == null)
            streams.first().refuse(refusal);
        close(describe(cause));
    }

    private static String describe(Throwable cause) {
        return switch (cause) {
            case Refusal refusal -> refusal.reason();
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
