package meridian.replica.archive;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A segment in the [Catalogue].
///
/// @param isStored whether it has left the node's disk for the object store
/// @param isDamaged whether it failed its last check. Its heights then count as missing, but it is kept and tried
///     again until they have been fetched: a store may have lied for a moment about the last copy
record Entry(SealedSegment segment, boolean isStored, boolean isDamaged) implements Writable {
    static Entry local(SealedSegment segment) {
        return new Entry(segment, false, false);
    }

    static Entry stored(SealedSegment segment) {
        return new Entry(segment, true, false);
    }

    Entry withDamage(boolean damaged) {
        return new Entry(segment, isStored, damaged);
    }

    boolean awaitsUpload() {
        return !isStored && !isDamaged;
    }

    static Entry read(Reader in) {
        return new Entry(SealedSegment.read(in), in.bool(), in.bool());
    }

    @Override
    public void write(Writer out) {
        out.put(segment).bool(isStored).bool(isDamaged);
    }
}
