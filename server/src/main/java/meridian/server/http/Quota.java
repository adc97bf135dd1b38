package meridian.server.http;

import java.util.concurrent.atomic.AtomicLong;

/// One party's use of something scarce: its own part first, and then what is left of a common pool. Any thread may
/// call it.
final class Quota {
    private final long own;
    private final AtomicLong common;
    private final long most;
    private long held;

    Quota(long own, AtomicLong common) {
        this.own = own;
        this.common = common;
        most = own + common.get();
    }

    /// What it could hold if no other party held any.
    long most() {
        return most;
    }

    synchronized boolean tryTake(long amount) {
        take(amount);
        if (held <= own || common.get() >= 0) return true;
        giveBack(amount);
        return false;
    }

    /// For what exists already. It may overdraw the pool, which then lends no more.
    synchronized void take(long amount) {
        long borrowed = Math.max(0, held + amount - own) - Math.max(0, held - own);
        held += amount;
        if (borrowed != 0) common.addAndGet(-borrowed);
    }

    void giveBack(long amount) {
        take(-amount);
    }
}
