package meridian.client.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// The restores of one life of a gateway. A backup may have been made of an index that was damaged already, so none is
/// tried for ever.
final class Restores implements IndexFolder.Refill, AutoCloseable {
    /// Damage that shows after a restore may be the disk's or the backup's.
    private static final int MOST_TRIES = 2;

    /// Each restore has threads and buffers, and one bad disk can strike all the banks of a process.
    private static final Semaphore TURNS = new Semaphore(8);

    /// The ledger gives fewer in less time than a silent store would be waited for.
    private static final long IDS_WORTH_ALL_PATIENCE = 1_000_000;

    private final Path data;
    private final BackupShelf shelf;
    private final Duration patience;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    /// By their pieces, since whoever uses a backup publishes it again with another time.
    private final Map<Set<Hash>, Integer> tries = new HashMap<>();

    private Set<Hash> last = Set.of();

    /// @param patience how long to wait for a store that brings next to nothing
    Restores(Path data, BackupShelf shelf, Duration patience) {
        this.data = data;
        this.shelf = shelf;
        this.patience = patience;
    }

    @Override
    public boolean restore(boolean isLastUnsound, long lostIds) throws IOException {
        if (isLastUnsound) tries.put(last, MOST_TRIES);
        Manifest restored =
                restoreInTurn(patience.dividedBy(Math.clamp(IDS_WORTH_ALL_PATIENCE / Math.max(1, lostIds), 1, 10)));
        if (restored == null) return false;
        last = restored.hashes();
        tries.merge(last, 1, Integer::sum);
        return true;
    }

    /// From any thread. A restore that is under way fails, and the next life resumes it.
    @Override
    public void close() {
        closed.complete(null);
    }

    private @Nullable Manifest restoreInTurn(Duration wait) throws IOException {
        var restore = new BackupRestore(shelf, data, wait, this::isWorthTrying);
        // Banks take no turns at waiting for a store that hangs, or has nothing for them.
        if (!restore.findsAny(closed)) return null;
        try {
            while (!TURNS.tryAcquire(100, TimeUnit.MILLISECONDS)) {
                if (closed.isDone()) throw new IOException("the restore was called off");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the restore was called off", e);
        }
        try {
            return restore.run(closed);
        } finally {
            TURNS.release();
        }
    }

    private boolean isWorthTrying(Manifest backup) {
        return backup.canBeChecked() && tries.getOrDefault(backup.hashes(), 0) < MOST_TRIES;
    }
}
