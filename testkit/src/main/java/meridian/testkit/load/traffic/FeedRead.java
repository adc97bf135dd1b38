package meridian.testkit.load.traffic;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a bank read of its feed, from the start of the run through a height.
///
/// @param digest of the entries for transfers, each folded in by [#fold] from 0
public record FeedRead(int bank, long throughHeight, long entries, long digest, long pages, long failedPages)
        implements Writable {
    /// For an account that was opened after the run began.
    public static final long UNKNOWN_BALANCE = -1;

    /// The digest after one more entry. It finds a mistake, and is no defence against a forger.
    public static long fold(
            long digest, long height, int index, TransferFields transfer, boolean isPayee, long balance) {
        long place = with(with(with(digest, height), index), isPayee ? 1 : 0);
        long id = with(with(place, transfer.idHigh), transfer.idLow);
        return with(with(with(with(id, transfer.from), transfer.to), transfer.amount), balance);
    }

    private static long with(long digest, long field) {
        return Long.rotateLeft((digest ^ field) * SyntheticTraffic.GOLDEN_GAMMA, 29);
    }

    static FeedRead read(Reader in) {
        return new FeedRead(in.u16(), in.u64(), in.u64(), in.i64(), in.u64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u16(bank).u64(throughHeight).u64(entries).i64(digest).u64(pages).u64(failedPages);
    }
}
