package meridian.gateway.exchange;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Obstacle;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;

/// The payer's side: the offers that wait for a verdict. They are lost with the gateway, and the bank's system then
/// sends its message again. It belongs to the exchange's loop.
final class Offers {
    /// The ledger's time is proven twice a second.
    private static final long PROOF_AGE_MS = 1_500;

    /// After the deadline, for the gateway that made an offer to cancel it with the true reason.
    private static final long GRACE_MS = 2_000;

    /// A verdict, or why there is none.
    sealed interface Heard {
        record Said(SignedVerdict verdict) implements Heard {}

        record Nothing(Obstacle why) implements Heard {}
    }

    private record Open(
            Ticket.Ref ref,
            int payee,
            Letter letter,
            long deadlineMs,
            long endNanos,
            long number,
            CompletableFuture<Heard> heard) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final Map<Ticket.Ref, Open> open = new HashMap<>();
    private final NavigableSet<Open> byEnd =
            new TreeSet<>(Comparator.comparingLong(Open::deadlineMs).thenComparingLong(Open::number));
    private final Map<Integer, SignedVerdict.Stamp> lastChecked = new HashMap<>();
    private long opened;

    Offers(Gateway gateway, Loop loop, Post post) {
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
    }

    /// A resend joins the offer that is open.
    CompletableFuture<Heard> make(int payee, Ticket.Ref ref, long deadlineMs, byte[] offer) {
        Open earlier = open.get(ref);
        if (earlier != null) return earlier.heard;
        if (deadlineMs <= nowMs()) return nothing(Obstacle.TOO_LATE_TO_ASK);
        if (isSuspended(payee)) return nothing(Obstacle.PAYEE_BANK_SUSPENDED);
        Letter letter = post.isBehind(payee) ? null : post.ask(payee, offer);
        if (letter == null) return nothing(Obstacle.TOO_MANY_OFFERS);
        var made = new Open(
                ref,
                payee,
                letter,
                deadlineMs,
                loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(deadlineMs - nowMs()),
                opened++,
                new CompletableFuture<>());
        open.put(ref, made);
        byEnd.add(made);
        return made.heard;
    }

    void answered(Line from, SignedVerdict verdict) {
        Open offer = open.get(verdict.word().ref());
        if (offer == null || offer.payee != from.bank() || !isSignedBy(offer.payee, verdict)) return;
        post.answered(offer.letter, from);
        close(offer, new Heard.Said(verdict));
    }

    /// Whether no gateway can be taken to look after it any more.
    boolean isAbandoned(Ticket ticket) {
        return !open.containsKey(ticket.ref()) && ticket.deadlineMs() + GRACE_MS <= nowMs();
    }

    void tick() {
        while (!byEnd.isEmpty() && isOver(byEnd.first()))
            close(byEnd.first(), new Heard.Nothing(Obstacle.PAYEE_SILENT));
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

    private void close(Open offer, Heard heard) {
        open.remove(offer.ref);
        byEnd.remove(offer);
        post.withdraw(offer.payee, offer.letter);
        offer.heard.complete(heard);
    }

    private static CompletableFuture<Heard> nothing(Obstacle why) {
        return completedFuture(new Heard.Nothing(why));
    }
}
