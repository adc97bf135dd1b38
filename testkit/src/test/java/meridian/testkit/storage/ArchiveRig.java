package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.proof.EpochChain;
import meridian.replica.archive.Archive;
import meridian.replica.archive.FormerKeys;
import meridian.replica.archive.Upkeep;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StorageSettings;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// One life of a node's storage and nothing else, on the test's thread, with segments of a few blocks.
public final class ArchiveRig implements Platform, Loop {
    static final Signer IDENTITY = Ed25519.SCHEME.signer(new byte[32]);
    private static final int LOG_SEGMENT_BYTES = 6000;

    public final BlockStore store;
    public final Archive archive;
    final Upkeep upkeep;

    private final Disk disk;
    private final @Nullable ObjectStore objects;
    private final Dice dice = new Dice(1);
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nanos;

    public ArchiveRig(Genesis genesis, Disk disk, @Nullable ObjectStore objects) {
        this(genesis, disk, objects, IDENTITY);
    }

    ArchiveRig(Genesis genesis, Disk disk, @Nullable ObjectStore objects, Signer identity) {
        this(genesis, disk, objects, identity, LOG_SEGMENT_BYTES);
    }

    ArchiveRig(Genesis genesis, Disk disk, ObjectStore objects, Signer identity, FormerKeys formerKeys) {
        this(genesis, disk, objects, identity, formerKeys, LOG_SEGMENT_BYTES, StorageSettings.Retention.KEEP);
    }

    ArchiveRig(Genesis genesis, Disk disk, @Nullable ObjectStore objects, Signer identity, int logSegmentBytes) {
        this(genesis, disk, objects, identity, FormerKeys.NONE, logSegmentBytes, StorageSettings.Retention.KEEP);
    }

    static ArchiveRig pledging(Genesis genesis, Disk disk, @Nullable ObjectStore objects) {
        return new ArchiveRig(
                genesis,
                disk,
                objects,
                IDENTITY,
                FormerKeys.NONE,
                LOG_SEGMENT_BYTES,
                StorageSettings.Retention.ARCHIVE);
    }

    private ArchiveRig(
            Genesis genesis,
            Disk disk,
            @Nullable ObjectStore objects,
            Signer identity,
            FormerKeys formerKeys,
            int logSegmentBytes,
            StorageSettings.Retention retention) {
        this.disk = disk;
        this.objects = objects;
        var settings = new StorageSettings(retention, logSegmentBytes, 0, 0);
        store = new BlockStore(this, settings, _ -> {});
        archive = new Archive(this, store);
        archive.open(EpochChain.of(genesis, Ed25519.SCHEME));
        var owner = new Upkeep.Owner("standby-1", genesis.domain(Ed25519.SCHEME), identity, formerKeys);
        upkeep = new Upkeep(this, store, archive, settings, owner, logSegmentBytes);
    }

    /// Lets it seal, upload and scan for some seconds.
    public ArchiveRig run(int seconds) {
        return run(seconds, new Upkeep.Terms(Long.MAX_VALUE, 0, true, false, false));
    }

    ArchiveRig run(int seconds, Upkeep.Terms terms) {
        for (int second = 0; second < seconds; second++) {
            upkeep.tick(terms);
            for (Runnable task; (task = tasks.poll()) != null; ) task.run();
            nanos += Duration.ofSeconds(1).toNanos();
        }
        store.publish();
        return this;
    }

    void assertHolds(List<byte[]> records) {
        var heights =
                new HeightRange(StoredBlock.heightIn(records.getFirst()), StoredBlock.heightIn(records.getLast()));
        assertEquals(List.of(heights), store.holdings().ranges());
        assertArrayEquals(
                records.toArray(),
                archive.blocks()
                        .read(heights.first(), heights.last(), Integer.MAX_VALUE)
                        .toArray());
    }

    @Override
    public Loop loop(String name) {
        return this;
    }

    @Override
    public Network network() {
        return (_, _) -> {};
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public @Nullable ObjectStore objectStore() {
        return objects;
    }

    @Override
    public RandomGenerator random() {
        return dice;
    }

    @Override
    public void parallel(int parts, IntConsumer part) {
        IntStream.range(0, parts).forEach(part);
    }

    @Override
    public void stop(String cause) {
        throw new AssertionError(cause);
    }

    @Override
    public void post(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        post(task);
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
