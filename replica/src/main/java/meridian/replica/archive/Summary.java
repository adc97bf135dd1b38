package meridian.replica.archive;

import java.util.Collection;
import java.util.List;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.Topics;

/// What some entries of the [Catalogue] come to.
///
/// @param sound the unbroken runs of heights in segments that are not damaged
/// @param waitingCount the sound segments on the node's own disk
record Summary(
        List<HeightRange> sound,
        Topics topics,
        long recordBytes,
        long localBytes,
        long storedBytes,
        long localCount,
        long waitingCount,
        long damagedCount)
        implements Writable {
    static final Summary NONE = sum(List.of());

    static Summary of(Entry entry) {
        SealedSegment segment = entry.segment();
        return new Summary(
                entry.isDamaged() ? List.of() : List.of(segment.heights()),
                segment.topics(),
                segment.recordBytes(),
                entry.isStored() ? 0 : segment.sizeBytes(),
                entry.isStored() ? segment.sizeBytes() : 0,
                entry.isStored() ? 0 : 1,
                entry.awaitsUpload() ? 1 : 0,
                entry.isDamaged() ? 1 : 0);
    }

    static Summary sum(Collection<Summary> parts) {
        return new Summary(
                HeightRange.union(parts.stream().flatMap(part -> part.sound.stream())),
                parts.stream().map(Summary::topics).reduce(Topics.NONE, Topics::with),
                parts.stream().mapToLong(Summary::recordBytes).sum(),
                parts.stream().mapToLong(Summary::localBytes).sum(),
                parts.stream().mapToLong(Summary::storedBytes).sum(),
                parts.stream().mapToLong(Summary::localCount).sum(),
                parts.stream().mapToLong(Summary::waitingCount).sum(),
                parts.stream().mapToLong(Summary::damagedCount).sum());
    }

    boolean covers(HeightRange heights) {
        return sound.stream().anyMatch(run -> run.contains(heights));
    }

    static Summary read(Reader in) {
        return new Summary(
                in.list(Integer.MAX_VALUE, run -> new HeightRange(run.u64(), run.u64())),
                Topics.read(in),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u64());
    }

    @Override
    public void write(Writer out) {
        out.list(sound, (to, run) -> to.u64(run.first()).u64(run.last())).put(topics);
        out.u64(recordBytes).u64(localBytes).u64(storedBytes);
        out.u64(localCount).u64(waitingCount).u64(damagedCount);
    }
}
