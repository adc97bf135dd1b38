package meridian.gateway.exchange;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import meridian.client.Reservation;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.gateway.iso.ShortSeals;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.port.Loop;

/// Sends the payee's verdicts, with one signature for all those of a tick. An acceptance leaves only once the payment
/// is reserved for that payer: [on the ledger][Reservations], and before version 4 of the rules or with a short ref by
/// a brief lease of the
/// bank's writer. It belongs to the exchange's loop.
final class Notary {
    /// Each tick costs a signature here, and a frame and a check at every payer in it.
    private static final long TICK_NANOS = 6_000_000;

    private static final Duration WRITER_TIMEOUT = Duration.ofMillis(500);

    /// A lease ends within this time of the last proof that the rules have not switched. So for as long after the
    /// switch, an acceptance needs both kinds of reservation.
    private static final long OVERLAP_MS = 10_000;

    private record Due(SignedVerdict.Word word, List<Line> lines) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Credits credits;
    private final Reservations reservations;
    private final List<Due> unsigned = new ArrayList<>();
    private final SequencedSet<Case> wanted = new LinkedHashSet<>();
    private final SequencedSet<Case> deferred = new LinkedHashSet<>();
    private boolean isReserving;
    private long nextSigningNanos;

    Notary(Gateway gateway, Loop loop, Credits credits) {
        this.gateway = gateway;
        this.loop = loop;
        this.credits = credits;
        reservations = new Reservations(gateway, loop, credits);
        nextSigningNanos = loop.nanoTime();
    }

    void reject(Case offer, String code) {
        send(offer, new SignedVerdict.Word(offer.ticket.ref(), code, 0, 0));
    }

    void accept(Case offer) {
        wanted.add(offer);
        planReserving();
    }

    /// Whatever its deadline. The ledger then declines the transfer, so no acceptance leads to a short seal that the
    /// feed would not count.
    long lastMsToPay(Case offer) {
        return offer.ticket.ref().isLong()
                ? Long.MAX_VALUE
                : ShortSeals.lastMs(gateway.agents().fourth());
    }

    /// The feed has gone on, so what could not be reserved may now be.
    void tryAgain() {
        wanted.addAll(deferred);
        deferred.clear();
        planReserving();
    }

    private void planReserving() {
        if (isReserving || wanted.isEmpty()) return;
        isReserving = true;
        loop.after(Math.max(0, nextSigningNanos - loop.nanoTime()), this::reserve);
    }

    private void reserve() {
        AgentView view = gateway.agents();
        CutOver fourth = view.fourth();
        boolean needsLease =
                fourth == null || (!fourth.isNone() && credits.readMs() <= fourth.timeMillis() + OVERLAP_MS);
        var forLedger = new ArrayList<Case>();
        var forWriter = new ArrayList<Case>();
        while (!wanted.isEmpty() && forLedger.size() + forWriter.size() < Reservation.MAX_AT_ONCE) {
            Case next = wanted.removeFirst();
            if (!next.mayBeAccepted() || next.reservation.isUnderWay()) continue;
            if (fourth != null && !next.reservation.isReserved())
                (reservations.mayTry(next) ? forLedger : deferred).add(next);
            else if (reservations.mayMissACredit(next)) deferred.add(next);
            else if (needsLease || !next.ticket.ref().isLong()) forWriter.add(next);
            else sendAcceptance(next, next.ticket.deadlineMs());
        }
        reservations.advance(forLedger, each -> {
            if (each.reservation.isReserved()) accept(each);
            else deferred.add(each);
        });
        if (forWriter.isEmpty()) reserved();
        else lease(forWriter, fourth == null ? view.timeMillis() + OVERLAP_MS : Long.MAX_VALUE);
    }

    private void lease(List<Case> cases, long latestMs) {
        List<Reservation> wishes = cases.stream()
                .map(each -> new Reservation(
                        each.payment, each.ticket.payer(), Math.min(each.ticket.deadlineMs(), latestMs)))
                .toList();
        var _ = gateway.post()
                .reserve(wishes, credits.readMs(), WRITER_TIMEOUT)
                .whenComplete((times, _) -> loop.post(() -> {
                    for (int i = 0; i < cases.size(); i++) {
                        long payByMs = times == null ? Reservation.NOT_YET : times.get(i);
                        if (payByMs == Reservation.NOT_YET) deferred.add(cases.get(i));
                        else sendAcceptance(cases.get(i), payByMs);
                    }
                    reserved();
                }));
    }

    private void reserved() {
        isReserving = false;
        planReserving();
    }

    private void sendAcceptance(Case offer, long reservedMs) {
        long payByMs = Math.min(reservedMs, lastMsToPay(offer));
        send(
                offer,
                new SignedVerdict.Word(
                        offer.ticket.ref(), "", requireNonNull(offer.account).number(), payByMs));
    }

    private void send(Case offer, SignedVerdict.Word word) {
        if (unsigned.isEmpty()) loop.after(Math.max(0, nextSigningNanos - loop.nanoTime()), this::sign);
        unsigned.add(new Due(word, List.copyOf(offer.lines)));
    }

    private void sign() {
        nextSigningNanos = loop.nanoTime() + TICK_NANOS;
        List<SignedVerdict> signed;
        try {
            signed = SignedVerdict.signAll(
                    gateway.bank(),
                    unsigned.stream().map(Due::word).toList(),
                    gateway.post().domain(),
                    gateway.post().signer());
        } catch (KeyUnavailableException _) {
            // The bank is then silent, so each payer gives up at its deadline.
            unsigned.clear();
            return;
        }
        for (int i = 0; i < signed.size(); i++) {
            byte[] letter = Note.encode(new Note.Answer(signed.get(i)));
            for (Line line : unsigned.get(i).lines) line.reply(letter);
        }
        unsigned.clear();
    }
}
