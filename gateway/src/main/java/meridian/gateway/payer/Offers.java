package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.payer.OpenOffer.OnOffer;
import meridian.gateway.payer.OpenOffer.Queued;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// The offers of all of a bank's shards that wait for a verdict. It belongs to the bank's hub, which has the post,
/// since a verdict names only a `ref` and a payee has one pace. They are lost with the gateway, and the bank's system
/// then sends its message again.
public final class Offers {
    /// The ledger's time is proven twice a second.
    private static final long PROOF_AGE_MS = 1_500;

    /// After the deadline, for the gateway that made an offer to cancel it with the true reason.
    private static final long GRACE_MS = 2_000;

    /// A verdict can be lost with its line, and a payee drops what it has no room for. It answers each copy anew.
    private static final long REPEAT_NANOS = 1_500_000_000;

    /// After an acceptance that came too late to be used, for the payee's feed or this gateway to catch up.
    private static final long RENEWAL_NANOS = 200_000_000;

    /// It outlasts a few repeats and a new writer's wait.
    private static final long PROLONGED_MS = 10_000;

    /// For how long one turn of a payment that may wait lasts. Its payee may then forget the offer.
    private static final long TURN_MS = 7_000;

    /// Ledger time that is this far behind the gateway's clock may be wrong, and not just late.
    private static final long BEHIND_MS = 60_000;

    private static final int MOST_ASKED_ABOUT = 20_000;

    /// What an offer asks for. The directory gives the payee and the account, so a resend may have others.
    public record Terms(Ticket.Ref ref, UUID id, AccountId from, int payee, long amount) {}

    /// A payment's wish to be offered.
    ///
    /// @param latestMs the deadline to which it may be [prolonged][#prolong]
    /// @param isForSystem otherwise the payee's gateway answers it
    /// @param mayWait whether it is a queued payment's
    /// @param hasRoom in the [Allowance]
    /// @param letterFor writes the letter with another deadline
    /// @param listener hears the verdict, or why there is none
    record Bid(
            Terms terms,
            long deadlineMs,
            long latestMs,
            boolean isForSystem,
            boolean mayWait,
            boolean hasRoom,
            byte[] letter,
            LongFunction<byte[]> letterFor,
            Consumer<PaymentEvent> listener) {}

    /// A payee's system and its gateway each have their own pace, and no instant payment stands behind one that may
    /// wait.
    private record Answerer(int bank, boolean isSystem, boolean mayWait) {}

    private record Asked(Ticket.Ref ref, long deadlineMs) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final Safekeeping safekeeping;
    private final Map<Ticket.Ref, OpenOffer> open = new HashMap<>();
    private final Map<UUID, List<Terms>> byId = new HashMap<>();
    private final NavigableSet<OpenOffer> byEnd = new TreeSet<>(OpenOffer.BY_END);
    private final SequencedSet<OpenOffer> bySending = new LinkedHashSet<>();

    /// When each of those is to be repeated whose acceptance was stale.
    private final SequencedMap<OpenOffer, Long> toRenew = new LinkedHashMap<>();

    private final Map<Integer, SignedVerdict.Stamp> lastChecked = new HashMap<>();
    private final Map<Answerer, PayeeQueue> queues = new LinkedHashMap<>();
    private final SequencedMap<Asked, Long> abandonedFromMs = new LinkedHashMap<>();
    private long opened;

    public Offers(Gateway gateway, Loop loop, Post post, Safekeeping safekeeping) {
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.safekeeping = safekeeping;
    }

    /// Any thread may call it.
    void send(List<Bid> bids) {
        loop.post(() -> bids.forEach(this::take));
    }

    /// One with other terms than the offer that is open has to wait for its end.
    private void take(Bid bid) {
        OpenOffer earlier = open.get(bid.terms.ref);
        if (earlier != null && bid.hasRoom && earlier.bid.terms.equals(bid.terms)) {
            earlier.listeners.add(bid.listener);
            return;
        }
        Obstacle why = earlier != null ? Obstacle.UNDER_WAY : make(bid);
        if (why != null) bid.listener.accept(new PaymentEvent.NoVerdict(why));
    }

    /// Null if it is open now, and otherwise why not.
    private @Nullable Obstacle make(Bid bid) {
        int payee = bid.terms.payee;
        long lifeMs = Math.min(leftMs(bid.deadlineMs), bid.mayWait ? TURN_MS : Long.MAX_VALUE);
        if (gateway.hasUnknownRules()) return Obstacle.UNKNOWN_RULES;
        if (!bid.hasRoom) return Obstacle.TOO_MANY_OFFERS;
        if (!bid.isForSystem) {
            post.wake(payee, loop.wallMillis() + lifeMs);
            if (!safekeeping.hasRoomFor(payee)) return Obstacle.TOO_MANY_MESSAGES;
        }
        if (bid.deadlineMs <= nowMs()) return Obstacle.TOO_LATE_TO_ASK;
        if (isSuspended(payee)) return Obstacle.PAYEE_BANK_SUSPENDED;
        PayeeQueue queue = queues.computeIfAbsent(
                new Answerer(payee, bid.isForSystem, bid.mayWait), _ -> new PayeeQueue(loop::nanoTime));
        if (post.isBehind(payee) || queue.refuses()) return Obstacle.TOO_MANY_OFFERS;
        long endNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(lifeMs);
        var offer = new OpenOffer(
                bid,
                queue,
                new Queued(runningMs() + lifeMs / 2),
                endNanos,
                gateway.post().leastSeen(),
                opened++);
        open.put(offer.ref(), offer);
        byId.computeIfAbsent(bid.terms.id, _ -> new ArrayList<>(1)).add(bid.terms);
        byEnd.add(offer);
        queue.add(offer);
        advance(queue);
        return null;
    }

    private void advance(PayeeQueue queue) {
        if (gateway.hasUnknownRules()) return;
        for (OpenOffer next = queue.first(); next != null; next = queue.first()) {
            boolean isLate = next.stage instanceof Queued(long lastMs) && runningMs() > lastMs;
            if (!isLate && !queue.mayLeave()) return;
            Letter letter = isLate ? null : post.ask(next.payee(), next.bid.letter);
            if (letter == null) {
                queue.waitedInVain();
                giveUp(next);
            } else {
                queue.sent(next);
                sent(next, letter);
            }
        }
    }

    private void sent(OpenOffer offer, Letter letter) {
        offer.stage = new OnOffer(letter, loop.nanoTime());
        bySending.addLast(offer);
    }

    /// Its payee is not silent, but not ready either. So it is made again with a later deadline, if it may have one.
    public void prolong(int from, Ticket.Ref ref) {
        OpenOffer offer = open.get(ref);
        if (offer == null || offer.payee() != from || !(offer.stage instanceof OnOffer before)) return;
        if (leftMs(offer) > PROLONGED_MS * 3 / 4 || gateway.hasUnknownRules()) return;
        long deadlineMs = Math.min(offer.bid.latestMs, offer.deadlineMs + PROLONGED_MS - leftMs(offer));
        Letter letter = deadlineMs > offer.deadlineMs ? post.ask(from, offer.bid.letterFor.apply(deadlineMs)) : null;
        if (letter == null) return;
        post.withdraw(from, before.letter());
        byEnd.remove(offer);
        offer.endNanos += TimeUnit.MILLISECONDS.toNanos(deadlineMs - offer.deadlineMs);
        offer.deadlineMs = deadlineMs;
        byEnd.add(offer);
        sent(offer, letter);
    }

    public List<Terms> openUnder(UUID id) {
        return byId.getOrDefault(id, List.of());
    }

    public void answered(Line from, SignedVerdict verdict) {
        OpenOffer offer = open.get(verdict.word().ref());
        if (offer == null) {
            for (boolean isSystem : List.of(true, false)) {
                PayeeQueue queue = queues.get(new Answerer(from.bank(), isSystem, false));
                if (queue != null) queue.heardLate();
            }
            return;
        }
        if (offer.payee() != from.bank() || !isSignedBy(from.bank(), verdict)) return;
        // An acceptance that has lapsed on its way would only use up the id.
        if (verdict.word().accepts() && verdict.word().payByMs() < Math.min(nowMs(), offer.deadlineMs)) return;
        // So would one that the ledger's window no longer covers. It is silence, and wins its gateway no head start.
        if (verdict.word().sight() instanceof SignedVerdict.Sight(long seen, long branch)
                && (seen < offer.leastSeen || !gateway.post().isCurrent(seen, branch, offer.deadlineMs - nowMs()))) {
            toRenew.putIfAbsent(offer, loop.nanoTime() + RENEWAL_NANOS);
            return;
        }
        if (offer.stage instanceof OnOffer standing) post.answered(standing.letter(), from);
        offer.queue.answered(offer);
        close(offer, new PaymentEvent.Said(verdict, offer.deadlineMs));
        advance(offer.queue);
    }

    /// Whether no gateway can be taken to look after it any more.
    boolean isAbandoned(Ticket ticket) {
        if (open.containsKey(ticket.ref())) return false;
        long leftMs = leftMs(ticket.deadlineMs()) + GRACE_MS;
        if (leftMs <= 0) return true;
        // Ledger time may stand still, so what is left at the first question also runs out by the monotonic clock.
        if (abandonedFromMs.size() >= MOST_ASKED_ABOUT) abandonedFromMs.pollFirstEntry();
        return abandonedFromMs.computeIfAbsent(new Asked(ticket.ref(), ticket.deadlineMs()), _ -> runningMs() + leftMs)
                <= runningMs();
    }

    public void tick() {
        while (!byEnd.isEmpty() && (leftMs(byEnd.first()) <= 0 || gateway.hasUnknownRules())) giveUp(byEnd.first());
        queues.values().forEach(this::advance);
        while (!toRenew.isEmpty() && loop.nanoTime() - toRenew.firstEntry().getValue() >= 0)
            repeat(toRenew.pollFirstEntry().getKey());
        while (!bySending.isEmpty()
                && bySending.getFirst().stage instanceof OnOffer standing
                && loop.nanoTime() - standing.sentNanos() >= REPEAT_NANOS) repeat(bySending.getFirst());
    }

    private void repeat(OpenOffer offer) {
        if (!(offer.stage instanceof OnOffer standing)) return;
        post.repeat(offer.payee(), standing.letter());
        sent(offer, standing.letter());
    }

    /// Ledger time may stand still, and giving up is always safe.
    private long leftMs(OpenOffer offer) {
        return Math.min(offer.deadlineMs - nowMs(), TimeUnit.NANOSECONDS.toMillis(offer.endNanos - loop.nanoTime()));
    }

    /// The real time until a deadline. One that is still ahead of a clock far beyond the ledger's was set by that
    /// clock. Any thread may call it.
    long leftMs(long deadlineMs) {
        long ownMs = loop.wallMillis();
        long ledgerMs = nowMs();
        return deadlineMs - (deadlineMs > ownMs && ownMs - ledgerMs > BEHIND_MS ? ownMs : ledgerMs);
    }

    /// Deadlines go by the ledger's clock, so this gateway's own only fills in between two proofs of that.
    private long nowMs() {
        long provenMs = gateway.agents().timeMillis();
        return Math.clamp(loop.wallMillis(), provenMs, provenMs + PROOF_AGE_MS);
    }

    private boolean isSuspended(int bank) {
        Roster roster = gateway.roster();
        return roster.hasBank(bank) && roster.bank(bank).suspended();
    }

    private boolean isSignedBy(int bank, SignedVerdict verdict) {
        SignedVerdict.Stamp stamp = verdict.stamp();
        if (stamp.root().payee() != bank || !gateway.roster().mayPay(bank, stamp.key())) return false;
        if (!stamp.equals(lastChecked.get(bank))
                && !stamp.isValid(gateway.post().domain())) return false;
        lastChecked.put(bank, stamp);
        return verdict.isUnderItsStamp();
    }

    private long runningMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
    }

    private void giveUp(OpenOffer offer) {
        offer.queue.ranOut(offer);
        Obstacle why = offer.stage instanceof Queued ? Obstacle.TOO_MANY_OFFERS : Obstacle.PAYEE_SILENT;
        close(offer, new PaymentEvent.NoVerdict(gateway.hasUnknownRules() ? Obstacle.UNKNOWN_RULES : why));
    }

    private void close(OpenOffer offer, PaymentEvent heard) {
        Terms terms = offer.bid.terms;
        open.remove(terms.ref);
        byId.computeIfPresent(terms.id, (_, all) -> all.remove(terms) && all.isEmpty() ? null : all);
        byEnd.remove(offer);
        bySending.remove(offer);
        toRenew.remove(offer);
        if (offer.stage instanceof OnOffer standing) post.withdraw(terms.payee, standing.letter());
        offer.listeners.forEach(each -> each.accept(heard));
    }
}
