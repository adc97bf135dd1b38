package meridian.replica.signing;

import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.port.Loop;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// Runs the signing record on its own loop, so that ordering never waits for a disk, and lets everything that arrives
/// during one sync share the next. The methods may be called from any loop, and act in the order called.
public final class Journal {
    private static final System.Logger LOG = System.getLogger(Journal.class.getName());

    /// A record that is ready for use.
    public static final class Opened {
        final Signer signer;
        final Marks marks;
        private final List<Block> blocks;

        private Opened(SigningRecord record) {
            signer = record.signer();
            marks = record.marks();
            blocks = record.takeRecoveredBlocks();
        }

        /// The blocks that this key had backed and that the block log may lack.
        public List<Block> blocks() {
            return blocks;
        }
    }

    private final Platform platform;
    private final Loop loop;
    private final SignatureScheme scheme;
    private final int segmentBytes;
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable SigningRecord record;
    private Marks latest = Marks.NONE;
    private long releasedHeight;
    private boolean releasing;
    private volatile Marks durable = Marks.NONE;
    private volatile long syncNanos;

    public Journal(Platform platform, SignatureScheme scheme, int segmentBytes) {
        this.platform = platform;
        this.loop = platform.loop("journal");
        this.scheme = scheme;
        this.segmentBytes = segmentBytes;
    }

    /// Opens the record. A missing or damaged one is replaced by a fresh key, which fences the node.
    public void open(Consumer<Opened> then) {
        onDisk(() -> {
            record = SigningRecord.open(platform, scheme, segmentBytes);
            if (record == null) {
                LOG.log(Level.WARNING, "fenced: the signing record is missing or damaged, so a new voting key is made");
                renew();
            }
            handOver(then);
        });
    }

    /// Destroys the key for good, with whatever it had not signed yet, and makes a fresh one.
    public void fence(Consumer<Opened> then) {
        onDisk(() -> {
            waiting.clear();
            record().close();
            renew();
            handOver(then);
        });
    }

    public void release(long durableHeight) {
        onDisk(() -> {
            releasedHeight = durableHeight;
            if (!releasing) releaseSome();
        });
    }

    /// How long a sync has lately taken.
    public long syncNanos() {
        return syncNanos;
    }

    Marks durable() {
        return durable;
    }

    void append(Block block) {
        onDisk(() -> record().append(block));
    }

    /// Runs the task on the journal's loop once the marks, and all blocks appended before, are durable.
    void afterSync(Marks marks, Runnable task) {
        loop.post(() -> {
            latest = marks;
            if (waiting.isEmpty()) onDisk(this::sync);
            waiting.add(task);
        });
    }

    private void sync() {
        if (waiting.isEmpty()) return;
        long start = loop.nanoTime();
        record().sync(latest);
        durable = latest;
        syncNanos = (7 * syncNanos + loop.nanoTime() - start) / 8;
        waiting.forEach(Runnable::run);
        waiting.clear();
    }

    /// Each segment that is dropped takes a sync, so votes get their turn in between.
    private void releaseSome() {
        releasing = record().release(releasedHeight);
        if (releasing) onDisk(this::releaseSome);
    }

    private void handOver(Consumer<Opened> then) {
        durable = record().marks();
        then.accept(new Opened(record()));
    }

    private void renew() {
        SigningRecord.create(platform.disk(), scheme, platform.random());
        record = SigningRecord.open(platform, scheme, segmentBytes);
    }

    private SigningRecord record() {
        return Objects.requireNonNull(record, "the signing record is not open");
    }

    private void onDisk(Runnable work) {
        loop.post(() -> {
            try {
                work.run();
            } catch (UncheckedIOException e) {
                platform.stop("cannot write the signing record: " + e.getMessage());
            }
        });
    }
}
