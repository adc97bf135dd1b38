package meridian.replica.signing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Statement;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.storage.DamagedLogException;
import meridian.replica.storage.RecordLog;
import org.jspecify.annotations.Nullable;

/// A voting key and its journal, which are made together and are only ever used together. The journal holds the key's
/// [Marks], and the blocks that it has backed until the block log has them. Calls block on the disk.
public final class SigningRecord {
    /// The folder within a node's data. A backup must leave it out.
    public static final String FOLDER = "signing";

    private static final String JOURNAL = "journal";
    private static final int FIRST_SEGMENT_BYTES = 4096;
    private static final int MARKS_V1 = 1;
    private static final int BLOCK = 2;
    private static final int MARKS_V2 = 3;

    private record KeptBlock(long height, long position) {}

    private final Signer signer;
    private final RecordLog log;
    private final Deque<KeptBlock> kept = new ArrayDeque<>();
    private final List<Block> recovered = new ArrayList<>();
    private Marks marks = Marks.NONE;
    private long marksPosition = -1;

    private SigningRecord(Signer signer, RecordLog log) {
        this.signer = signer;
        this.log = log;
    }

    /// Makes a fresh key with an empty record, and destroys whatever was there. The old key goes first and the new
    /// one comes last, so a crash never leaves a key beside a record that is not its own.
    public static PublicKey create(Disk data, SignatureScheme scheme, RandomGenerator random) {
        Disk folder = data.folder(FOLDER);
        Disk journal = folder.folder(JOURNAL);
        KeyFile.destroy(folder);
        journal.list().forEach(journal::delete);
        journal.sync();
        var seed = new byte[SignatureScheme.SEED_BYTES];
        random.nextBytes(seed);
        Signer signer = scheme.signer(seed);
        try (var log = RecordLog.open(journal, FIRST_SEGMENT_BYTES, random)) {
            new SigningRecord(signer, log).sync(Marks.NONE);
        }
        KeyFile.store(folder, seed);
        return signer.key();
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
        Disk folder = platform.disk().folder(FOLDER);
        byte[] seed = KeyFile.load(folder);
        if (seed == null) return null;
        var log = RecordLog.open(
                folder.folder(JOURNAL), segmentBytes, platform.random(), platform.loop("journal-spares")::post);
        var record = new SigningRecord(scheme.signer(seed), log);
        if (record.replay()) return record;
        record.close();
        return null;
    }

    private boolean replay() {
        try {
            log.replay(log.start(), this::recover);
            return marksPosition >= 0;
        } catch (DamagedLogException _) {
            return false;
        }
    }

    private void recover(long position, byte[] entry) {
        var in = new Reader(entry);
        int kind = in.u8();
        switch (kind) {
            case MARKS_V1, MARKS_V2 -> {
                if (!PublicKey.read(in).equals(signer.key())) return;
                marks = in.whole(kind == MARKS_V1 ? Marks::readVersionOne : Marks::read);
                marksPosition = position;
            }
            case BLOCK -> {
                Block block = in.whole(Block::read);
                recovered.add(block);
                kept.add(new KeptBlock(block.height(), position));
            }
            default -> throw new IllegalStateException("the signing record is from a newer version");
        }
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
        kept.add(new KeptBlock(block.height(), log.append(entry)));
    }

    /// Makes these marks durable, with every block appended before them.
    void sync(Marks latest) {
        marksPosition = log.append(
                new Writer(2048).u8(MARKS_V2).put(signer.key()).put(latest).toBytes());
        log.sync();
        marks = latest;
    }

    /// Lets go of blocks that the block log now holds durably, a segment at a time. Says whether there may be more.
    boolean release(long durableHeight) {
        while (!kept.isEmpty() && kept.getFirst().height() <= durableHeight) kept.removeFirst();
        return log.dropOneBefore(
                kept.isEmpty()
                        ? marksPosition
                        : Math.min(marksPosition, kept.getFirst().position()));
    }

    void close() {
        log.close();
    }
}
