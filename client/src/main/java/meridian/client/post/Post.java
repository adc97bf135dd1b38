package meridian.client.post;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import meridian.client.core.Gateway;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Message;
import meridian.protocol.message.PostMessage;
import meridian.protocol.message.PostMessage.Carry;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// One gateway's letters to and from other banks. Only the two gateways can read a letter, and its sender's bank is
/// proven.
/// A relay may lose, delay or repeat one, so whoever reads them must not mind a copy, however late.
///
/// Until it is made, a gateway spends nothing on this. All of it belongs to one loop, which should not be the
/// gateway's.
public final class Post {
    /// For so long a [question][#ask] may stand with only one of a bank's gateways.
    public static final Duration HEAD_START = Duration.ofMillis(250);

    private static final Duration TICK = Duration.ofMillis(50);
    private static final long MAX_STANDING_BYTES = 4L * Correspondent.MAX_STANDING_BYTES;

    private static final int STRANGERS_PER_SECOND = 500;

    /// A secret that is stolen from memory opens no more than this of what a relay has recorded.
    private static final long KEY_LIFE_NANOS = Duration.ofHours(1).toNanos();

    private final Gateway gateway;
    private final Loop loop;
    private final RandomGenerator random;
    private final SigningDomain domain;
    private final BiConsumer<Line, byte[]> reader;
    private final Relays relays;
    private final Departures departures;
    private final Arrivals arrivals;
    private final Map<Integer, Correspondent> banks = new LinkedHashMap<>();
    private final Map<Peer.Node, TokenBucket> strangers = new HashMap<>();
    /// Null until the payment key has signed one.
    private @Nullable OwnKey key;

    private @Nullable Roster tickedRoster;
    private long keyMadeNanos;
    private long standingBytes;

    /// Makes one that does nothing until [#start].
    ///
    /// @param random gives its secret keys
    /// @param reader gets each letter on the loop. It may throw a [MalformedException]
    public Post(Gateway gateway, Loop loop, RandomGenerator random, BiConsumer<Line, byte[]> reader) {
        this.gateway = gateway;
        this.loop = loop;
        this.random = random;
        this.reader = reader;
        domain = gateway.post().domain();
        relays = new Relays(gateway, loop);
        departures = new Departures(loop);
        arrivals = new Arrivals(loop);
        renewKey();
    }

    /// Begins to listen. Any thread may call it.
    public void start() {
        gateway.post().deliverTo(this::offer);
        loop.post(this::tick);
        loop.every(TICK, this::tick);
    }

    /// Sends a letter to every gateway of a bank that listens, or begins to before it is withdrawn. Null if too much
    /// stands already, for that bank or in all.
    public @Nullable Letter send(int bank, byte[] bytes) {
        return stand(bank, bytes, false);
    }

    /// The same for a letter that any one of them can answer. The one that has lately [answered][#answered] first gets
    /// a
    /// head start, so that the others are usually spared the work.
    public @Nullable Letter ask(int bank, byte[] bytes) {
        return stand(bank, bytes, true);
    }

    /// Sends a letter that stands once more, to each gateway that keeps up.
    public void repeat(int bank, Letter letter) {
        correspondent(bank).repeat(letter);
    }

    /// Notes the first answer to a question, before that is withdrawn.
    public void answered(Letter question, Line by) {
        correspondent(by.bank()).answered(question, by);
    }

    private @Nullable Letter stand(int bank, byte[] bytes, boolean isQuestion) {
        var letter = new Letter(bytes, loop.nanoTime());
        Correspondent to = correspondent(bank);
        if (standingBytes >= MAX_STANDING_BYTES || !to.add(letter, isQuestion)) return null;
        standingBytes += letter.weight();
        if (key != null) to.callIfNeeded(key.card());
        return letter;
    }

    /// Until then, asks the bank to listen whenever a letter waits and none of its gateways is known.
    public void wake(int bank, long untilMs) {
        correspondent(bank).wake(untilMs);
    }

    /// Asks all of a bank's gateways once to listen.
    public void knock(int bank) {
        relays.knock(bank, random.nextInt());
    }

    /// Whether a bank answers, and yet none of its gateways keeps up with the letters.
    public boolean isBehind(int bank) {
        return correspondent(bank).isBehind();
    }

    /// Letters to its own bank reach this gateway too.
    public boolean isToItself(Line line) {
        return key != null && line.card().box() == key.card().box();
    }

    public void withdraw(int bank, Letter letter) {
        if (correspondent(bank).withdraw(letter)) standingBytes -= letter.weight();
    }

    /// Sends a letter to those gateways of a bank to which there is a line just now.
    public void tell(int bank, byte[] letter) {
        correspondent(bank).tell(letter);
    }

    /// Runs the task once, just before the next frames leave, so that what it sends leaves with them.
    public void beforeDeparture(Runnable task) {
        departures.before(task);
    }

    private void offer(Peer from, Message message) {
        if (!(from instanceof Peer.Node relay)) return;
        if (message instanceof Carry carry) {
            arrivals.post(relay, carry.bank(), carry.parcel().size(), () -> receive(relay, carry));
        } else if (message instanceof PostMessage.Listening) {
            long arrivedNanos = loop.nanoTime();
            arrivals.post(relay, Arrivals.THE_RELAY, 0, () -> relays.answered(relay, arrivedNanos));
        }
    }

    private void receive(Peer.Node relay, Carry carry) {
        if (key == null || !gateway.hasProvenRoster() || !gateway.roster().hasBank(carry.bank())) return;
        Correspondent from = correspondent(carry.bank());
        try {
            switch (Reader.decode(carry.parcel().array(), Parcel.VARIANTS::read)) {
                case Parcel.Greeting(Card card, boolean isCall) -> {
                    boolean isKnown = card.claim().bank() == carry.bank()
                            && (from.line(card.box()) != null || meet(relay, from, card));
                    if (isKnown && isCall) greet(relay, carry.bank(), card.box(), false);
                }
                case Parcel.Frame frame -> {
                    Line line = from.line(carry.fromBox());
                    if (line == null) {
                        if (admitsStranger(relay, from)) greet(relay, carry.bank(), carry.fromBox(), true);
                    } else if (line.card().isInForce(gateway.roster())) {
                        for (byte[] letter : line.receive(relay, frame)) reader.accept(line, letter);
                    }
                }
            }
        } catch (MalformedException _) {
            // A relay or another bank wrote it, and neither may stop this one.
        }
    }

    private boolean meet(Peer.Node relay, Correspondent from, Card card) {
        if (!admitsStranger(relay, from) || !card.isInForce(gateway.roster()) || !card.isSigned(domain)) return false;
        OwnKey.Keys keys = requireNonNull(key).with(card);
        if (keys != null) from.open(new Line(loop, relays, departures, card, keys, relay));
        return keys != null;
    }

    /// The bank's own allowance comes first, so that no one bank can use up an honest relay's.
    private boolean admitsStranger(Peer.Node relay, Correspondent from) {
        long now = loop.nanoTime();
        return from.admitsStranger(relay)
                && strangers
                        .computeIfAbsent(relay, _ -> new TokenBucket(STRANGERS_PER_SECOND, Duration.ofSeconds(1), now))
                        .tryTake(1, now);
    }

    private void greet(Peer.Node relay, int bank, long box, boolean isCall) {
        relays.send(relay, bank, box, new Parcel.Greeting(requireNonNull(key).card(), isCall));
    }

    private void tick() {
        boolean isOld = loop.nanoTime() - keyMadeNanos > KEY_LIFE_NANOS;
        if (key == null
                || isOld
                || !key.card().paymentKey().equals(gateway.post().signer().key())) renewKey();
        if (key == null) return;
        Roster roster = gateway.roster();
        boolean isRosterNew = !roster.equals(tickedRoster);
        tickedRoster = roster;
        if (isRosterNew) relays.leaveTheSeated();
        boolean hasListened = relays.listen(key.card().box());
        for (Correspondent bank : banks.values()) {
            // Most are quiet at any time, and those have only to follow the relays and the roster.
            if (!hasListened && !isRosterNew && bank.isQuiet()) continue;
            bank.tick(roster);
            bank.callIfNeeded(key.card());
        }
    }

    private void renewKey() {
        try {
            key = new OwnKey(gateway.bank(), domain, gateway.post().signer(), random);
            keyMadeNanos = loop.nanoTime();
            banks.values().forEach(Correspondent::closeLines);
        } catch (KeyUnavailableException _) {
            // The last one serves until the device is back.
        }
    }

    private Correspondent correspondent(int bank) {
        return banks.computeIfAbsent(bank, _ -> new Correspondent(bank, loop, relays, random.nextInt()));
    }
}
