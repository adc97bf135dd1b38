package meridian.client.store;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import meridian.client.core.port.Answered;
import meridian.client.core.port.EarlyStore;
import meridian.client.store.SharedEarlyFile.Place;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// One bank's early certificates, in a file that the banks of a process share. A certificate is that of a whole
/// block, so one write and one sync serve all who are answered from it.
///
/// Each bank's `early` is a hard link to that file, so a folder is whole by itself even after a power loss. It then
/// also has the certificates that its neighbours held, which do no harm. See `journal/hosting-banks.md`.
final class EarlyShare implements EarlyStore, AutoCloseable {
    private static final System.Logger LOG = System.getLogger(EarlyShare.class.getName());

    /// A bank with this many may not take the last slots, so one that gets no COMMITs leaves the others room.
    private static final int MANY = 32;

    private final Path folder;
    private final Place place;
    private final ConcurrentMap<Place, SharedEarlyFile> offered;

    // Guarded by this.
    private final SortedMap<Long, Certificate<Outcome>> held = new TreeMap<>();
    private @Nullable Certificate<Commit> newest;
    private Answered answered;
    private final CompletableFuture<EarlyFile> moved = new CompletableFuture<>();
    /// Null while it changes files, and once it is closed.
    private @Nullable SharedEarlyFile used;

    private volatile @Nullable IOException failure;

    /// @param offered the process's files that a bank may join
    /// @param shares as if [#share] had been called
    EarlyShare(Path folder, Hash ledger, ConcurrentMap<Place, SharedEarlyFile> offered, boolean shares)
            throws IOException {
        this.folder = folder;
        this.offered = offered;
        place = Place.of(ledger, folder);
        EarlyFile.damageIn(folder).ifPresent(damage -> LOG.log(Level.WARNING, damage));
        for (ResultCertificate stored : EarlyFile.read(folder)) {
            if (stored instanceof ResultCertificate.Early(var early))
                held.merge(stored.commit().height(), early, EarlyFile::later);
            if (stored instanceof ResultCertificate.Committed(var committed)) newest = committed;
        }
        answered = EarlyFile.answeredIn(folder);
        if (shares) share();
        else used = new SharedEarlyFile(folder);
    }

    /// Moves to the neighbours' file if it can, and else offers them its own. Release 3.0.0 would write to a shared
    /// file
    /// as if it were alone, so the folder must be closed to it by now. It waits for the disk, and is called
    /// once at most.
    void share() throws IOException {
        SharedEarlyFile own;
        List<Certificate<Outcome>> brought;
        synchronized (this) {
            own = used;
            used = null;
            brought = all();
        }
        try {
            SharedEarlyFile next = joinOrOffer(own, brought);
            use(next, brought);
            moved.complete(next.file);
            if (next.equals(own)) own = null;
        } catch (IOException e) {
            failure = e;
            moved.completeExceptionally(e);
            throw e;
        } finally {
            if (own != null) own.file.close();
        }
    }

    private SharedEarlyFile joinOrOffer(@Nullable SharedEarlyFile own, List<Certificate<Outcome>> brought)
            throws IOException {
        for (SharedEarlyFile mine = own; ; ) {
            SharedEarlyFile theirs = offered.get(place);
            if (theirs != null && join(theirs, brought)) {
                if (mine != null) mine.file.close();
                return theirs;
            }
            if (mine == null) mine = new SharedEarlyFile(folder);
            if (theirs == null ? offered.putIfAbsent(place, mine) == null : offered.replace(place, theirs, mine))
                return mine;
        }
    }

    /// The file has all that this bank's had, durably, before it takes that one's name.
    private boolean join(SharedEarlyFile theirs, List<Certificate<Outcome>> brought) throws IOException {
        Path draft = DurableFiles.draftOf(EarlyFile.in(folder));
        if (!theirs.link(folder, draft)) return false;
        if (theirs.file.takeAll(brought, newest(), answered())) {
            DurableFiles.move(draft, EarlyFile.in(folder));
            // A rename does nothing if both names are the same file's already.
            Files.deleteIfExists(draft);
            return true;
        }
        Files.delete(draft);
        if (theirs.leave(folder)) theirs.file.close();
        return false;
    }

    private synchronized void use(SharedEarlyFile next, List<Certificate<Outcome>> brought) {
        used = next;
        if (newest != null) next.file.keepIfNewest(newest);
        for (var certificate : brought) {
            long height = certificate.statement().height();
            if (!held.containsKey(height)) next.file.remove(height);
        }
    }

    @Override
    public synchronized @Nullable Certificate<Commit> newest() {
        return newest;
    }

    @Override
    public synchronized List<Certificate<Outcome>> all() {
        return List.copyOf(held.values());
    }

    @Override
    public synchronized @Nullable CompletableFuture<Void> add(Certificate<Outcome> certificate) {
        if (failure != null) return CompletableFuture.failedFuture(failure);
        if (used == null) return null;
        var synced = used.file.add(certificate, held.size() >= MANY && used.hasSeveralUsers() ? MANY : 0);
        if (synced != null) held.put(certificate.statement().height(), certificate);
        return synced;
    }

    @Override
    public synchronized void remove(long height) {
        if (held.remove(height) != null && used != null) used.file.remove(height);
    }

    @Override
    public synchronized void keepIfNewest(Certificate<Commit> certificate) {
        if (!EarlyFile.isNewer(certificate, newest)) return;
        newest = certificate;
        if (used != null) used.file.keepIfNewest(certificate);
    }

    @Override
    public synchronized CompletableFuture<Void> sync(Answered next) {
        answered = answered.max(next);
        return used == null ? moved.thenCompose(file -> file.sync(next)) : used.file.sync(next);
    }

    @Override
    public synchronized void foresee(Answered next) {
        answered = answered.max(next);
        if (used != null) used.file.foresee(next);
    }

    @Override
    public synchronized Answered answered() {
        return answered;
    }

    /// Leaves the folder with a file of its own.
    @Override
    public void close() throws IOException {
        SharedEarlyFile last;
        synchronized (this) {
            last = used;
            used = null;
        }
        if (last == null) return;
        if (last.leave(folder)) {
            last.file.close();
            return;
        }
        try {
            List<Certificate<Outcome>> kept = all();
            EarlyFile.replace(folder, kept, newest(), answered());
            kept.forEach(certificate -> last.file.remove(certificate.statement().height()));
        } catch (IOException e) {
            LOG.log(Level.WARNING, "the certificates of " + folder + " stay in its neighbours' file: " + e);
        }
    }
}
