package meridian.gateway.inbox;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.letter.Ticket;
import meridian.protocol.port.Loop;

/// What waits for the bank's system, and the polls that wait for it. An answer to a poll can be lost, so an offer is
/// handed out again until it has a verdict, and anything else until its page is acknowledged. The outcome of a return
/// or
/// a pacs.009 waits for its message. Whoever adds bounds what it adds. It belongs to the exchange's loop.
public final class Tray {
    /// Each page costs a call, and its verdicts another, so what arrives gathers for this long after one, or in a
    /// busy process until the next tick.
    private static final long GATHERING_NANOS = 5_000_000;

    private static final Duration OFFER_PAUSE = Duration.ofSeconds(1);
    private static final Duration BETWEEN_POLLS = Duration.ofSeconds(3);

    /// The last one repeats.
    private static final List<Duration> PAUSES =
            List.of(Duration.ofSeconds(3), Duration.ofSeconds(15), Duration.ofSeconds(30));

    /// A credit is told without its message after this time, since another gateway may have handed that out.
    private static final Duration WAIT_FOR_MESSAGE = Duration.ofSeconds(10);

    /// Of a message that is not acknowledged, since its first page may have been lost.
    private static final int HANDINGS_BEFORE_CREDIT = 2;

    /// While anything else is due, offers that may wait get one place in so many.
    private static final int PLACES_FOR_ONE_THAT_WAITS = 10;

    private static final int MAX_PAGE_BYTES = 2 << 20;
    private static final int MAX_POLLS = 256;
    private static final int PAGES_KEPT = 1024;

    /// The answer to one poll.
    ///
    /// @param ack says in a later poll that this one has arrived
    public record Page(List<Delivery> messages, long ack) {}

    /// In their order on a page.
    private enum Pile {
        OFFERS,
        NOTICES,
        OUTCOMES
    }

    private record Key(Pile pile, Ticket.Ref ref) {}

    /// A page takes from these in turn, so neither a flood nor what is never acknowledged keeps anything else out.
    private record Lane(Pile pile, int sender, boolean repeats) {}

    private final class Slot {
        final Key key;
        final int sender;
        final Delivery delivery;
        final long number = added++;
        /// Runs when an offer is handed out, or anything else is acknowledged.
        final Runnable listener;

        boolean mayWait;
        long dueNanos;
        int handings;
        /// How many polls had come when it was last handed out.
        long pollsBefore;

        Slot(Key key, int sender, Delivery delivery, Runnable listener) {
            this.key = key;
            this.sender = sender;
            this.delivery = delivery;
            this.listener = listener;
        }

        Lane lane() {
            return new Lane(key.pile, sender, handings > 0);
        }

        int bytes() {
            return switch (delivery) {
                case Delivery.Offered offer -> offer.xml().size();
                case Delivery.Told notice -> notice.xml().size();
                case Delivery.Ended _ -> 0;
            };
        }
    }

    private record Poll(long number, int limit, long endNanos, CompletableFuture<Page> answer) {}

    private final Loop loop;
    private final long originNanos;
    private final Map<Key, Slot> slots = new HashMap<>();
    /// The messages of credits, by each credit's ref.
    private final Map<Ticket.Ref, Slot> messages = new HashMap<>();

    private final SequencedMap<Lane, SequencedSet<Slot>> due = new LinkedHashMap<>();
    private final SequencedMap<Lane, SequencedSet<Slot>> dueButPatient = new LinkedHashMap<>();
    private final NavigableSet<Slot> resting =
            new TreeSet<>(Comparator.<Slot>comparingLong(slot -> slot.dueNanos).thenComparingLong(slot -> slot.number));
    private final ArrayDeque<Poll> polls = new ArrayDeque<>();
    private final SequencedMap<Long, List<Key>> pages = new LinkedHashMap<>();
    private long added;
    private long polled;
    private long places;
    private long nextAck;
    private long nextPageNanos;
    private long polledUntilNanos;
    private boolean isServingPlanned;

    /// @param firstAck drawn at random, so that another life's acknowledges nothing here
    public Tray(Loop loop, long firstAck) {
        this.loop = loop;
        originNanos = loop.nanoTime();
        nextAck = firstAck;
    }

    public void add(Delivery.Offered offer, Runnable onHandedOut) {
        add(offer, false, onHandedOut);
    }

    /// One that may wait comes behind instant ones.
    public void add(Delivery.Offered offer, boolean mayWait, Runnable onHandedOut) {
        var slot = new Slot(
                new Key(Pile.OFFERS, offer.ticket().ref()), offer.ticket().payer(), offer, onHandedOut);
        slot.mayWait = mayWait;
        add(slot);
    }

    public void add(Ticket.Ref ref, Delivery.Told notice, Runnable onTaken) {
        var slot = new Slot(new Key(Pile.NOTICES, ref), notice.from(), notice, onTaken);
        add(slot);
        if (notice.credit() == null) return;
        messages.put(notice.ref(), slot);
        planOutcome(notice.ref(), Duration.ZERO);
    }

    /// False if that outcome is here already.
    public boolean add(Delivery.Ended outcome, Runnable onTaken) {
        var key = new Key(Pile.OUTCOMES, outcome.fate().ref());
        if (slots.containsKey(key)) return false;
        add(new Slot(key, outcome.fate().payer(), outcome, onTaken));
        if (outcome.hasMessage() || messages.containsKey(key.ref)) planOutcome(key.ref, WAIT_FOR_MESSAGE);
        return true;
    }

    /// Keeps a credit's first handing behind its message, until that is acknowledged or has been repeated.
    ///
    /// @param otherwise how long it waits if its message is not here
    private void planOutcome(Ticket.Ref credit, Duration otherwise) {
        Slot outcome = slots.get(new Key(Pile.OUTCOMES, credit));
        if (outcome == null || outcome.handings > 0) return;
        unqueue(outcome);
        Slot message = messages.get(credit);
        if (message != null && message.handings < HANDINGS_BEFORE_CREDIT) return;
        outcome.dueNanos = message == null ? now() + otherwise.toNanos() : now();
        resting.add(outcome);
    }

    public void withdraw(Ticket.Ref offer) {
        remove(new Key(Pile.OFFERS, offer));
    }

    public void withdrawNotice(Ticket.Ref notice) {
        remove(new Key(Pile.NOTICES, notice));
    }

    public CompletableFuture<Page> poll(long ack, int limit, Duration timeout) {
        for (Key key : Objects.requireNonNullElse(pages.remove(ack), List.<Key>of())) {
            Slot taken = slots.get(key);
            remove(key);
            if (taken != null) taken.listener.run();
        }
        var poll = new Poll(++polled, limit, now() + timeout.toNanos(), new CompletableFuture<>());
        polls.add(poll);
        if (nextPageNanos <= now()) serve();
        else if (hasDue()) planServing();
        if (polls.size() > MAX_POLLS) answer(polls.removeFirst());
        if (!timeout.isPositive() && polls.removeLastOccurrence(poll)) answer(poll);
        return poll.answer;
    }

    /// Whether the bank's system is at work on it.
    public boolean isPolled() {
        return !polls.isEmpty() || now() < polledUntilNanos;
    }

    public void tick() {
        serve();
        for (Poll poll : List.copyOf(polls)) {
            if (poll.endNanos <= now() && polls.remove(poll)) answer(poll);
        }
    }

    private void add(Slot slot) {
        remove(slot.key);
        slots.put(slot.key, slot);
        queue(slot);
        planServing();
    }

    private void queue(Slot slot) {
        lanesFor(slot).computeIfAbsent(slot.lane(), _ -> new LinkedHashSet<>()).add(slot);
    }

    private void remove(Key key) {
        Slot slot = slots.remove(key);
        if (slot == null) return;
        unqueue(slot);
        if (slot.delivery instanceof Delivery.Told told && messages.remove(told.ref(), slot))
            planOutcome(told.ref(), Duration.ZERO);
    }

    private void unqueue(Slot slot) {
        if (resting.remove(slot)) return;
        lanesFor(slot).computeIfPresent(slot.lane(), (_, lane) -> lane.remove(slot) && lane.isEmpty() ? null : lane);
    }

    private boolean hasDue() {
        while (!resting.isEmpty() && resting.first().dueNanos <= now()) queue(resting.removeFirst());
        return !due.isEmpty() || !dueButPatient.isEmpty();
    }

    private SequencedMap<Lane, SequencedSet<Slot>> lanesFor(Slot slot) {
        return slot.mayWait ? dueButPatient : due;
    }

    private Slot takeNext() {
        boolean isPatients = due.isEmpty() || (!dueButPatient.isEmpty() && ++places % PLACES_FOR_ONE_THAT_WAITS == 0);
        SequencedMap<Lane, SequencedSet<Slot>> lanes = isPatients ? dueButPatient : due;
        Map.Entry<Lane, SequencedSet<Slot>> lane = lanes.pollFirstEntry();
        Slot next = lane.getValue().removeFirst();
        if (!lane.getValue().isEmpty()) lanes.put(lane.getKey(), lane.getValue());
        return next;
    }

    private void planServing() {
        if (polls.isEmpty() || isServingPlanned) return;
        isServingPlanned = true;
        Runnable serving = () -> {
            isServingPlanned = false;
            serve();
        };
        long waitNanos = nextPageNanos - now();
        if (waitNanos > 0) loop.after(waitNanos, serving);
        else loop.post(serving);
    }

    /// The newest poll comes first, since an old one is likelier to have lost its caller.
    private void serve() {
        while (!polls.isEmpty() && hasDue()) answer(polls.removeLast());
    }

    private void answer(Poll poll) {
        var handed = new ArrayList<Slot>();
        for (int bytes = 0; hasDue() && handed.size() < poll.limit && bytes < MAX_PAGE_BYTES; ) {
            handed.add(takeNext());
            bytes += handed.getLast().bytes();
        }
        handed.sort(Comparator.<Slot, Pile>comparing(slot -> slot.key.pile).thenComparing(slot -> slot.mayWait));
        var owed = new ArrayList<Key>();
        for (Slot slot : handed) {
            if (slot.key.pile == Pile.OFFERS) slot.listener.run();
            else owed.add(slot.key);
            // A poll that has waited through a whole pause may be a dead one, and must not cost another.
            if (poll.number > slot.pollsBefore) rest(slot);
            else queue(slot);
        }
        nextPageNanos = now() + (handed.isEmpty() || hasDue() ? 0 : gatheringNanos());
        polledUntilNanos = now() + BETWEEN_POLLS.toNanos();
        long ack = nextAck++;
        if (!owed.isEmpty()) pages.put(ack, owed);
        if (pages.size() > PAGES_KEPT) pages.pollFirstEntry();
        poll.answer.complete(new Page(handed.stream().map(slot -> slot.delivery).toList(), ack));
    }

    private long gatheringNanos() {
        long tickNanos = loop.busyTickNanos();
        return tickNanos > 0 ? loop.untilTick(tickNanos) : GATHERING_NANOS;
    }

    private void rest(Slot slot) {
        Duration pause =
                slot.key.pile == Pile.OFFERS ? OFFER_PAUSE : PAUSES.get(Math.min(slot.handings, PAUSES.size() - 1));
        slot.handings++;
        slot.pollsBefore = polled;
        slot.dueNanos = now() + pause.toNanos();
        resting.add(slot);
        if (slot.handings == HANDINGS_BEFORE_CREDIT && slot.delivery instanceof Delivery.Told told)
            planOutcome(told.ref(), Duration.ZERO);
    }

    private long now() {
        return loop.nanoTime() - originNanos;
    }
}
