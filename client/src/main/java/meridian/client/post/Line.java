package meridian.client.post;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The way to one gateway of another bank. A letter arrives at least once, in any order, for as long as both ends live
/// and some relay is honest. A frame that is not acknowledged in time goes again through another relay.
public final class Line {
    private static final int FRAME_BYTES = 64 << 10;
    private static final int WINDOW_BYTES = 2 << 20;
    private static final int MAX_UNSENT_BYTES = 2 * Correspondent.MAX_STANDING_BYTES;
    private static final int MAX_RECEIPTS = 4096;

    private static final long LEAST_PATIENCE_NANOS = 250_000_000;
    private static final long BEHIND_NANOS = 1_000_000_000;
    private static final long DEAD_NANOS = 3_000_000_000L;
    private static final long IDLE_NANOS = 600_000_000_000L;

    private record Sent(List<Letter> letters, int bytes, long nanos) {}

    private final Loop loop;
    private final Relays relays;
    private final Departures departures;
    private final Card card;
    private final OwnKey.Keys keys;
    private final ArrayDeque<Letter> unsent = new ArrayDeque<>();
    private final LinkedHashMap<Long, Sent> unacknowledged = new LinkedHashMap<>();
    private final List<Long> receipts = new ArrayList<>();
    private final long openedNanos;
    private final Way way;
    private int unsentBytes;
    private int unacknowledgedBytes;
    private long highestHeard;
    private long heardNanos;
    private long patienceNanos = LEAST_PATIENCE_NANOS;

    /// Receipts ride with letters. They get a frame of their own only when they have waited a whole tick for one.
    private boolean haveReceiptsWaited;

    /// Since when a frame has been out with no word from the other end.
    private @Nullable Long unansweredNanos;

    Line(Loop loop, Relays relays, Departures departures, Card card, OwnKey.Keys keys, Peer.Node route) {
        this.loop = loop;
        this.relays = relays;
        this.departures = departures;
        this.card = card;
        this.keys = keys;
        way = new Way(loop, relays, route, Long.hashCode(card.box()));
        openedNanos = heardNanos = loop.nanoTime();
    }

    /// Proven by its payment key.
    public int bank() {
        return card.claim().bank();
    }

    /// Sends to this one gateway. The letter is lost if the line ends or is full.
    public void reply(byte[] letter) {
        send(new Letter(letter, loop.nanoTime()));
    }

    Card card() {
        return card;
    }

    /// One on which nothing has come yet may rest on a card that a relay has repeated.
    long silenceNanos() {
        return highestHeard == 0 ? Long.MAX_VALUE : loop.nanoTime() - heardNanos;
    }

    /// The other end is alive, but what it acknowledges has long been waiting.
    boolean isBehind() {
        return !unacknowledged.isEmpty()
                && silenceNanos() < BEHIND_NANOS
                && heardNanos
                                - Math.max(
                                        openedNanos,
                                        unacknowledged
                                                .firstEntry()
                                                .getValue()
                                                .letters
                                                .getFirst()
                                                .queuedNanos)
                        > BEHIND_NANOS;
    }

    /// Whether nothing on it waits for a [#tick].
    boolean isQuiet() {
        return unacknowledged.isEmpty() && receipts.isEmpty();
    }

    boolean hasEnded() {
        long now = loop.nanoTime();
        return unansweredNanos == null ? now - heardNanos > IDLE_NANOS : now - unansweredNanos > DEAD_NANOS;
    }

    void send(Letter letter) {
        if (unsentBytes > MAX_UNSENT_BYTES) return;
        unsent.add(letter);
        unsentBytes += letter.weight();
        departures.plan(this);
    }

    /// The letters in a frame, or none if it is false.
    ///
    /// @throws MalformedException if the other end has sealed nonsense
    List<byte[]> receive(Peer.Node carrier, Parcel.Frame frame) {
        Reader in = keys.open(frame);
        if (in == null) return List.of();
        List<Long> arrived = in.list(MAX_RECEIPTS, Reader::u64);
        List<byte[]> letters = in.whole(rest -> rest.list(FRAME_BYTES, each -> each.bytes(Letter.MAX_BYTES)));
        // Only news counts, or a relay could hold the line to itself with copies.
        boolean isNews = frame.number() > highestHeard;
        if (isNews) {
            highestHeard = frame.number();
            heardNanos = loop.nanoTime();
            unansweredNanos = null;
            way.heardThrough(carrier);
        }
        acknowledged(arrived, isNews);
        if (!letters.isEmpty() && receipts.size() < MAX_RECEIPTS) receipts.add(frame.number());
        return letters;
    }

    private void acknowledged(List<Long> numbers, boolean isNews) {
        boolean wasImpatient = false;
        for (long number : numbers) {
            Sent sent = unacknowledged.remove(number);
            if (sent == null) {
                wasImpatient = isNews;
            } else {
                unacknowledgedBytes -= sent.bytes;
                patienceNanos = 2 * (loop.nanoTime() - sent.nanos);
            }
        }
        patienceNanos =
                Math.clamp(wasImpatient ? 2 * patienceNanos : patienceNanos, LEAST_PATIENCE_NANOS, DEAD_NANOS / 2);
        if (!unsent.isEmpty()) departures.plan(this);
    }

    void tick() {
        boolean isOverdue = !unacknowledged.isEmpty()
                && loop.nanoTime() - unacknowledged.firstEntry().getValue().nanos > patienceNanos;
        way.review(isOverdue);
        if (isOverdue) {
            for (Sent sent : unacknowledged.sequencedValues().reversed())
                sent.letters.reversed().forEach(unsent::addFirst);
            unsentBytes += unacknowledgedBytes;
            unacknowledgedBytes = 0;
            unacknowledged.clear();
            flush();
        }
        if (haveReceiptsWaited) {
            var _ = sendFrame(List.of());
        }
        haveReceiptsWaited = !receipts.isEmpty();
    }

    void flush() {
        long now = loop.nanoTime();
        while (!unsent.isEmpty() && unacknowledgedBytes < WINDOW_BYTES) {
            var letters = new ArrayList<Letter>();
            int bytes = 0;
            while (!unsent.isEmpty() && bytes < FRAME_BYTES) {
                Letter next = unsent.remove();
                unsentBytes -= next.weight();
                if (next.isWithdrawn) continue;
                letters.add(next);
                bytes += next.weight();
            }
            if (letters.isEmpty()) return;
            way.approach();
            unacknowledged.put(sendFrame(letters), new Sent(letters, bytes, now));
            unacknowledgedBytes += bytes;
            if (unansweredNanos == null) unansweredNanos = now;
        }
    }

    private long sendFrame(List<Letter> letters) {
        Parcel.Frame frame = keys.seal(
                plain -> plain.list(receipts, Writer::u64).list(letters, (out, letter) -> out.bytes(letter.bytes)));
        receipts.clear();
        haveReceiptsWaited = false;
        relays.send(way.relay(), bank(), card.box(), frame);
        return frame.number();
    }
}
