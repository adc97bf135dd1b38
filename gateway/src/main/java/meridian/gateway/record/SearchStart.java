package meridian.gateway.record;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// When a search's first page was made. A row gets a later key as it ends, so the later pages look for those that have
/// ended since, and put them where they were.
///
/// @param height through which that page had the feed
/// @param feedMs the ledger's time there
/// @param wallMs by the gateway's clock, which dates rejections
record SearchStart(long height, long feedMs, long wallMs) implements Writable {
    /// No row that has ended since is older.
    long earliestMs() {
        return Math.min(feedMs, wallMs);
    }

    boolean isBeforeTheEndOf(RowKey ended) {
        return switch (ended.stage()) {
            case OPEN -> false;
            case PAID -> ended.major() > height;
            case REJECTED -> ended.timeMs() > wallMs;
        };
    }

    static SearchStart read(Reader in) {
        return new SearchStart(in.u64(), in.u64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u64(height).u64(feedMs).u64(wallMs);
    }
}
