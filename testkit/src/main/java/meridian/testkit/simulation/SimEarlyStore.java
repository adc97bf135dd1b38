package meridian.testkit.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import meridian.client.core.port.Answered;
import meridian.client.core.port.EarlyStore;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import org.jspecify.annotations.Nullable;

/// A gateway's file of early certificates. It outlives a crash, and a power loss puts it back to its last sync.
final class SimEarlyStore implements EarlyStore {
    /// Few enough for a stall to fill it.
    private static final int SLOTS = 32;

    private TreeMap<Long, Certificate<Outcome>> written = new TreeMap<>();
    private TreeMap<Long, Certificate<Outcome>> synced = new TreeMap<>();
    private @Nullable Certificate<Commit> newest;
    private @Nullable Certificate<Commit> newestSynced;
    private Answered answered = Answered.NOTHING;
    private CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);
    private Executor syncer = Runnable::run;

    /// @param next the loop of the process that now has the file, on which syncs end
    void syncOn(Executor next) {
        syncer = next;
        disk = CompletableFuture.completedFuture(null);
    }

    /// In this life no height is synced before that completes. Otherwise it takes no time.
    void holdHeightsUntil(CompletableFuture<Void> end) {
        disk = end;
    }

    void losePower() {
        written = new TreeMap<>(synced);
        newest = newestSynced;
    }

    List<ResultCertificate> read() {
        var all = new ArrayList<ResultCertificate>();
        if (newest != null) all.add(ResultCertificate.of(newest));
        written.values().forEach(certificate -> all.add(ResultCertificate.of(certificate)));
        return all;
    }

    @Override
    public List<Certificate<Outcome>> all() {
        return List.copyOf(written.values());
    }

    @Override
    public @Nullable CompletableFuture<Void> add(Certificate<Outcome> certificate) {
        if (written.size() == SLOTS) return null;
        written.put(certificate.statement().height(), certificate);
        return CompletableFuture.runAsync(this::sync, syncer);
    }

    @Override
    public void remove(long height) {
        written.remove(height);
    }

    @Override
    public void keepIfNewest(Certificate<Commit> certificate) {
        if (newest == null
                || certificate.statement().height() > newest.statement().height()) newest = certificate;
    }

    @Override
    public @Nullable Certificate<Commit> newest() {
        return newest;
    }

    @Override
    public CompletableFuture<Void> sync(Answered next) {
        return disk.thenRun(() -> answered = answered.max(next));
    }

    @Override
    public void foresee(Answered next) {}

    @Override
    public Answered answered() {
        return answered;
    }

    private void sync() {
        synced = new TreeMap<>(written);
        newestSynced = newest;
    }
}
