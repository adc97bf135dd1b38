package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The payer's side: the offers that wait for a verdict. They are lost with the gateway, and the bank's system then
/// sends its message again. It belongs to the exchange's loop.
public final class Offers {
    /// The ledger's time is proven twice a second.
    private static final long PROOF_AGE_MS = 1_500;

    /// After the deadline, for the gateway that made an offer to cancel it with the true reason.
    private static final long GRACE_MS = 2_000;

    /// A verdict can be lost with its line, and a payee drops what it has no room for. It answers each copy anew.
    private static final long REPEAT_NANOS = 1_500_000_000;

    /// It outlasts a few repeats and a new writer's wait.
    private static final long PROLONGED_MS = 10_000;

    /// Ledger time that is this far behind the gateway's clock may be wrong, and not just late.
    private static final long BEHIND_MS = 60_000;

    private static final int MOST_ASKED_ABOUT = 20_000;

    /// A verdict, or why there is none.
    sealed interface Heard {
        record Said(SignedVerdict verdict, long deadlineMs) implements Heard {}

        record Nothing(Obstacle why) implements Heard {}
    }

    /// What an offer asks for. The directory gives the payee and the account, so a resend may have others.
    public record Terms(Ticket.Ref ref, UUID id, AccountId from, int payee, long amount) {}

    /// @param latestMs the deadline to which it may be [prolonged][#prolong]
    /// @param letterFor writes it with a deadline
    /// @param isForSystem otherwise the payee's gateway answers it
    record Draft(long deadlineMs, long latestMs, boolean isForSystem, LongFunction<byte[]> letterFor) {}

    /// @param waiting the request that made it, and the resends whose calls are open
    /// @param letter null until it leaves
    private record Open(
            Terms terms,
            Draft draft,
            @Nullable Letter letter,
            long deadlineMs,
            long endNanos,
            long number,
            List<CompletableFuture<Heard>> waiting) {}

    private static final Comparator<Open> BY_END =
            Comparator.comparingLong(Open::endNanos).thenComparingLong(Open::number);

    /// @param lastMs when half of its time is over. It is then refused, which unlike a rejection leaves its id free
    private record Unsent(Bytes letter, long lastMs) {}

    /// A payee's system and its gateway each have their own pace.
    private record Answerer(int bank, boolean isSystem) {}

    private record Asked(Ticket.Ref ref, long deadlineMs) {}

    private static final class Lane {
        final PayeePace pace = new PayeePace();
        final NavigableMap<Open, Unsent> unsent = new TreeMap<>(BY_END);

        /// Whether one has waited in vain since none waited.
        boolean isSwamped;
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final Map<Ticket.Ref, Open> open = new HashMap<>();
    private final Map<UUID, List<Terms>> byId = new HashMap<>();
    private final NavigableSet<Open> byEnd = new TreeSet<>(BY_END);
    private final Map<Integer, SignedVerdict.Stamp> lastChecked = new HashMap<>();
    private final SequencedMap<Ticket.Ref, Long> sentNanos = new LinkedHashMap<>();
    private final Map<Answerer, Lane> lanes = new LinkedHashMap<>();
    private final SequencedMap<Asked, Long> abandonedFromMs = new LinkedHashMap<>();
    private long opened;

    public Offers(Gateway gateway, Loop loop, Post post) {
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
    }

    /// What a resend hears of the offer that is open, or null if none is. One with other terms has to wait for its
    /// end.
    ///
    /// @param callEnded completes on the loop. The resend then fails with an [UnavailableException], and nothing
    ///     here keeps it
    @Nullable
    CompletableFuture<Heard> join(Terms terms, CompletionStage<?> callEnded) {
        Open earlier = open.get(terms.ref);
        if (earlier == null) return null;
        if (!earlier.terms.equals(terms)) return nothing(Obstacle.UNDER_WAY);
        var heard = new CompletableFuture<Heard>();
        earlier.waiting.add(heard);
        var _ = callEnded.thenRun(() -> {
            heard.completeExceptionally(new UnavailableException("its call has ended"));
            earlier.waiting.removeIf(CompletableFuture::isDone);
        });
        return heard;
    }

    /// For one that cannot [#join].
    CompletableFuture<Heard> make(Terms terms, Draft draft, byte[] offer) {
        long deadlineMs = draft.deadlineMs;
        if (deadlineMs <= nowMs()) return nothing(Obstacle.TOO_LATE_TO_ASK);
        if (isSuspended(terms.payee)) return nothing(Obstacle.PAYEE_BANK_SUSPENDED);
        Lane lane = laneOf(terms, draft);
        long lifeMs = leftMs(deadlineMs);
        if (post.isBehind(terms.payee)
                || (lane.isSwamped && lane.unsent.size() >= lane.pace.window(lifeMs, runningMs())))
            return nothing(Obstacle.TOO_MANY_OFFERS);
        var heard = new CompletableFuture<Heard>();
        Open made = add(
                terms,
                draft,
                null,
                deadlineMs,
                loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(lifeMs),
                new ArrayList<>(List.of(heard)));
        lane.unsent.put(made, new Unsent(new Bytes(offer), runningMs() + lifeMs / 2));
        advance(lane);
        return heard;
    }

    private void advance(Lane lane) {
        while (!lane.unsent.isEmpty()) {
            Open next = lane.unsent.firstKey();
            Unsent unsent = lane.unsent.firstEntry().getValue();
            boolean isLate = runningMs() > unsent.lastMs;
            if (!isLate && !lane.pace.admits(leftMs(next), runningMs())) return;
            Letter letter = isLate ? null : post.ask(next.terms.payee, unsent.letter.array());
            if (letter == null) {
                lane.isSwamped = true;
                giveUp(next);
            } else {
                replace(next, letter, next.deadlineMs);
                lane.pace.sent(next.terms.ref, runningMs());
            }
        }
        lane.isSwamped = false;
        lane.pace.rest();
    }

    /// Its payee is not silent, but not ready either. So it is made again with a later deadline, if it may have one.
    public void prolong(int from, Ticket.Ref ref) {
        Open offer = open.get(ref);
        if (offer == null || offer.terms.payee != from || offer.letter == null) return;
        if (leftMs(offer) > PROLONGED_MS * 3 / 4) return;
        long deadlineMs = Math.min(offer.draft.latestMs, offer.deadlineMs + PROLONGED_MS - leftMs(offer));
        Letter letter = deadlineMs > offer.deadlineMs ? post.ask(from, offer.draft.letterFor.apply(deadlineMs)) : null;
        if (letter != null) replace(offer, letter, deadlineMs);
    }

    private void replace(Open offer, Letter letter, long deadlineMs) {
        remove(offer);
        long endNanos = offer.endNanos + TimeUnit.MILLISECONDS.toNanos(deadlineMs - offer.deadlineMs);
        var _ = add(offer.terms, offer.draft, letter, deadlineMs, endNanos, offer.waiting);
        sentNanos.put(offer.terms.ref, loop.nanoTime());
    }

    private Open add(
            Terms terms,
            Draft draft,
            @Nullable Letter letter,
            long deadlineMs,
            long endNanos,
            List<CompletableFuture<Heard>> waiting) {
        var made = new Open(terms, draft, letter, deadlineMs, endNanos, opened++, waiting);
        open.put(terms.ref, made);
        byId.computeIfAbsent(terms.id, _ -> new ArrayList<>(1)).add(terms);
        byEnd.add(made);
        return made;
    }

    public List<Terms> openUnder(UUID id) {
        return byId.getOrDefault(id, List.of());
    }

    public void answered(Line from, SignedVerdict verdict) {
        Open offer = open.get(verdict.word().ref());
        for (boolean isSystem : List.of(true, false)) {
            Lane lane = lanes.get(new Answerer(from.bank(), isSystem));
            if (offer == null && lane != null) lane.pace.heardLate(runningMs());
        }
        if (offer == null || offer.terms.payee != from.bank() || !isSignedBy(from.bank(), verdict)) return;
        // An acceptance that has lapsed on its way would only use up the id.
        if (verdict.word().accepts() && verdict.word().payByMs() < Math.min(nowMs(), offer.deadlineMs)) return;
        if (offer.letter != null) post.answered(offer.letter, from);
        Lane lane = laneOf(offer.terms, offer.draft);
        lane.pace.answered(offer.terms.ref, runningMs());
        close(offer, new Heard.Said(verdict, offer.deadlineMs));
        advance(lane);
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
        while (!byEnd.isEmpty() && isOver(byEnd.first())) giveUp(byEnd.first());
        lanes.values().forEach(this::advance);
        while (!sentNanos.isEmpty() && loop.nanoTime() - sentNanos.firstEntry().getValue() >= REPEAT_NANOS) {
            Open unanswered = requireNonNull(open.get(sentNanos.firstEntry().getKey()));
            sentNanos.putLast(unanswered.terms.ref, loop.nanoTime());
            post.repeat(unanswered.terms.payee, requireNonNull(unanswered.letter));
        }
    }

    /// Ledger time may stand still, and giving up is always safe.
    private boolean isOver(Open offer) {
        return offer.deadlineMs <= nowMs() || offer.endNanos - loop.nanoTime() <= 0;
    }

    private long leftMs(Open offer) {
        return Math.min(offer.deadlineMs - nowMs(), TimeUnit.NANOSECONDS.toMillis(offer.endNanos - loop.nanoTime()));
    }

    /// The real time until a deadline. One that is still ahead of a clock far beyond the ledger's was set by that
    /// clock.
    /// Any thread may call it.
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

    private Lane laneOf(Terms terms, Draft draft) {
        return lanes.computeIfAbsent(new Answerer(terms.payee, draft.isForSystem), _ -> new Lane());
    }

    private long runningMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
    }

    private void giveUp(Open offer) {
        laneOf(offer.terms, offer.draft).pace.ranOut(offer.terms.ref, runningMs());
        close(offer, new Heard.Nothing(offer.letter == null ? Obstacle.TOO_MANY_OFFERS : Obstacle.PAYEE_SILENT));
    }

    private void close(Open offer, Heard heard) {
        remove(offer);
        List.copyOf(offer.waiting).forEach(each -> each.complete(heard));
    }

    private void remove(Open offer) {
        open.remove(offer.terms.ref);
        byId.computeIfPresent(offer.terms.id, (_, all) -> all.remove(offer.terms) && all.isEmpty() ? null : all);
        byEnd.remove(offer);
        sentNanos.remove(offer.terms.ref);
        if (offer.letter == null) laneOf(offer.terms, offer.draft).unsent.remove(offer);
        else post.withdraw(offer.terms.payee, offer.letter);
    }

    static CompletableFuture<Heard> nothing(Obstacle why) {
        return completedFuture(new Heard.Nothing(why));
    }
}
