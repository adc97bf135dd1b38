package meridian.replica.audit;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// A watcher's check of every batch signature. The follower has already checked the certificate and executed the block
/// again; this runs beside it, and holds it back only when too much is waiting.
final class AuditLane {
    private static final long MAX_WAITING_BYTES = 8 << 20;

    private final Executor loop;
    private final SigningDomain domain;
    private final BiConsumer<Long, String> onFault;
    private final AtomicLong waitingBytes = new AtomicLong();
    private volatile @Nullable Commit checked;

    /// @param onFault is given a height and what is wrong with it, on any thread
    AuditLane(Executor loop, SigningDomain domain, BiConsumer<Long, String> onFault) {
        this.loop = loop;
        this.domain = domain;
        this.onFault = onFault;
    }

    /// Call in the order of the chain.
    void executed(Block block, Commit commit) {
        if (waitingBytes.get() > MAX_WAITING_BYTES) {
            check(block);
            loop.execute(() -> checked = commit);
            return;
        }
        waitingBytes.addAndGet(block.sizeBytes());
        loop.execute(() -> {
            check(block);
            waitingBytes.addAndGet(-block.sizeBytes());
            checked = commit;
        });
    }

    /// The highest result whose block has been through every check.
    @Nullable
    Commit checked() {
        return checked;
    }

    private void check(Block block) {
        Faults.ofSignatures(block, domain).ifPresent(fault -> onFault.accept(block.height(), fault));
    }
}
