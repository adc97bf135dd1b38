package meridian.transport.network;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// The streams of one connection: how a gateway joins and leaves it, and whose each frame is. Numbers only grow, so a
/// frame that was on its way when its stream ended is known for what it is. Confined to the connection's thread, apart
/// from [#isOnly].
final class Streams {
    private final Connection connection;
    private final Stream first;
    private final Supplier<Stream.Owner> owners;
    private final List<Stream> all = new CopyOnWriteArrayList<>();
    private int newest;
    private int reading;

    /// @param owners gives the owner of the first stream, and of each that the peer adds
    Streams(Connection connection, Handshake handshake, Supplier<Stream.Owner> owners) {
        this.connection = connection;
        this.owners = owners;
        first = new Stream(connection, 0, handshake, owners.get());
    }

    void start() {
        add(first);
    }

    /// The one for which the connection was made. It is like any other once it has opened.
    Stream first() {
        return first;
    }

    int count() {
        return all.size();
    }

    boolean isOnly(Stream stream) {
        return all.equals(List.of(stream));
    }

    private Stream add(Stream stream) {
        newest = stream.number();
        all.add(stream);
        stream.handshake().endpoint().track(stream);
        return stream;
    }

    /// Asks for a stream for another gateway of this process. Its key signs the connection's TLS key, which is the
    /// proof that the first one's gave in the certificate.
    Stream join(Handshake handshake, Stream.Owner owner, PublicKey calleeKey) {
        Stream stream = add(new Stream(connection, newest + 1, handshake, owner));
        try {
            handshake.checkCallee(calleeKey);
            byte[] proof = handshake
                    .endpoint()
                    .tls()
                    .endorse(first.handshake().endpoint().tls());
            stream.send(Frames.of(out -> out.put(handshake.ownHello()).bytes(proof)));
        } catch (Refusal refusal) {
            stream.close(refusal.reason());
        }
        return stream;
    }

    void receive(int header, ByteBuffer payload) throws CertificateException {
        if (header == Frames.PING) return;
        Stream stream = current();
        Stream.Remote from = stream == null ? null : stream.remote();
        if (Frames.isSwitch(header)) {
            if (!first.handshake().fromGateway()) throw new Refusal("malformed_frame", "a node shares no connection");
            reading = Frames.switchedTo(header);
        } else if (stream == null) {
            if (header > 0 && reading > newest && !first.handshake().dialled()) admit(payload);
        } else if (header == Frames.END) {
            end(stream, Connection.HUNG_UP);
        } else if (header < 0) {
            stream.invited(Frames.invitedLane(header));
        } else if (from == null) {
            open(stream, new Stream.Remote(new Reader(payload).whole(Hello::read), connection.peerKey()));
        } else {
            stream.deliver(from, payload);
        }
    }

    private @Nullable Stream current() {
        for (Stream stream : all) {
            if (stream.number() == reading) return stream;
        }
        return null;
    }

    private void admit(ByteBuffer payload) throws CertificateException {
        Peer dialler = requireNonNull(first.remote()).hello().sender();
        if (!first.handshake().endpoint().mayJoin(dialler, first.handshake().lane()))
            throw new Refusal("greedy", "the peer asks for too many streams");
        var in = new Reader(payload);
        Hello hello = Hello.read(in);
        PublicKey key = connection.endorser(in.whole(rest -> rest.bytes(Hello.MAX_BYTES)));
        open(add(new Stream(connection, reading, first.handshake(), owners.get())), new Stream.Remote(hello, key));
    }

    /// A refusal costs only the stream that it is about.
    private void open(Stream stream, Stream.Remote peer) {
        try {
            stream.open(peer);
        } catch (Refusal refusal) {
            stream.refuse(refusal);
            end(stream, refusal.reason());
        }
    }

    /// The connection goes with its last stream.
    void end(Stream stream, String reason) {
        if (isOnly(stream)) {
            connection.close(reason);
        } else if (all.remove(stream)) {
            stream.send(Frames.end());
            stream.ended(reason);
        }
    }

    void endAll(String reason) {
        List<Stream> ended = List.copyOf(all);
        all.clear();
        ended.forEach(stream -> stream.ended(reason));
    }

    /// The frame's own bank pays if it can. Otherwise a neighbour does, since a bank may have spent its share on
    /// another connection, and that must not stop this one.
    void chargeReading(long bytes) {
        long nowNanos = System.nanoTime();
        Stream payer = current();
        if (payer == null || waitOf(payer, nowNanos) > 0) payer = soonestToPay(nowNanos);
        TokenBucket rate = payer.readingRate();
        if (rate != null) rate.take(bytes, nowNanos);
    }

    long nanosUntilReading() {
        long nowNanos = System.nanoTime();
        return waitOf(soonestToPay(nowNanos), nowNanos);
    }

    private Stream soonestToPay(long nowNanos) {
        Stream soonest = null;
        for (Stream stream : all) {
            if (soonest == null || waitOf(stream, nowNanos) < waitOf(soonest, nowNanos)) soonest = stream;
        }
        return soonest == null ? first : soonest;
    }

    private static long waitOf(Stream stream, long nowNanos) {
        TokenBucket rate = stream.readingRate();
        return rate == null ? 0 : rate.nanosUntilTokens(nowNanos);
    }

    boolean isUrgent() {
        for (Stream stream : all) {
            if (stream.isUrgent()) return true;
        }
        return false;
    }

    void chargeBuffers() {
        all.forEach(Stream::chargeBuffers);
    }

    /// The shortest queue goes first, so a small bank does not wait for a large one's backlog.
    void writable() {
        all.stream().sorted(Comparator.comparingLong(Stream::unsentBytes)).forEach(Stream::writable);
    }
}
