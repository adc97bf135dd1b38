package meridian.client.core.trust;

import java.util.ArrayList;
import java.util.List;
import meridian.client.Lineage;
import meridian.client.core.port.Answered;
import meridian.client.core.port.GatewayStore;
import meridian.protocol.vote.Commit;

/// What a gateway's disk showed, at its start, of the heights that it had returned before.
final class StoredHeights {
    private final Certificates certificates;
    private final List<Commit> commits = new ArrayList<>();
    private final long indexed;
    private final Answered answered;

    StoredHeights(GatewayStore store, Certificates certificates) {
        this.certificates = certificates;
        answered = store.early().answered();
        indexed = store.marker().height();
        store.early().all().forEach(early -> commits.add(early.statement().commit()));
        var newest = store.early().newest();
        if (newest != null) commits.add(newest.statement());
    }

    /// Without those that a restart ceremony may have voided.
    long highest() {
        long replaced = new Lineage(certificates.epochs().restarts()).firstReplacedSince(answered.restarts());
        return Math.max(Math.min(answered.height(), replaced - 1), highestCertified());
    }

    /// All that a life of release 4.0.0 has left.
    private long highestCertified() {
        return commits.stream()
                .filter(commit -> commit.epoch() >= certificates.epochs().epochAfterRestarts())
                .mapToLong(Commit::height)
                .reduce(certificates.restartHeight() == 0 ? indexed : 0, Math::max);
    }
}
