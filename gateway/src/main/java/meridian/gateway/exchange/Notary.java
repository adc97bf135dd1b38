package meridian.gateway.exchange;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import meridian.client.Reservation;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Sends the payee's verdicts, with one signature for all those of a tick. An acceptance leaves only once the bank's
/// writer has reserved the payment for that payer. It belongs to the exchange's loop.
final class Notary {
    /// Each tick costs a signature here, and a frame and a check at every payer in it.
    private static final long TICK_NANOS = 6_000_000;

    private static final Duration WRITER_TIMEOUT = Duration.ofMillis(500);

    private record Due(SignedVerdict.Word word, List<Line> lines) {}

    private final Gateway gateway;
    private final Loop loop;
    private final LongSupplier readMs;
    private final List<Due> unsigned = new ArrayList<>();
    private final SequencedSet<Case> wanted = new LinkedHashSet<>();
    private final SequencedSet<Case> deferred = new LinkedHashSet<>();
    private boolean isReserving;
    private long nextSigningNanos;

    /// @param readMs no case that is open has been credited in a block from before this time
    Notary(Gateway gateway, Loop loop, LongSupplier readMs) {
        this.gateway = gateway;
        this.loop = loop;
        this.readMs = readMs;
        nextSigningNanos = loop.nanoTime();
    }

    void reject(Case offer, String code) {
        send(offer, new SignedVerdict.Word(offer.ticket.ref(), code, 0, 0));
    }

    void accept(Case offer) {
        wanted.add(offer);
        planReserving();
    }

    /// The feed has gone on, so the writer may now grant what it would not.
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
        var cases = new ArrayList<Case>();
        while (!wanted.isEmpty() && cases.size() < Reservation.MAX_AT_ONCE) {
            Case next = wanted.removeFirst();
            if (next.fate == null && next.isAccepted()) cases.add(next);
        }
        List<Reservation> wishes = cases.stream()
                .map(each -> new Reservation(each.payment, each.ticket.payer(), each.ticket.deadlineMs()))
                .toList();
        var _ = gateway.post()
                .reserve(wishes, readMs.getAsLong(), WRITER_TIMEOUT)
                .whenComplete((times, _) -> loop.post(() -> reserved(cases, times)));
    }

    private void reserved(List<Case> cases, @Nullable List<Long> times) {
        for (int i = 0; i < cases.size(); i++) {
            Case each = cases.get(i);
            long payByMs = times == null ? Reservation.NOT_YET : times.get(i);
            if (payByMs == Reservation.NOT_YET) deferred.add(each);
            else
                send(
                        each,
                        new SignedVerdict.Word(
                                each.ticket.ref(),
                                "",
                                requireNonNull(each.account).number(),
                                payByMs));
        }
        isReserving = false;
        planReserving();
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
