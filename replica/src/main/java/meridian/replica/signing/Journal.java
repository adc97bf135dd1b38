package meridian.replica.signing;

import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.evidence.Records;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Certificate;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.signing.Sightings.Sighting;
import meridian.replica.storage.Annals;
import meridian.replica.storage.DiskLoop;
import org.jspecify.annotations.Nullable;

/// Runs the signing record on its own loop, so that ordering never waits for a disk, and lets everything that arrives
/// during one sync share the next. The methods may be called from any loop, and act in the order called.
public final class Journal implements Records {
    private static final System.Logger LOG = System.getLogger(Journal.class.getName());

    /// A record that is ready for use.
    public static final class Opened {
        final Signer signer;
        final Marks marks;
        final List<Sighting> sightings;
        private final List<Block> blocks;

        private Opened(SigningRecord record) {
            signer = record.signer();
            marks = record.marks();
            sightings = record.sightings();
            blocks = record.takeRecoveredBlocks();
        }

        /// The blocks that this key had backed and that the block log may lack.
        public List<Block> blocks() {
            return blocks;
        }
    }

    private final Platform platform;
    private final Loop loop;
    private final Loop copying;
    private final Annals annals;
    private final Contents contents = new Contents();
    private final AtomicReference<@Nullable List<Sighting>> unkept = new AtomicReference<>();
    private final SyncTimes syncs = new SyncTimes();
    private final SignatureScheme scheme;
    private final int segmentBytes;
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable SigningRecord record;
    private Marks latest = Marks.NONE;
    private long releasedHeight;
    private boolean releasing;
    private boolean isCopying;
    private volatile @Nullable PublicKey standInKey;
    private volatile Marks durable = Marks.NONE;
    private volatile Grounds grounds = Grounds.NONE;

    /// For a folder on which no block store is open.
    public Journal(Platform platform, SignatureScheme scheme, int segmentBytes) {
        this(platform, scheme, segmentBytes, new Annals(platform.disk(), platform.random()));
    }

    public Journal(Platform platform, SignatureScheme scheme, int segmentBytes, Annals annals) {
        this.annals = annals;
        this.copying = new DiskLoop(platform, "journal-spares");
        this.platform = platform;
        this.loop = platform.loop("journal");
        this.scheme = scheme;
        this.segmentBytes = segmentBytes;
    }

    /// Opens the record. A missing or damaged one is replaced by a fresh key, which fences the node.
    public void open(Consumer<Opened> then) {
        onDisk(() -> {
            Disk standIn = platform.standIn();
            if (standIn != null) standInKey = SigningRecord.keyIn(standIn, scheme);
            load(then);
        });
    }

    /// Whether an earlier start of this node made that key in another folder, and its record can still be had.
    boolean canRecover(@Nullable PublicKey key) {
        return key != null && key.equals(standInKey);
    }

    /// Destroys the key that could be recovered, if any, before it returns.
    void destroyStandIn() {
        if (standInKey == null) return;
        standInKey = null;
        KeyFile.destroy(Objects.requireNonNull(platform.standIn()).folder(SigningRecord.FOLDER));
    }

    /// Destroys the key for good, and goes on with the one that [can be recovered][#canRecover].
    void recover(Consumer<Opened> then) {
        standInKey = null;
        onDisk(() -> {
            retire();
            SigningRecord.move(Objects.requireNonNull(platform.standIn()), platform.disk());
            contents.clear();
            load(then);
        });
    }

    private void retire() {
        waiting.clear();
        record().retire(annals);
    }

    private void load(Consumer<Opened> then) {
        record = SigningRecord.open(platform, scheme, segmentBytes, contents);
        if (record == null) {
            LOG.log(Level.WARNING, "fenced: the signing record is missing or damaged, so a new voting key is made");
            annals.keep(contents.headers(), List.of()); // As far as the record could be read.
            renew();
        }
        handOver(then);
    }

    /// Destroys the key for good, with whatever it had not signed yet, and makes a fresh one.
    public void fence(Consumer<Opened> then) {
        onDisk(() -> {
            retire();
            renew();
            handOver(then);
        });
    }

    /// The block was executed as final, so it is on its way to the block log.
    void executed(Hash block) {
        contents.isElsewhere(block);
    }

    /// The state was loaded or replaced, and is the one after this block.
    public void restored(Hash block) {
        onDisk(() -> contents.restored(block));
    }

    /// The block log has reached this height. The headers of other blocks up to there move to the annals.
    public void release(long durableHeight) {
        onDisk(() -> {
            releasedHeight = durableHeight;
            copyOut();
            if (!releasing) releaseSome();
        });
    }

    @Override
    public @Nullable Certificate<?> decision(long epoch) {
        List<Certificate<?>> held = grounds.from(epoch).finalizationsBefore(epoch + 1);
        return held.isEmpty() ? annals.finalization(epoch) : held.getLast();
    }

    @Override
    public @Nullable BlockHeader header(Hash block) {
        BlockHeader held = contents.header(block);
        return held == null ? annals.header(block) : held;
    }

    @Override
    public @Nullable Opening opening(Hash lineage) {
        for (BlockHeader held : contents.headers()) {
            if (Annals.holdsOpening(held) && held.descent().lineage().equals(lineage))
                return held.descent().opening();
        }
        BlockHeader first = annals.firstOf(lineage);
        return first == null ? null : first.descent().opening();
    }

    SyncTimes syncs() {
        return syncs;
    }

    Marks durable() {
        return durable;
    }

    Grounds grounds() {
        return grounds;
    }

    Contents contents() {
        return contents;
    }

    void append(Block block) {
        contents.add(block.header(), true);
        onDisk(() -> record().append(block));
    }

    /// Appends a certificate with those headers on the way to its block that the journal lacks.
    void append(Certificate<?> ground, List<BlockHeader> headers) {
        List<BlockHeader> lacking = headers.stream()
                .filter(header -> contents.header(header.hash()) == null)
                .toList();
        lacking.forEach(header -> contents.add(header, false));
        onDisk(() -> {
            lacking.forEach(record()::append);
            record().append(ground);
            grounds = record().grounds();
        });
    }

    /// Stores them with the next sync. If none has come by the next call, that makes one. Calls that find
    /// the loop busy count as one, or on a slow disk their syncs would pile up in front of the votes.
    void keepSightings(List<Sighting> newest) {
        if (unkept.getAndSet(newest) != null) return;
        onDisk(() -> {
            List<Sighting> latestSeen = Objects.requireNonNull(unkept.getAndSet(null));
            if (record().keep(latestSeen, !waiting.isEmpty()) && !releasing) releaseSome();
        });
    }

    /// Runs the task on the journal's loop once the marks, and all blocks appended before, are durable.
    void afterSync(Marks marks, Runnable task) {
        loop.post(() -> {
            latest = marks;
            if (waiting.isEmpty()) onDisk(this::sync);
            waiting.add(task);
        });
    }

    /// Runs the task on the journal's loop after a sync that has yet to begin. That is one for a vote, if any waits.
    public void afterAnySync(Runnable task) {
        onDisk(() -> {
            if (record != null && waiting.isEmpty()) record.sync(record.marks());
            loop.post(task);
        });
    }

    /// Runs the task on the journal's loop after those of every [#afterSync] so far, with no sync of its own.
    void afterPendingSync(Runnable task) {
        loop.post(() -> {
            if (waiting.isEmpty()) task.run();
            else waiting.add(task);
        });
    }

    private void sync() {
        if (waiting.isEmpty()) return;
        syncs.began(loop.nanoTime());
        record().sync(latest);
        durable = latest;
        syncs.ended(loop.nanoTime());
        waiting.forEach(Runnable::run);
        waiting.clear();
    }

    /// The annals are synced on another loop, since this happens just after a view change, when banks are waiting.
    private void copyOut() {
        SigningRecord from = record();
        long epoch = durable.epoch();
        List<BlockHeader> undone = contents.undoneUpTo(releasedHeight);
        List<Certificate<?>> last = from.grounds().finalizationsBefore(epoch);
        if (isCopying) return;
        isCopying = true;
        Runnable forget = () -> {
            isCopying = false;
            undone.forEach(header -> contents.isElsewhere(header.hash()));
            from.forgetGroundsBefore(epoch);
        };
        if (undone.isEmpty() && last.isEmpty()) forget.run();
        else
            copying.post(() -> {
                annals.keep(undone, last);
                loop.post(forget);
            });
    }

    /// Each segment that is dropped takes a sync, so votes get their turn in between.
    private void releaseSome() {
        releasing = record().release(releasedHeight);
        if (releasing) onDisk(this::releaseSome);
    }

    private void handOver(Consumer<Opened> then) {
        durable = record().marks();
        grounds = record().grounds();
        then.accept(new Opened(record()));
    }

    private void renew() {
        SigningRecord.create(platform.disk(), scheme, platform.random());
        contents.clear();
        record = SigningRecord.open(platform, scheme, segmentBytes, contents);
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
