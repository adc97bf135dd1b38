package meridian.gateway.queue;

import meridian.gateway.mirror.Place;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A queued payment whose id is not known to be used, and where its [QueuedText] is.
record QueueEntry(QueueTerms terms, Place place) implements Writable {
    static QueueEntry read(Reader in) {
        return new QueueEntry(QueueTerms.read(in), Place.read(in));
    }

    /// Its lane, its time and then the order of its file.
    byte[] rank() {
        return new Writer(32).u32(terms.lane()).u64(terms.dueMs()).put(place).toBytes();
    }

    @Override
    public void write(Writer out) {
        out.put(terms).put(place);
    }
}
