package meridian.transport.network;

import java.nio.ByteBuffer;
import java.util.Objects;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.port.Receiver;
import org.jspecify.annotations.Nullable;

/// One lane between two peers that have each proved a key. It has a [Connection] to itself, unless it is one of
/// several gateways' in a process. Confined to the connection's thread, apart from [#close] and [#remote].
final class Stream {

    /// What a stream reports to whoever made it, always on the connection's thread.
    interface Owner {
        /// Both hellos have passed their checks. It may still throw a [Refusal].
        void opened(Stream stream, Hello hello);

        /// Called once, also if it never opened.
        void closed(Stream stream, String reason);

        default void invited(Lane lane) {}
    }

    /// Who is at the other end.
    record Remote(Hello hello, PublicKey key) {}

    private final Connection connection;
    private final int number;
    private final Handshake handshake;
    private final Endpoint endpoint;
    private final Traffic traffic;
    private final Owner owner;
    private volatile @Nullable Remote remote;
    private volatile @Nullable String closeReason;
    private @Nullable TokenBucket readingRate;
    private Runnable onWritable = () -> {};
    private boolean answeredHello;
    private boolean ended;
    private long unsentBytes;
    private long chargedBytes;

    Stream(Connection connection, int number, Handshake handshake, Owner owner) {
        this.connection = connection;
        this.number = number;
        this.handshake = handshake;
        this.endpoint = handshake.endpoint();
        this.traffic = endpoint.traffic(handshake.lane());
        this.owner = owner;
    }

    Connection connection() {
        return connection;
    }

    int number() {
        return number;
    }

    Handshake handshake() {
        return handshake;
    }

    /// Null until the hellos have been checked.
    @Nullable
    Remote remote() {
        return remote;
    }

    /// Null for as fast as the peer sends.
    @Nullable
    TokenBucket readingRate() {
        return readingRate;
    }

    void open(Remote peer) {
        remote = peer;
        // Only after that, or the directory could change before this stream can be found by its key.
        handshake.check(peer.hello, peer.key);
        readingRate = endpoint.readingRate(peer.hello.sender(), handshake.lane());
        owner.opened(this, peer.hello);
    }

    /// Answers the hello of a peer that dialled in. It must be the first thing written.
    void welcome() {
        answer(handshake.ownHello());
    }

    /// Tells a peer that dialled in why it is not welcome, unless it has had its answer.
    void refuse(Refusal refusal) {
        if (!handshake.dialled() && !answeredHello) answer(handshake.ownHello().refusing(refusal.code()));
    }

    private void answer(Hello hello) {
        answeredHello = true;
        send(Frames.of(hello));
    }

    void deliver(Remote from, ByteBuffer payload) {
        if (closeReason != null) return;
        Peer sender = from.hello.sender();
        traffic.receivedMessages.increment();
        traffic.receivedBytes.add(Frames.HEADER_BYTES + payload.remaining());
        Receiver receiver = endpoint.receiver();
        if (!receiver.wants(sender, handshake.lane()) || !receiver.accepts(sender, Messages.kindOf(payload))) return;
        Message message = Messages.decode(payload);
        if (message.lane() != handshake.lane()) throw new Refusal("malformed_message", "it belongs on another lane");
        receiver.receive(sender, message);
    }

    void invited(Lane lane) {
        owner.invited(lane);
    }

    boolean isUrgent() {
        Remote from = remote;
        return from == null || endpoint.receiver().isUrgent(from.hello.sender(), handshake.lane());
    }

    void onWritable(Runnable action) {
        onWritable = action;
    }

    void writable() {
        onWritable.run();
    }

    void write(ByteBuffer frame) {
        connection.write(number, frame);
    }

    void send(ByteBuffer frame) {
        write(frame);
        connection.flush();
    }

    /// The outbox holds this much for the peer.
    void unsent(long bytes) {
        unsentBytes = bytes;
        chargeBuffers();
    }

    long unsentBytes() {
        return unsentBytes;
    }

    void chargeBuffers() {
        Remote peer = remote;
        long heldBytes = ended || !connection.isOpen() ? 0 : unsentBytes + connection.bufferedBytesPerStream();
        long bytes = endpoint.isFreeToBuffer(heldBytes) ? 0 : heldBytes;
        if (peer == null || bytes == chargedBytes) return;
        if (chargedBytes == 0 && !endpoint.directory().isOneOfMany(peer.hello.sender())) return;
        chargedBytes = bytes;
        endpoint.buffered(peer.hello.sender(), this, bytes);
    }

    /// May be called from any thread. The first reason given is the one that is reported.
    void close(String reason) {
        if (closeReason == null) closeReason = reason;
        connection.drop(this, reason);
    }

    void ended(String reason) {
        ended = true;
        endpoint.forget(this);
        chargeBuffers();
        owner.closed(this, Objects.requireNonNullElse(closeReason, reason));
    }
}
