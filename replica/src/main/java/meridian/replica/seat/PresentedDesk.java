package meridian.replica.seat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome;

/// Checks the early certificates that gateways present. Any bank can send junk, so that happens away from the ordering
/// loop, and for each bank only ten times a second. An honest gateway repeats itself.
final class PresentedDesk {
    private static final long PAUSE_NANOS = Duration.ofMillis(100).toNanos();
    private static final int WAITING_BYTES_PER_BANK = 1 << 10;
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    private final Loop loop;
    private final SigningDomain domain;
    private final Mailbox<Integer> mailbox;
    private final Map<Integer, Long> checkedNanos = new HashMap<>();

    PresentedDesk(Loop loop, SigningDomain domain) {
        this.loop = loop;
        this.domain = domain;
        this.mailbox = new Mailbox<>(loop, WAITING_BYTES_PER_BANK, MAX_WAIT);
    }

    /// Gives the certificate to `taker`, on the ordering loop, if it is valid in the seat's epoch. Any thread.
    void offer(int bank, Certificate<Outcome> certificate, Seat seat, Consumer<Certificate<Outcome>> taker) {
        mailbox.post(bank, 0, () -> {
            Long sinceNanos = checkedNanos.get(bank);
            if (sinceNanos != null && loop.nanoTime() - sinceNanos < PAUSE_NANOS) return;
            checkedNanos.put(bank, loop.nanoTime());
            if (certificate.isValid(domain, seat.committee())) seat.post(() -> taker.accept(certificate));
        });
    }
}
