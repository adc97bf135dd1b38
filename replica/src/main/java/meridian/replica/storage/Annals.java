package meridian.replica.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Statement;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// What a fork is traced through when the block log and the signing record no longer have it: the first header of each
/// view, the headers of blocks that were backed and never logged, and each epoch's last finalization. Nothing is ever
/// dropped.
///
/// Only a fork makes anyone read it, so its index is built at the first question. Calls block on the disk, and may come
/// from any loop.
public final class Annals {
    public static final String FOLDER = "annals";

    private static final int SEGMENT_BYTES = 16 << 20;
    private static final int HEADER = 1;
    private static final int FINALIZATION = 2;

    private final Disk disk;
    private final RandomGenerator random;
    private final Map<Hash, Long> byBlock = new HashMap<>();
    private final Map<Hash, Long> byLineage = new HashMap<>();
    private final Map<Long, Long> byEpoch = new HashMap<>();
    private @Nullable RecordLog log;
    private long indexedPosition;

    public Annals(Disk data, RandomGenerator random) {
        this.disk = data;
        this.random = random;
    }

    /// Stores them durably. A finalization replaces an earlier one of its epoch.
    public synchronized void keep(Collection<BlockHeader> headers, Collection<Certificate<?>> finalizations) {
        var records = new ArrayList<Writer>();
        headers.forEach(header -> records.add(new Writer().u8(HEADER).put(header)));
        for (Certificate<?> finalization : finalizations) {
            records.add(new Writer().u8(FINALIZATION).put(out -> Certificate.writeAny(out, finalization)));
        }
        if (records.isEmpty()) return;
        records.forEach(record -> log().append(record.toBytes()));
        log().sync();
    }

    /// Stores those of these headers that hold an opening.
    void keepOpenings(List<StoredBlock> blocks) {
        keep(
                blocks.stream()
                        .map(stored -> stored.block().header())
                        .filter(Annals::holdsOpening)
                        .toList(),
                List.of());
    }

    public synchronized @Nullable BlockHeader header(Hash block) {
        return find(byBlock, block, BlockHeader::read);
    }

    /// A header that holds the opening of this lineage.
    public synchronized @Nullable BlockHeader firstOf(Hash lineage) {
        return find(byLineage, lineage, BlockHeader::read);
    }

    public synchronized @Nullable Certificate<Statement> finalization(long epoch) {
        return find(byEpoch, epoch, Certificate::readAny);
    }

    public static boolean holdsOpening(BlockHeader header) {
        return header.version() > 1 && header.descent().opening() != null;
    }

    private <K, T> @Nullable T find(Map<K, Long> index, K key, Function<Reader, T> read) {
        log().replayIntact(indexedPosition, log().end(), this::index);
        indexedPosition = log().end();
        Long position = index.get(key);
        if (position == null) return null;
        try {
            var in = new Reader(log().read(position));
            in.u8();
            return in.whole(read);
        } catch (DamagedLogException _) {
            return null;
        }
    }

    private void index(long position, byte[] record) {
        var in = new Reader(record);
        switch (in.u8()) {
            case HEADER -> {
                BlockHeader header = in.whole(BlockHeader::read);
                byBlock.put(header.hash(), position);
                if (holdsOpening(header)) byLineage.put(header.descent().lineage(), position);
            }
            case FINALIZATION ->
                byEpoch.put(in.whole(Certificate::readAny).statement().epoch(), position);
            default -> throw new IllegalStateException("the annals are from a newer version");
        }
    }

    private RecordLog log() {
        if (log == null) log = RecordLog.open(disk.folder(FOLDER), SEGMENT_BYTES, random);
        return log;
    }
}
