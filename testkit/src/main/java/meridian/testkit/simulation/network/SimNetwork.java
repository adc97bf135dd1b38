package meridian.testkit.simulation.network;

import static java.util.stream.Collectors.toSet;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.simulation.machine.Costs;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Processor;
import meridian.testkit.simulation.machine.Scheduler;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.machine.Tally;
import meridian.testkit.simulation.machine.Trace;
import org.jspecify.annotations.Nullable;

/// Carries messages between simulated processes, and lets a scenario interfere with any of them.
/// A test fails if it drops, alters, delays or holds messages by a rule that never touches one: see [Fault].
public final class SimNetwork {
    private static final long WITHIN_SITE_NANOS = 100_000;
    private static final long LONGEST_OVERTAKING_NANOS = 200_000_000;
    private static final int TRACED_CHARACTERS = 400;

    /// Decides what becomes of a message: it passes on what it likes, when it likes.
    private interface Rule {
        void apply(Envelope envelope, Consumer<Message> pass);
    }

    /// The one-way delay between two different sites.
    public interface Distances {
        Duration between(int site, int otherSite);
    }

    /// The last message sent, which a broadcast repeats, and what its receivers will decode.
    private record Encoded(
            Endpoint sender, Message original, @Nullable Message decoded, int bytes) {}

    private final Scheduler scheduler;
    private final Dice dice;
    private final Connections connections;
    private final List<Wiretap> taps = new ArrayList<>();
    private final Set<String> hostile = new HashSet<>();
    private final List<Interference> inForce = new ArrayList<>();
    private List<Rule> rules = List.of();
    private Weather weather = Weather.CALM;
    private Distances distances = (_, _) -> weather.betweenSites();
    private ObjIntConsumer<Message> meter = (_, _) -> {};
    private boolean hasSocketThreads;
    private @Nullable Encoded last;
    private long fingerprint;
    private long messages;

    public SimNetwork(Scheduler scheduler, Dice dice) {
        this.scheduler = scheduler;
        this.dice = dice;
        this.connections = new Connections(scheduler, dice.fork());
    }

    public Endpoint endpoint(SimProcess process, Peer identity) {
        return new Endpoint(this, process, identity);
    }

    public void tap(Wiretap tap) {
        taps.add(tap);
    }

    /// Lets a machine send what does not decode. From anyone else that is a bug.
    public void distrust(Named machine) {
        hostile.add(machine.name());
    }

    public Weather weather() {
        return weather;
    }

    public void setWeather(Weather next) {
        weather = next;
    }

    /// In place of the weather's one distance.
    public void setDistances(Distances next) {
        distances = next;
    }

    /// Shows it every message with its size, once for each receiver.
    public void meter(ObjIntConsumer<Message> next) {
        meter = next;
    }

    /// Has a node with limited cores read and write each connection on the loop that does so in production. Otherwise
    /// each lane has one reader, and the sending task does the writing.
    public void useSocketThreads() {
        hasSocketThreads = true;
    }

    /// Cuts these machines off from all the others, both ways.
    public Interference isolate(Collection<? extends Named> side) {
        Set<String> inside = namesOf(side);
        return connections.cut((from, to) -> inside.contains(from) != inside.contains(to));
    }

    /// Loses what the first machines send to the second, and nothing in the other direction.
    public Interference cutOneWay(Collection<? extends Named> senders, Collection<? extends Named> receivers) {
        Set<String> mute = namesOf(senders);
        Set<String> deaf = namesOf(receivers);
        return connections.cut((from, to) -> mute.contains(from) && deaf.contains(to));
    }

    public Interference drop(Predicate<Envelope> matches) {
        return alter(envelope -> matches.test(envelope) ? List.of() : List.of(envelope.message()));
    }

    /// Delivers whatever messages `instead` returns, in place of each one sent.
    public Interference alter(Function<Envelope, List<? extends Message>> instead) {
        var fault = Fault.planned();
        return impose(
                fault,
                (envelope, pass) -> {
                    List<? extends Message> passed = instead.apply(envelope);
                    if (fault.isOwed() && !passed.equals(List.of(envelope.message()))) fault.strike();
                    passed.forEach(pass);
                },
                () -> {});
    }

    /// Turns the matching heartbeats into doubts about the leader. They are unsigned hints, so safety must not depend
    /// on them, and they end views at any moment, far more often than timeouts could.
    public Interference spreadDoubt(Predicate<Envelope> matches) {
        return alter(envelope -> List.of(
                envelope.message() instanceof Heartbeat beat && matches.test(envelope)
                        ? beat.doubting(Doubt.STALLED)
                        : envelope.message()));
    }

    public Interference delay(Predicate<Envelope> matches, Duration extra) {
        return divert(matches, delivery -> scheduler.after(extra, delivery), () -> {});
    }

    /// Keeps matching messages back, and delivers them when it is ended.
    public Interference hold(Predicate<Envelope> matches) {
        var held = new ArrayList<Runnable>();
        return divert(matches, held::add, () -> held.forEach(Runnable::run));
    }

    /// Shows it each message on its way to each receiver, and changes nothing.
    public Interference watch(Consumer<Envelope> watcher) {
        return impose(
                null,
                (envelope, pass) -> {
                    watcher.accept(envelope);
                    pass.accept(envelope.message());
                },
                () -> {});
    }

    /// Ends every cut and rule. The weather stays.
    public void heal() {
        List.copyOf(inForce).forEach(Interference::end);
        connections.healAll();
    }

    /// How many messages have been sent, counting each receiver.
    public long messages() {
        return messages;
    }

    /// A digest of every byte sent and of when. Two runs with the same one behaved alike.
    public long fingerprint() {
        return fingerprint;
    }

    Connections connections() {
        return connections;
    }

    void send(Endpoint sender, List<Link> links, Message original) {
        Encoded encoded;
        try {
            encoded = encode(sender, original);
        } catch (AssertionError violation) {
            // The sender may be inside a future's callback, which would swallow it.
            scheduler.at(0, () -> {
                throw violation;
            });
            throw violation;
        }
        Message message = encoded.decoded;
        if (message == null || links.isEmpty()) return;
        if (!hasSocketThreads || !sender.process.machine().processor().isLimited()) {
            write(sender, links, message, encoded.bytes);
            return;
        }
        List<Link> receivers = List.copyOf(links);
        sender.process
                .loop(sender.threads.of(links.getFirst().to.identity, message.lane()))
                .post(() -> {
                    last = encoded;
                    write(sender, receivers, message, encoded.bytes);
                });
    }

    private void write(Endpoint sender, List<Link> links, Message message, int bytes) {
        Processor processor = sender.process.machine().processor();
        processor.work(links.size() * wireNanos(processor.costs(), message, bytes));
        long departureNanos = scheduler.nowNanos();
        for (Link link : links) {
            messages++;
            meter.accept(message, bytes);
            processor.tally().add(Tally.Deed.FRAMES_SENT, 1);
            processor.tally().add(Tally.Deed.BYTES_SENT, bytes);
            if (link.open) route(rules, 0, link, message, departureNanos);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A broadcast passes the very same object.
    private Encoded encode(Endpoint sender, Message original) {
        if (last != null && last.original == original && last.sender == sender) return last;
        byte[] bytes = Messages.encode(original);
        fingerprint = 31 * (31 * fingerprint + scheduler.nowNanos()) + Arrays.hashCode(bytes);
        Message decoded = decode(sender, bytes);
        if (decoded != null) taps.forEach(tap -> tap.sent(sender.machine(), decoded));
        last = new Encoded(sender, original, decoded, bytes.length);
        return last;
    }

    private @Nullable Message decode(Endpoint sender, byte[] bytes) {
        try {
            return Messages.decode(ByteBuffer.wrap(bytes));
        } catch (MalformedException e) {
            if (hostile.contains(sender.machine())) return null;
            throw new AssertionError(sender.machine() + " sent a message that its receiver cannot read", e);
        }
    }

    private void route(List<Rule> chain, int index, Link link, Message message, long departureNanos) {
        if (index < chain.size()) {
            var envelope = new Envelope(link.from.machine(), link.to.machine(), message);
            chain.get(index).apply(envelope, passed -> route(chain, index + 1, link, passed, departureNanos));
        } else if (!dice.chance(weather.loss())) {
            transmit(link, message, departureNanos);
            if (dice.chance(weather.duplication())) transmit(link, message, departureNanos);
        }
    }

    private void transmit(Link link, Message message, long departureNanos) {
        int lane = message.lane().ordinal();
        if (link.underWay[lane] >= weather.queue()) return;
        link.underWay[lane]++;
        SimProcess receiver = link.to.process;
        boolean takesTime = receiver.machine().processor().isLimited();
        int bytes = takesTime ? sizeOf(message) : 0;
        Runnable read = () -> read(link, message, bytes, departureNanos);
        carry(
                link,
                lane,
                takesTime ? () -> receiver.loop(readerOf(link, message.lane())).post(read) : () -> receiver.run(read));
    }

    private String readerOf(Link link, Lane lane) {
        return hasSocketThreads ? link.to.threads.of(link.from.identity, lane) : "network-" + lane.ordinal();
    }

    /// A message keeps its place in the link's queue until a thread of the receiver has read it.
    private void read(Link link, Message message, int bytes, long departureNanos) {
        link.underWay[message.lane().ordinal()]--;
        // A message that waited behind a sync never left if its sender died first.
        if (!link.from.process.wasAliveAt(departureNanos)) return;
        Processor processor = link.to.process.machine().processor();
        processor.tally().add(Tally.Deed.FRAMES_READ, 1);
        processor.work(wireNanos(processor.costs(), message, bytes));
        if (!link.to.receiver.wants(link.from.identity, message.lane())
                || !link.to.receiver.accepts(link.from.identity, message.getClass())) return;
        if (carriesData(message)) processor.work(bytes * processor.costs().hashedByte());
        if (Trace.isOn()) Trace.note(scheduler, () -> describe(link, message));
        link.to.receiver.receive(link.from.identity, message);
    }

    private static long wireNanos(Costs costs, Message message, int bytes) {
        return costs.message() + (carriesData(message) ? bytes * costs.wireByte() : 0);
    }

    private static boolean carriesData(Message message) {
        return message.lane() != Lane.VOTES;
    }

    @SuppressWarnings("ReferenceEquality") // Unless a rule has changed or delayed it, it is the one just encoded.
    private int sizeOf(Message message) {
        return last != null && last.decoded == message ? last.bytes : Messages.encode(message).length;
    }

    /// A lane keeps the order in which messages leave. One that a task sends after a sync takes its place only when
    /// that sync is over, or it would hold up what the sender's other loops send meanwhile.
    private void carry(Link link, int lane, Runnable arrive) {
        int from = link.from.process.machine().site();
        int to = link.to.process.machine().site();
        long arrival = scheduler.nowNanos()
                + (from == to ? WITHIN_SITE_NANOS : distances.between(from, to).toNanos())
                + dice.nextLong(weather.jitter().toNanos() + 1);
        if (dice.chance(weather.reordering())) {
            scheduler.at(arrival + dice.scale(WITHIN_SITE_NANOS, LONGEST_OVERTAKING_NANOS), arrive);
            return;
        }
        scheduler.whenUnblocked(() -> {
            link.lastArrivalNanos[lane] = Math.max(arrival, link.lastArrivalNanos[lane]);
            scheduler.at(link.lastArrivalNanos[lane], arrive);
        });
    }

    private Interference divert(Predicate<Envelope> matches, Consumer<Runnable> later, Runnable atEnd) {
        var fault = Fault.planned();
        return impose(
                fault,
                (envelope, pass) -> {
                    if (matches.test(envelope)) {
                        fault.strike();
                        later.accept(() -> pass.accept(envelope.message()));
                    } else {
                        pass.accept(envelope.message());
                    }
                },
                atEnd);
    }

    private Interference impose(@Nullable Fault fault, Rule rule, Runnable atEnd) {
        var extended = new ArrayList<>(rules);
        extended.add(rule);
        rules = extended;
        var interference = new Interference() {
            @Override
            public void end() {
                if (!inForce.remove(this)) return;
                rules = rules.stream().filter(other -> !other.equals(rule)).toList();
                atEnd.run();
            }

            @Override
            public Interference mayMiss() {
                if (fault != null) fault.excuse();
                return this;
            }
        };
        inForce.add(interference);
        return interference;
    }

    private static String describe(Link link, Message message) {
        String text = message.toString().replaceAll("([0-9a-f]{6})[0-9a-f]{58,}", "$1");
        return "msg " + link.from.machine() + " > " + link.to.machine() + " "
                + text.substring(0, Math.min(text.length(), TRACED_CHARACTERS));
    }

    private static Set<String> namesOf(Collection<? extends Named> machines) {
        return machines.stream().map(Named::name).collect(toSet());
    }
}
