package meridian.client.post;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.PostMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Another bank: the lines to its gateways, and the letters that each of them is to get.
final class Correspondent {
    static final int MAX_STANDING_BYTES = 32 << 20;

    private static final int MAX_LINES = 8;
    private static final int FEW = 16;

    /// A letter that stands for this long may be waiting for a gateway that is not known yet.
    private static final long CALL_NANOS = 200_000_000;

    /// And after this, for one that reaches no standby.
    private static final long DETOUR_NANOS = 2 * CALL_NANOS;

    /// Through each relay. One may cost a signature's check and a key exchange.
    private static final int STRANGERS_PER_SECOND = 16;

    /// After this, all of the bank's gateways race for an answer again.
    private static final long FAVOUR_NANOS = 2_000_000_000;

    private final int bank;
    private final Loop loop;
    private final Relays relays;
    private final Map<Long, Line> lines = new LinkedHashMap<>();
    private final SequencedSet<Letter> standing = new LinkedHashSet<>();
    private final Map<Peer.Node, TokenBucket> strangers = new HashMap<>();
    /// The standing questions that only one line has been given.
    private final SequencedMap<Letter, Line> askedOfOne = new LinkedHashMap<>();

    private @Nullable Line quickest;
    private long wonNanos;
    private int standingBytes;
    private int turn;
    private long nextCallNanos;
    private long knocksUntilMs;

    /// @param turn spreads the pairs of banks over the relays
    Correspondent(int bank, Loop loop, Relays relays, int turn) {
        this.bank = bank;
        this.loop = loop;
        this.relays = relays;
        this.turn = turn;
        nextCallNanos = loop.nanoTime();
    }

    boolean add(Letter letter, boolean isQuestion) {
        if (standingBytes >= MAX_STANDING_BYTES) return false;
        standing.add(letter);
        standingBytes += letter.weight();
        Line only = isQuestion ? favourite() : null;
        if (only == null) {
            for (Line line : lines.values()) line.send(letter);
        } else {
            askedOfOne.put(letter, only);
            only.send(letter);
        }
        return true;
    }

    void repeat(Letter letter) {
        for (Line line : lines.values()) {
            if (line.isBehind()) continue;
            letter.queuedNanos = loop.nanoTime();
            line.send(letter);
        }
    }

    void answered(Letter question, Line by) {
        if (askedOfOne.containsKey(question)) return;
        quickest = by;
        wonNanos = loop.nanoTime();
    }

    private @Nullable Line favourite() {
        return loop.nanoTime() - wonNanos < FAVOUR_NANOS && lines.containsValue(quickest) ? quickest : null;
    }

    private void askTheOthers() {
        while (!askedOfOne.isEmpty()
                && loop.nanoTime() - askedOfOne.firstEntry().getKey().madeNanos > Post.HEAD_START.toNanos()) {
            Map.Entry<Letter, Line> asked = askedOfOne.pollFirstEntry();
            quickest = null;
            for (Line line : lines.values()) {
                if (!line.equals(asked.getValue())) line.send(asked.getKey());
            }
        }
    }

    boolean withdraw(Letter letter) {
        if (!standing.remove(letter)) return false;
        askedOfOne.remove(letter);
        letter.isWithdrawn = true;
        standingBytes -= letter.weight();
        return true;
    }

    boolean isBehind() {
        return standing.size() > FEW
                && !lines.isEmpty()
                && lines.values().stream().allMatch(Line::isBehind);
    }

    void tell(byte[] letter) {
        for (Line line : lines.values()) line.reply(letter);
    }

    @Nullable
    Line line(long box) {
        return lines.get(box);
    }

    boolean admitsStranger(Peer.Node carrier) {
        long now = loop.nanoTime();
        return strangers
                .computeIfAbsent(carrier, _ -> new TokenBucket(STRANGERS_PER_SECOND, Duration.ofSeconds(1), now))
                .tryTake(1, now);
    }

    void open(Line line) {
        if (lines.size() >= MAX_LINES)
            lines.remove(Collections.max(lines.values(), Comparator.comparingLong(Line::silenceNanos))
                    .card()
                    .box());
        lines.put(line.card().box(), line);
        standing.forEach(line::send);
    }

    void closeLines() {
        lines.clear();
    }

    boolean isQuiet() {
        if (!standing.isEmpty()) return false;
        for (Line line : lines.values()) {
            if (!line.isQuiet()) return false;
        }
        return true;
    }

    void tick(Roster roster) {
        lines.values().removeIf(line -> line.hasEnded() || !line.card().isInForce(roster));
        askTheOthers();
        lines.values().forEach(Line::tick);
    }

    void wake(long untilMs) {
        knocksUntilMs = Math.max(knocksUntilMs, untilMs);
    }

    /// Asks every gateway of the bank for its card, if a letter may be waiting for one.
    void callIfNeeded(Card own) {
        long now = loop.nanoTime();
        if (standing.isEmpty() || now - nextCallNanos < 0) return;
        if (!lines.isEmpty() && now - standing.getFirst().madeNanos < CALL_NANOS) return;
        Peer.Node relay = relays.pick(turn++);
        if (relay == null) return;
        nextCallNanos = now + CALL_NANOS;
        relays.send(relay, bank, PostMessage.Carry.EVERY_BOX, new Parcel.Greeting(own, true));
        Peer.Node member = relays.pickMember(turn);
        if (member != null && relays.isDetour(member) && now - standing.getFirst().madeNanos >= DETOUR_NANOS)
            relays.send(member, bank, PostMessage.Carry.EVERY_BOX, new Parcel.Greeting(own, true));
        if (lines.isEmpty() && loop.wallMillis() < knocksUntilMs) relays.knock(bank, turn);
    }
}
