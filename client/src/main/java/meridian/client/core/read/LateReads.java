package meridian.client.core.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.EarlyCertificates;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome;

/// Reads that wait for a height with no COMMIT certificate. If that is late, as when the quorum was lost just then,
/// each is given the early certificates against which it can be proved instead.
public final class LateReads {
    /// A large block may have no root of the accounts, and then one near it serves.
    private static final int HEIGHTS_TRIED = 8;

    private record Ahead(long minHeight, long deadlineNanos, Consumer<Certificate<Outcome>> ask) {}

    private final Loop loop;
    private final Certificates certificates;
    private final EarlyCertificates early;
    private final List<Ahead> ahead = new ArrayList<>();

    public LateReads(Loop loop, Certificates certificates, EarlyCertificates early) {
        this.loop = loop;
        this.certificates = certificates;
        this.early = early;
    }

    void ifLate(long minHeight, long deadlineNanos, Consumer<Certificate<Outcome>> ask) {
        if (minHeight > certificates.height()) ahead.add(new Ahead(minHeight, deadlineNanos, ask));
    }

    boolean stillHolds(Certificate<Outcome> certificate) {
        return early.lateFrom(certificate.statement().height()).contains(certificate);
    }

    public void tick() {
        ahead.removeIf(this::isDoneOrAsked);
    }

    private boolean isDoneOrAsked(Ahead read) {
        if (read.minHeight <= certificates.height() || read.deadlineNanos - loop.nanoTime() <= 0) return true;
        List<Certificate<Outcome>> late = early.lateFrom(read.minHeight);
        late.stream().limit(HEIGHTS_TRIED).forEach(read.ask);
        return !late.isEmpty();
    }
}
