package meridian.gateway.payee;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.store.Credits;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.port.Loop;

/// Sends the payee's verdicts, with one signature for all those of a tick. An acceptance leaves only once the payment
/// is [reserved][Reservations] for that payer. It belongs to the exchange's loop.
final class Notary {
    /// Each tick costs a signature here, and a frame and a check at every payer in it.
    private static final long TICK_NANOS = 6_000_000;

    private static final int RESERVED_AT_ONCE = 4096;

    private record Due(SignedVerdict.Word word, List<Line> lines) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Reservations reservations;
    private final List<Due> unsigned = new ArrayList<>();
    private final SequencedSet<Case> wanted = new LinkedHashSet<>();
    private final SequencedSet<Case> deferred = new LinkedHashSet<>();
    private boolean isReserving;
    private long nextSigningNanos;

    Notary(Gateway gateway, Loop loop, Credits credits) {
        this.gateway = gateway;
        this.loop = loop;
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
        var unreserved = new ArrayList<Case>();
        while (!wanted.isEmpty() && unreserved.size() < RESERVED_AT_ONCE) {
            Case next = wanted.removeFirst();
            if (!next.mayBeAccepted() || next.reservation.isUnderWay()) continue;
            if (!next.reservation.isReserved()) (reservations.mayTry(next) ? unreserved : deferred).add(next);
            else if (reservations.mayMissACredit(next)) deferred.add(next);
            else sendAcceptance(next);
        }
        reservations.advance(unreserved, each -> {
            if (each.reservation.isReserved()) accept(each);
            else deferred.add(each);
        });
        isReserving = false;
        planReserving();
    }

    private void sendAcceptance(Case offer) {
        long account = requireNonNull(offer.account).number();
        send(offer, new SignedVerdict.Word(offer.ticket.ref(), "", account, offer.ticket.deadlineMs()));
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
