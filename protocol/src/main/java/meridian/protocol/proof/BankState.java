package meridian.protocol.proof;

import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What the ledger keeps for one bank, beside its accounts.
///
/// @param lastResult the [BatchResult#hash] of its last applied batch, or zero
/// @param lastResultHeight that batch's height, or 0
/// @param votedDay the last business day that it voted to close, or 0
/// @param credits how many of its payments the window lists, which count towards its quota
public record BankState(
        ChainHead head, Hash lastResult, long lastResultHeight, FeedHead feed, long votedDay, Usage usage, long credits)
        implements Writable {
    public static final BankState NEW = new BankState(ChainHead.EMPTY, Hash.ZERO, 0, FeedHead.EMPTY, 0, Usage.NONE, 0);

    /// What the bank has used of its allowances, which version 1 of the rules does not count.
    ///
    /// @param checksRestoredMs the ledger time by which its allowance of signature checks is whole again
    public record Usage(long accountsOpened, long checksRestoredMs, LogUsage log) implements Writable {
        public static final Usage NONE = new Usage(0, 0, LogUsage.NONE);

        static Usage read(Reader in) {
            return new Usage(in.u64(), in.u64(), LogUsage.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u64(accountsOpened).u64(checksRestoredMs).put(log);
        }
    }

    public BankState withBatch(ChainHead nextHead, Hash result, long height) {
        return new BankState(nextHead, result, height, feed, votedDay, usage, credits);
    }

    public BankState withFeed(FeedHead nextFeed) {
        return new BankState(head, lastResult, lastResultHeight, nextFeed, votedDay, usage, credits);
    }

    public BankState withVote(long day) {
        return new BankState(head, lastResult, lastResultHeight, feed, day, usage, credits);
    }

    public BankState withUsage(Usage next) {
        return new BankState(head, lastResult, lastResultHeight, feed, votedDay, next, credits);
    }

    public BankState withCredits(long count) {
        return new BankState(head, lastResult, lastResultHeight, feed, votedDay, usage, count);
    }

    /// Its leaf in the tree of banks.
    public Hash hash() {
        return Merkle.leaf(encoded());
    }

    public static BankState read(Reader in) {
        ChainHead head = ChainHead.read(in);
        Hash lastResult = Hash.read(in);
        var height = MarkedNumber.read(in);
        long credits = height.rest(in, Reader::u64, 0L);
        FeedHead feed = FeedHead.read(in);
        var day = MarkedNumber.read(in);
        return new BankState(
                head, lastResult, height.number(), feed, day.number(), day.rest(in, Usage::read, Usage.NONE), credits);
    }

    @Override
    public void write(Writer out) {
        out.put(head).put(lastResult).put(new MarkedNumber(lastResultHeight, credits != 0));
        if (credits != 0) out.u64(credits);
        out.put(feed);
        var day = new MarkedNumber(votedDay, !usage.equals(Usage.NONE));
        out.put(day);
        if (day.moreFollows()) out.put(usage);
    }
}
