package meridian.gateway.exchange;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.port.Loop;

/// What waits for the bank's system, and the polls that wait for it. An answer to a poll can be lost, so an offer is
/// handed
/// out again until it has a verdict, and anything else a few times unless its page is acknowledged. It belongs to the
/// exchange's loop.
public final class Tray {
    /// Each page costs a call, and its verdicts another, so what arrives gathers for this long after one.
    private static final long GATHERING_NANOS = 5_000_000;

    private static final long OFFER_PAUSE_NANOS = 1_000_000_000;
    private static final List<Duration> OUTCOME_PAUSES =
            List.of(Duration.ofSeconds(3), Duration.ofSeconds(15), Duration.ofSeconds(60));
    private static final int MAX_OUTCOMES = 50_000;
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final int MAX_POLLS = 256;
    private static final int PAGES_KEPT = 1024;

    /// The answer to one poll.
    ///
    /// @param ack says in a later poll that this one has arrived
    public record Page(List<Delivery> messages, long ack) {}

    private static final class Slot {
        final Ticket.Ref ref;
        final Delivery delivery;
        final long number;
        final Runnable onHandedOut;
        final Runnable onGone;
        long dueNanos;
        int handings;

        Slot(Ticket.Ref ref, Delivery delivery, long number, Runnable onHandedOut, Runnable onGone) {
            this.ref = ref;
            this.delivery = delivery;
            this.number = number;
            this.onHandedOut = onHandedOut;
            this.onGone = onGone;
        }
    }

    /// The slots of one kind, by age and by when they are next to be handed out.
    private final class Pile {
        final SequencedMap<Ticket.Ref, Slot> byRef = new LinkedHashMap<>();
        final NavigableSet<Slot> byDue = new TreeSet<>(
                Comparator.<Slot>comparingLong(slot -> slot.dueNanos).thenComparingLong(slot -> slot.number));

        void add(Ticket.Ref ref, Delivery delivery, Runnable onHandedOut, Runnable onGone) {
            remove(ref);
            var slot = new Slot(ref, delivery, added++, onHandedOut, onGone);
            slot.dueNanos = now();
            byRef.put(ref, slot);
            byDue.add(slot);
            planServing();
        }

        void remove(Ticket.Ref ref) {
            Slot slot = byRef.remove(ref);
            if (slot == null) return;
            byDue.remove(slot);
            slot.onGone.run();
        }

        boolean hasDue() {
            return !byDue.isEmpty() && byDue.first().dueNanos <= now();
        }

        void postpone(Slot slot, long nanos) {
            byDue.remove(slot);
            slot.dueNanos = now() + nanos;
            byDue.add(slot);
        }
    }

    private record Poll(int limit, long endNanos, CompletableFuture<Page> answer) {}

    private final Loop loop;
    private final long originNanos;
    private final Pile offers = new Pile();
    private final Pile outcomes = new Pile();
    private final Pile notices = new Pile();
    private final ArrayDeque<Poll> polls = new ArrayDeque<>();
    private final SequencedMap<Long, List<Slot>> pages = new LinkedHashMap<>();
    private long added;
    private long nextAck;
    private long nextPageNanos;
    private boolean isServingPlanned;

    /// @param firstAck drawn at random, so that another life's acknowledges nothing here
    Tray(Loop loop, long firstAck) {
        this.loop = loop;
        originNanos = loop.nanoTime();
        nextAck = firstAck;
    }

    void add(Delivery.Offered offer, Runnable onHandedOut) {
        offers.add(offer.ticket().ref(), offer, onHandedOut, () -> {});
    }

    void add(Ticket.Ref ref, Delivery.Told notice, Runnable onHandedOut, Runnable onTaken) {
        notices.add(ref, notice, onHandedOut, onTaken);
    }

    void withdraw(Ticket.Ref offer) {
        offers.remove(offer);
    }

    void add(Delivery.Ended outcome) {
        outcomes.add(outcome.fate().ref(), outcome, () -> {}, () -> {});
        if (outcomes.byRef.size() > MAX_OUTCOMES)
            outcomes.remove(outcomes.byRef.firstEntry().getKey());
    }

    /// Of the oldest credit that is still here, since they come in the ledger's order.
    long lowestCreditHeight() {
        for (Slot slot : outcomes.byRef.values()) {
            if (slot.delivery instanceof Delivery.Ended(Fate fate, var _) && fate.isCredit()) return fate.height();
        }
        return Long.MAX_VALUE;
    }

    CompletableFuture<Page> poll(long ack, int limit, Duration timeout) {
        for (Slot slot : Objects.requireNonNullElse(pages.remove(ack), List.<Slot>of())) {
            Pile pile = slot.delivery instanceof Delivery.Told ? notices : outcomes;
            if (slot.equals(pile.byRef.get(slot.ref))) pile.remove(slot.ref);
        }
        var poll = new Poll(limit, now() + timeout.toNanos(), new CompletableFuture<>());
        polls.add(poll);
        if (nextPageNanos <= now()) serve();
        else if (hasDue()) planServing();
        if (polls.size() > MAX_POLLS) answer(polls.removeFirst());
        if (!timeout.isPositive() && polls.removeLastOccurrence(poll)) answer(poll);
        return poll.answer;
    }

    void tick() {
        serve();
        for (Poll poll : List.copyOf(polls)) {
            if (poll.endNanos <= now() && polls.remove(poll)) answer(poll);
        }
    }

    private boolean hasDue() {
        return offers.hasDue() || notices.hasDue() || outcomes.hasDue();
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
        var messages = new ArrayList<Delivery>();
        for (int bytes = 0; offers.hasDue() && messages.size() < poll.limit && bytes < MAX_PAGE_BYTES; ) {
            Slot slot = offers.byDue.first();
            offers.postpone(slot, OFFER_PAUSE_NANOS);
            slot.onHandedOut.run();
            messages.add(slot.delivery);
            if (slot.delivery instanceof Delivery.Offered offer)
                bytes += offer.xml().size();
        }
        var handed = new ArrayList<Slot>();
        for (Pile pile : List.of(notices, outcomes)) {
            for (int bytes = 0; pile.hasDue() && messages.size() < poll.limit && bytes < MAX_PAGE_BYTES; ) {
                Slot slot = pile.byDue.first();
                slot.onHandedOut.run();
                if (slot.handings < OUTCOME_PAUSES.size())
                    pile.postpone(slot, OUTCOME_PAUSES.get(slot.handings++).toNanos());
                else pile.remove(slot.ref);
                messages.add(slot.delivery);
                handed.add(slot);
                if (slot.delivery instanceof Delivery.Told notice)
                    bytes += notice.xml().size();
            }
        }
        nextPageNanos = now() + (messages.isEmpty() || hasDue() ? 0 : GATHERING_NANOS);
        long ack = nextAck++;
        if (!handed.isEmpty()) pages.put(ack, handed);
        if (pages.size() > PAGES_KEPT) pages.pollFirstEntry();
        poll.answer.complete(new Page(messages, ack));
    }

    private long now() {
        return loop.nanoTime() - originNanos;
    }
}
