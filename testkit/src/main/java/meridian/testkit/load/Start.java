package meridian.testkit.load;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.traffic.AccountDirectory;

/// What all hosts of a run must share.
///
/// @param height that of the balances before the run
/// @param nanos when messages start, by the `System.nanoTime` of the host that holds it. Transfers start on its arrival
record Start(long seed, long idSalt, long height, long nanos, AccountDirectory accounts) implements Writable {
    static Start read(Reader in) {
        return new Start(in.i64(), in.i64(), in.u64(), in.i64(), AccountDirectory.read(in));
    }

    Start at(long otherNanos) {
        return new Start(seed, idSalt, height, otherNanos, accounts);
    }

    /// For another load of the same run, with other transfers and ids.
    Start apart(int which) {
        return new Start(seed + which, idSalt ^ (long) which << 56, height, nanos, accounts);
    }

    @Override
    public void write(Writer out) {
        out.i64(seed).i64(idSalt).u64(height).i64(nanos).put(accounts);
    }
}
