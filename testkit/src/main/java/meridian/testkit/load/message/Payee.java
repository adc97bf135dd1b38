package meridian.testkit.load.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import meridian.testkit.load.message.Trace.Fact;
import org.jspecify.annotations.Nullable;

/// One bank's system as payee, as `docs/payments.md` describes it. It polls each of the bank's gateways, thinks about
/// each offer for as long as the script says, and answers where it got the offer. Verdicts that are ready at one tick
/// share a call. If an offer has no outcome by its deadline, it asks by the ticket.
final class Payee implements BankSystem {
    private static final int PAGE = 2000;
    private static final long SECOND = 1_000_000_000;
    private static final long POLL_PAUSE_NANOS = SECOND / 10;
    private static final int QUESTIONS_AT_ONCE = 4;

    /// It keeps one poll open for so many offers a second.
    private static final int OFFERS_OF_A_POLL = 2000;

    private static final int MOST_POLLS = 8;

    private static final class Offer {
        final int payment;
        final String ref;
        final String ticket;

        /// A bit for each gateway at which a verdict is being thought about, or is on its way.
        int answering;

        long askNanos;
        boolean hasEnded;

        Offer(int payment, InboxMessage message) {
            this.payment = payment;
            ref = message.ref;
            ticket = message.ticket;
        }
    }

    private record Thought(long endNanos, Offer offer, Inbox inbox) {}

    /// The bank's inbox at one gateway.
    private static final class Inbox {
        final Link link;
        final int bit;
        final Queue<Offer> decided = new ArrayDeque<>();
        /// One for each poll that is not open just now.
        final Queue<Long> acks = new ArrayDeque<>();

        long pollNanos = Long.MIN_VALUE;

        Inbox(Link link, int position, int polls) {
            this.link = link;
            bit = 1 << position;
            acks.addAll(Collections.nCopies(polls, 0L));
        }
    }

    private final Scene scene;
    private final Trace trace;
    private final Books books;
    private final List<Inbox> inboxes = new ArrayList<>();
    private final Map<String, Offer> openByRef = new HashMap<>();
    private final Queue<Thought> thoughts = new PriorityQueue<>(Comparator.comparingLong(Thought::endNanos));

    // Each is in the order in which its offers are to be asked for.
    private final Queue<Offer> neverAsked = new ArrayDeque<>();
    private final Queue<Offer> stillPending = new ArrayDeque<>();

    private int asking;
    private int turn;
    private boolean isStopped;
    private volatile boolean isDone;

    Payee(Scene scene, int bank, List<Link> links, double offersPerSecond) {
        this.scene = scene;
        trace = scene.trace();
        books = new Books(scene, bank);
        int polls = Math.clamp((long) Math.ceil(offersPerSecond / OFFERS_OF_A_POLL), 1, MOST_POLLS);
        for (Link link : links) inboxes.add(new Inbox(link, inboxes.size(), polls));
    }

    @Override
    public void tick() {
        if (isStopped) return;
        long now = scene.nowNanos();
        for (Thought thought; (thought = thoughts.peek()) != null && thought.endNanos <= now; thoughts.remove()) {
            int payment = thought.offer.payment;
            if (!trace.has(payment, Fact.PAYEE_LATE)) trace.set(payment, Fact.PAYEE_LATE, now - thought.endNanos);
            thought.inbox.decided.add(thought.offer);
        }
        for (Inbox inbox : inboxes) {
            inbox.link.tend();
            while (!inbox.acks.isEmpty() && now >= inbox.pollNanos && inbox.link.isFree()) poll(inbox);
            while (!inbox.decided.isEmpty() && inbox.link.isFree()) answer(inbox);
        }
        askForOverdue(neverAsked, now);
        askForOverdue(stillPending, now);
        isDone = openByRef.isEmpty();
    }

    private void poll(Inbox inbox) {
        long ack = inbox.acks.remove();
        inbox.link.get("/v1/inbox?limit=" + PAGE + "&timeout_ms=1000&ack=" + ack, page -> {
            if (isStopped) return;
            long now = scene.nowNanos();
            inbox.pollNanos = now + Math.max(POLL_PAUSE_NANOS, Link.retryAfterNanos(page));
            if (page == null || page.status().code() != 200) {
                inbox.acks.add(ack);
                return;
            }
            inbox.acks.add(InboxMessage.readPage(page.content(), message -> {
                if (message.type.equals(InboxMessage.OFFER)) offered(message, inbox, now);
                else if (message.type.equals(InboxMessage.OUTCOME)) ended(message, now);
            }));
            inbox.pollNanos = now;
            if (inbox.link.isFree()) poll(inbox);
        });
    }

    /// It thinks about a payment once, however often and wherever that is offered.
    private void offered(InboxMessage message, Inbox inbox, long now) {
        int payment = books.offered(message, now);
        if (payment == Books.FOREIGN || trace.has(payment, Fact.OUTCOME)) return;
        Offer offer = openByRef.computeIfAbsent(message.ref, _ -> {
            var first = new Offer(payment, message);
            first.askNanos = scene.script().dueNanos(payment) + Script.LIMIT_NANOS;
            neverAsked.add(first);
            return first;
        });
        isDone = false;
        if (offer.payment != payment) scene.wrong(payment, () -> "was offered under the ref of another: " + message);
        if ((offer.answering & inbox.bit) != 0) return;
        offer.answering |= inbox.bit;
        long endNanos = trace.get(payment, Fact.OFFER_AT) + scene.script().thoughtNanos(payment);
        thoughts.add(new Thought(Math.max(now, endNanos), offer, inbox));
    }

    private void ended(InboxMessage outcome, long now) {
        Offer offer = openByRef.remove(outcome.ref);
        if (offer != null) offer.hasEnded = true;
        books.ended(outcome, offer == null ? Books.FOREIGN : offer.payment, now);
    }

    /// Verdicts that are lost are not sent again, since their offers come again.
    private void answer(Inbox inbox) {
        var offers = new ArrayList<Offer>();
        var verdicts = new Verdicts(scene.script().tagOf(inbox.decided.element().payment), Instant.now());
        long now = scene.nowNanos();
        for (Offer offer; offers.size() < PAGE && (offer = inbox.decided.poll()) != null; offers.add(offer)) {
            verdicts.add(offer.ref, scene.script().rejectionOf(offer.payment));
            if (!trace.has(offer.payment, Fact.VERDICT_AT)) trace.set(offer.payment, Fact.VERDICT_AT, now);
        }
        inbox.link.post(ByteBufUtil.writeUtf8(ByteBufAllocator.DEFAULT, verdicts.finish()), response -> {
            offers.forEach(offer -> offer.answering &= ~inbox.bit);
            if (isStopped || response == null || response.status().code() != 400) return;
            String error = response.content().toString(UTF_8);
            scene.wrong(offers.getFirst().payment, () -> "had its verdict called invalid: " + error);
        });
    }

    private void askForOverdue(Queue<Offer> offers, long now) {
        for (Offer offer; (offer = offers.peek()) != null; offers.remove()) {
            if (offer.hasEnded) continue;
            if (offer.askNanos > now || asking == QUESTIONS_AT_ONCE) return;
            turn = (turn + 1) % inboxes.size();
            Link link = inboxes.get(turn).link;
            if (!link.isFree()) return;
            asking++;
            Offer asked = offer;
            link.get("/v1/inbox/" + offer.ticket, response -> told(asked, response));
        }
    }

    private void told(Offer offer, @Nullable FullHttpResponse response) {
        asking--;
        if (isStopped) return;
        long now = scene.nowNanos();
        if (response != null && response.status().code() == 200) ended(InboxMessage.read(response.content()), now);
        offer.askNanos = now + SECOND;
        if (!offer.hasEnded) stillPending.add(offer);
    }

    @Override
    public boolean isDone() {
        return isDone;
    }

    @Override
    public void stop() {
        isStopped = true;
    }
}
