package meridian.gateway.exchange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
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
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// The payer's side: the offers that wait for a verdict. They are lost with the gateway, and the bank's system then
/// sends its message again. It belongs to the exchange's loop.
final class Offers {
    /// The ledger's time is proven twice a second.
    private static final long PROOF_AGE_MS = 1_500;

    /// After the deadline, for the gateway that made an offer to cancel it with the true reason.
    private static final long GRACE_MS = 2_000;

    /// A verdict can be lost with its line, and a payee drops what it has no room for. It answers each copy anew.
    private static final long REPEAT_NANOS = 1_500_000_000;

    /// It outlasts a few repeats and a new writer's wait.
    private static final long PROLONGED_MS = 10_000;

    /// A verdict, or why there is none.
    sealed interface Heard {
        record Said(SignedVerdict verdict, long deadlineMs) implements Heard {}

        record Nothing(Obstacle why) implements Heard {}
    }

    /// What an offer asks for. The directory gives the payee and the account, so a resend may have others.
    record Terms(Ticket.Ref ref, UUID id, AccountId from, int payee, long amount) {}

    /// @param latestMs the deadline to which it may be [prolonged][#prolong]
    /// @param letterFor writes it with a deadline
    record Draft(long deadlineMs, long latestMs, LongFunction<byte[]> letterFor) {}

    /// @param waiting the request that made it, and the resends whose calls are open
    private record Open(
            Terms terms,
            Draft draft,
            Letter letter,
            long deadlineMs,
            long endNanos,
            long number,
            List<CompletableFuture<Heard>> waiting) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final Map<Ticket.Ref, Open> open = new HashMap<>();
    private final Map<UUID, List<Terms>> byId = new HashMap<>();
    private final NavigableSet<Open> byEnd =
            new TreeSet<>(Comparator.comparingLong(Open::deadlineMs).thenComparingLong(Open::number));
    private final Map<Integer, SignedVerdict.Stamp> lastChecked = new HashMap<>();
    private final SequencedMap<Ticket.Ref, Long> sentNanos = new LinkedHashMap<>();
    private final Map<Integer, PayeePace> paces = new HashMap<>();
    private long opened;

    Offers(Gateway gateway, Loop loop, Post post) {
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
        boolean isBehind = post.isBehind(terms.payee) || paceOf(terms).refuses(deadlineMs - nowMs(), runningMs());
        Letter letter = isBehind ? null : post.ask(terms.payee, offer);
        if (letter == null) return nothing(Obstacle.TOO_MANY_OFFERS);
        var heard = new CompletableFuture<Heard>();
        add(terms, draft, letter, deadlineMs, new ArrayList<>(List.of(heard)));
        return heard;
    }

    /// Its payee is not silent, but not ready either. So it is made again with a later deadline, if it may have one.
    void prolong(int from, Ticket.Ref ref) {
        Open offer = open.get(ref);
        if (offer == null || offer.terms.payee != from || offer.deadlineMs - nowMs() > PROLONGED_MS * 3 / 4) return;
        long deadlineMs = Math.min(offer.draft.latestMs, nowMs() + PROLONGED_MS);
        Letter letter = deadlineMs > offer.deadlineMs ? post.ask(from, offer.draft.letterFor.apply(deadlineMs)) : null;
        if (letter == null) return;
        remove(offer);
        add(offer.terms, offer.draft, letter, deadlineMs, offer.waiting);
    }

    private void add(Terms terms, Draft draft, Letter letter, long deadlineMs, List<CompletableFuture<Heard>> waiting) {
        var made = new Open(
                terms,
                draft,
                letter,
                deadlineMs,
                loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(deadlineMs - nowMs()),
                opened++,
                waiting);
        open.put(terms.ref, made);
        paceOf(terms).count(1);
        byId.computeIfAbsent(terms.id, _ -> new ArrayList<>(1)).add(terms);
        byEnd.add(made);
        sentNanos.put(terms.ref, loop.nanoTime());
    }

    List<Terms> openUnder(UUID id) {
        return byId.getOrDefault(id, List.of());
    }

    void answered(Line from, SignedVerdict verdict) {
        Open offer = open.get(verdict.word().ref());
        PayeePace pace = paces.get(from.bank());
        if (offer == null && pace != null) pace.answeredLate();
        if (offer == null || offer.terms.payee != from.bank() || !isSignedBy(from.bank(), verdict)) return;
        // An acceptance that has lapsed on its way would only use up the id.
        if (verdict.word().accepts() && verdict.word().payByMs() < Math.min(nowMs(), offer.deadlineMs)) return;
        post.answered(offer.letter, from);
        close(offer, new Heard.Said(verdict, offer.deadlineMs));
    }

    /// Whether no gateway can be taken to look after it any more.
    boolean isAbandoned(Ticket ticket) {
        return !open.containsKey(ticket.ref()) && ticket.deadlineMs() + GRACE_MS <= nowMs();
    }

    void tick() {
        while (!byEnd.isEmpty() && isOver(byEnd.first()))
            close(byEnd.first(), new Heard.Nothing(Obstacle.PAYEE_SILENT));
        while (!sentNanos.isEmpty() && loop.nanoTime() - sentNanos.firstEntry().getValue() >= REPEAT_NANOS) {
            Open unanswered = requireNonNull(open.get(sentNanos.firstEntry().getKey()));
            sentNanos.putLast(unanswered.terms.ref, loop.nanoTime());
            post.repeat(unanswered.terms.payee, unanswered.letter);
        }
    }

    /// Ledger time may stand still, and giving up is always safe.
    private boolean isOver(Open offer) {
        return offer.deadlineMs <= nowMs() || offer.endNanos - loop.nanoTime() <= 0;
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

    private PayeePace paceOf(Terms offer) {
        return paces.computeIfAbsent(offer.payee, _ -> new PayeePace());
    }

    private long runningMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
    }

    private void close(Open offer, Heard heard) {
        if (heard instanceof Heard.Said) paceOf(offer.terms).answered(runningMs());
        else paceOf(offer.terms).ranOut(runningMs());
        remove(offer);
        List.copyOf(offer.waiting).forEach(each -> each.complete(heard));
    }

    private void remove(Open offer) {
        open.remove(offer.terms.ref);
        paceOf(offer.terms).count(-1);
        byId.computeIfPresent(offer.terms.id, (_, all) -> all.remove(offer.terms) && all.isEmpty() ? null : all);
        byEnd.remove(offer);
        sentNanos.remove(offer.terms.ref);
        post.withdraw(offer.terms.payee, offer.letter);
    }

    static CompletableFuture<Heard> nothing(Obstacle why) {
        return completedFuture(new Heard.Nothing(why));
    }
}
