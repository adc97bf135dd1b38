package meridian.testkit.load.drive;

import meridian.testkit.load.traffic.Traffic;

/// One bank's way into the ledger. One thread calls it, and no call blocks.
public interface Door {
    /// Whether it can take a request now. While it cannot, what is due waits, and that time counts.
    boolean isFree();

    /// Sends consecutive transfers of the bank. Some thread later fills in the reply and closes it.
    void send(Traffic traffic, int firstSequence, int count, Reply reply);

    /// Asks for a proven balance. Some thread later calls one of the listener's methods.
    void read(long account, long minHeight, BalanceListener listener);

    /// Called every fraction of a millisecond, for what a door must do by itself.
    default void tend() {}

    interface BalanceListener {
        void answered(long minorUnits, long height);

        void failed();
    }
}
