package meridian.replica.signing;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Clocks;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Statement;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.signing.Sightings.Sighting;
import meridian.replica.storage.Annals;
import meridian.replica.storage.DamagedLogException;
import meridian.replica.storage.RecordLog;
import org.jspecify.annotations.Nullable;

/// A voting key and its journal, which are made together and are only ever used together. The journal holds the key's
/// [Marks], the [Grounds] of its decisions, its [Sightings], and the blocks that it has backed until the block log has
/// them. Calls block
/// on the disk.
public final class SigningRecord {
    /// The folder within a node's data. A backup must leave it out.
    public static final String FOLDER = "signing";

    public static final String KEY_FILE = "voting.key";

    private static final String JOURNAL = "journal";
    private static final int FIRST_SEGMENT_BYTES = 4096;
    private static final int COPY_BYTES = 1 << 20;
    private static final int MARKS_V1 = 1;
    private static final int BLOCK = 2;
    private static final int MARKS_V2 = 3;

    private static final int HEADER = 4;
    private static final int GROUND = 5;
    private static final int CLOCKS = 6;
    private static final int SIGHTINGS = 9;

    private record Kept(BlockHeader header, long position) {}

    /// The entry of a block or a header.
    private record Unread(Bytes entry, long position) {}

    private final Signer signer;
    private final RecordLog log;
    private final int segmentBytes;
    private final Contents contents;
    private final Deque<Kept> kept = new ArrayDeque<>();
    private final List<Block> recovered = new ArrayList<>();
    private Marks marks = Marks.NONE;

    /// From here on lie the marks, the grounds, the clocks and the sightings of the last sync.
    private long neededPosition = -1;

    private Grounds grounds = Grounds.NONE;

    /// No later than where the oldest of the grounds lies.
    private long groundsPosition = Long.MAX_VALUE;

    private List<Sighting> sightings = List.of();

    /// Where they lie, unless there are none or they wait for the next sync.
    private long sightingsPosition = Long.MAX_VALUE;

    /// The last in the log. They belong to the tip of all marks that follow them.
    private @Nullable Clocks clocks;

    private long clocksPosition = Long.MAX_VALUE;

    private SigningRecord(Signer signer, RecordLog log, int segmentBytes, Contents contents) {
        this.segmentBytes = segmentBytes;
        this.contents = contents;
        this.signer = signer;
        this.log = log;
    }

    /// Makes a fresh key with an empty record, and destroys whatever was there. The old key goes first and the new
    /// one comes last, so a crash never leaves a key beside a record that is not its own.
    public static PublicKey create(Disk data, SignatureScheme scheme, RandomGenerator random) {
        Disk folder = data.folder(FOLDER);
        Disk journal = emptied(folder);
        var seed = new byte[SignatureScheme.SEED_BYTES];
        random.nextBytes(seed);
        Signer signer = scheme.signer(seed);
        try (var log = RecordLog.open(journal, FIRST_SEGMENT_BYTES, random)) {
            new SigningRecord(signer, log, FIRST_SEGMENT_BYTES, new Contents()).sync(Marks.NONE);
        }
        KeyFile.store(folder, seed);
        return signer.key();
    }

    /// Destroys the key, and returns the folder of its journal, empty.
    private static Disk emptied(Disk folder) {
        Disk journal = folder.folder(JOURNAL);
        KeyFile.destroy(folder);
        journal.list().forEach(journal::delete);
        journal.sync();
        return journal;
    }

    /// Moves a key and its record to another data folder, and destroys whatever was there. A crash may lose the key,
    /// and never leaves it in both.
    public static void move(Disk from, Disk to) {
        byte[] seed = KeyFile.load(from.folder(FOLDER));
        Disk source = from.folder(FOLDER).folder(JOURNAL);
        Disk journal = emptied(to.folder(FOLDER));
        if (seed == null) return;
        source.list().forEach(name -> copy(name, source, journal));
        journal.sync();
        var _ = emptied(from.folder(FOLDER));
        KeyFile.store(to.folder(FOLDER), seed);
    }

    private static void copy(String name, Disk from, Disk to) {
        var buffer = ByteBuffer.allocate(COPY_BYTES);
        try (var original = from.open(name);
                var copy = to.open(name)) {
            for (long offset = 0; offset < original.size(); offset += COPY_BYTES) {
                original.read(offset, buffer.clear());
                copy.write(offset, buffer.flip());
            }
            copy.sync();
        }
    }

    /// The voting key in a data folder, or null if that is missing or damaged.
    public static @Nullable PublicKey keyIn(Disk data, SignatureScheme scheme) {
        byte[] seed = KeyFile.load(data.folder(FOLDER));
        return seed == null ? null : scheme.signer(seed).key();
    }

    /// Replaces the key of a stopped node, after copying to its annals what a fork may be traced through.
    public static PublicKey replace(Platform platform, SignatureScheme scheme) {
        SigningRecord old = open(platform, scheme, FIRST_SEGMENT_BYTES);
        if (old != null) old.retire(new Annals(platform.disk(), platform.random()));
        return create(platform.disk(), scheme, platform.random());
    }

    /// Shows that the owner of this data folder holds its voting key.
    public static Signature provePossession(Disk data, SigningDomain domain, Signable claim) {
        byte[] seed = KeyFile.load(data.folder(FOLDER));
        if (seed == null) throw new IllegalStateException("the data folder has no voting key");
        return provePossession(domain.scheme().signer(seed), domain, claim);
    }

    static Signature provePossession(Signer signer, SigningDomain domain, Signable claim) {
        if (claim instanceof Statement) throw new IllegalArgumentException("only the guard signs statements");
        return domain.sign(signer, claim);
    }

    /// Opens the record, or returns null if the key or any part of its record is missing or damaged.
    static @Nullable SigningRecord open(Platform platform, SignatureScheme scheme, int segmentBytes) {
        return open(platform, scheme, segmentBytes, new Contents());
    }

    /// The same, and lists its headers in `contents`.
    static @Nullable SigningRecord open(
            Platform platform, SignatureScheme scheme, int segmentBytes, Contents contents) {
        Disk folder = platform.disk().folder(FOLDER);
        byte[] seed = KeyFile.load(folder);
        if (seed == null) return null;
        var log = RecordLog.open(
                folder.folder(JOURNAL), segmentBytes, platform.random(), platform.loop("journal-spares")::post);
        var record = new SigningRecord(scheme.signer(seed), log, segmentBytes, contents);
        if (record.replay()) return record;
        record.close();
        return null;
    }

    /// Blocks are decoded last. That hashes them, and later marks show nearly all of them to have been released.
    private boolean replay() {
        var unread = new ArrayDeque<Unread>();
        boolean isWhole;
        try {
            log.replay(log.start(), (position, entry) -> recover(position, entry, unread));
            isWhole = neededPosition >= 0;
        } catch (DamagedLogException _) {
            isWhole = false;
        }
        unread.forEach(this::recover);
        return isWhole;
    }

    private void recover(long position, byte[] entry, Deque<Unread> unread) {
        var in = new Reader(entry);
        int kind = in.u8();
        switch (kind) {
            case MARKS_V1, MARKS_V2 -> {
                if (!PublicKey.read(in).equals(signer.key())) return;
                if (kind == MARKS_V2) forgetBefore(in.u64(), unread);
                marks = in.whole(kind == MARKS_V1 ? Marks::readVersionOne : Marks::read);
                marks = marks.with(marks.locks().with(clocks));
                synced(position);
            }
            case BLOCK, HEADER -> unread.add(new Unread(new Bytes(entry), position));
            case GROUND -> note(in.whole(Certificate::readAny), position);
            case SIGHTINGS -> {
                sightings = in.whole(Sighting::readAll);
                sightingsPosition = position;
            }
            case CLOCKS -> noteClocks(in.optional(Clocks::read), position);
            default -> throw new IllegalStateException("the signing record is from a newer version");
        }
    }

    private void recover(Unread held) {
        var in = new Reader(held.entry().array());
        Block block = in.u8() == BLOCK ? in.whole(Block::read) : null;
        BlockHeader header = block == null ? in.whole(BlockHeader::read) : block.header();
        if (block != null) recovered.add(block);
        kept.add(new Kept(header, held.position()));
        contents.add(header, block != null);
    }

    /// An earlier life had released these, and only their segment was still there.
    private static void forgetBefore(long position, Deque<Unread> unread) {
        while (!unread.isEmpty() && unread.getFirst().position() < position) unread.removeFirst();
    }

    Grounds grounds() {
        return grounds;
    }

    Signer signer() {
        return signer;
    }

    Marks marks() {
        return marks;
    }

    /// The blocks that were in the journal when it was opened. They are handed over once.
    List<Block> takeRecoveredBlocks() {
        var blocks = List.copyOf(recovered);
        recovered.clear();
        return blocks;
    }

    void append(Block block) {
        byte[] entry = new Writer(block.sizeBytes() + 256).u8(BLOCK).put(block).toBytes();
        kept.add(new Kept(block.header(), log.append(entry)));
    }

    void append(BlockHeader header) {
        kept.add(new Kept(header, log.append(new Writer().u8(HEADER).put(header).toBytes())));
    }

    void append(Certificate<?> ground) {
        var entry = new Writer(1024).u8(GROUND);
        Certificate.writeAny(entry, ground);
        note(ground, log.append(entry.toBytes()));
    }

    private void note(Certificate<?> ground, long position) {
        grounds = grounds.with(ground);
        groundsPosition = grounds.all().size() == 1 ? position : Math.min(groundsPosition, position);
    }

    /// The annals have the finalizations before this epoch.
    void forgetGroundsBefore(long epoch) {
        grounds = grounds.from(epoch);
    }

    /// Makes these marks durable, with every block appended before them.
    void sync(Marks latest) {
        if (log.end() - groundsPosition > segmentBytes) rewriteGrounds();
        if (areSightingsUnwritten() || log.end() - sightingsPosition > segmentBytes)
            sightingsPosition =
                    log.append(new Writer(4096).u8(SIGHTINGS).list(sightings).toBytes());
        Clocks ofTip = latest.locks().clocks();
        if (!Objects.equals(ofTip, clocks) || log.end() - clocksPosition > segmentBytes)
            noteClocks(
                    ofTip,
                    log.append(new Writer(1024).u8(CLOCKS).optional(ofTip).toBytes()));
        long firstKept = kept.isEmpty() ? log.end() : kept.getFirst().position();
        long position = log.append(new Writer(4096)
                .u8(MARKS_V2)
                .put(signer.key())
                .u64(firstKept)
                .put(latest)
                .toBytes());
        log.sync();
        marks = latest;
        synced(position);
    }

    private void synced(long marksPosition) {
        neededPosition =
                Math.min(Math.min(marksPosition, clocksPosition), Math.min(groundsPosition, sightingsPosition));
    }

    List<Sighting> sightings() {
        return sightings;
    }

    /// Has the next sync store these. If the last ones are still waiting for that, it syncs now, and says so.
    boolean keep(List<Sighting> newest, boolean isSyncQueued) {
        boolean isOverdue = areSightingsUnwritten() && !isSyncQueued;
        if (!newest.equals(sightings)) {
            sightings = newest;
            sightingsPosition = Long.MAX_VALUE;
        }
        if (isOverdue) sync(marks);
        return isOverdue;
    }

    private boolean areSightingsUnwritten() {
        return !sightings.isEmpty() && sightingsPosition == Long.MAX_VALUE;
    }

    private void noteClocks(@Nullable Clocks last, long position) {
        clocks = last;
        clocksPosition = last == null ? Long.MAX_VALUE : position;
    }

    /// So that a ground which nothing replaces does not hold on to every later segment.
    private void rewriteGrounds() {
        List<Certificate<?>> all = grounds.all();
        grounds = Grounds.NONE;
        groundsPosition = Long.MAX_VALUE;
        all.forEach(this::append);
    }

    /// Lets go of blocks that the block log now holds durably, or whose headers are put in the annals, a segment at a
    /// time. Says whether there may be more.
    boolean release(long durableHeight) {
        while (!kept.isEmpty()
                && kept.getFirst().header().height() <= durableHeight
                && contents.release(kept.getFirst().header().hash())) kept.removeFirst();
        return log.dropOneBefore(
                kept.isEmpty()
                        ? neededPosition
                        : Math.min(neededPosition, kept.getFirst().position()));
    }

    /// Closes the record for good, once the annals have all that only this record has.
    void retire(Annals annals) {
        annals.keep(contents.undoneUpTo(Long.MAX_VALUE), grounds.finalizationsBefore(Long.MAX_VALUE));
        close();
    }

    void close() {
        log.close();
    }
}
