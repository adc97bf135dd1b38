package meridian.testkit.load.drive;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.Feed;
import meridian.testkit.load.traffic.Traffic;

/// One bank's way into the ledger. One thread calls it, and no call blocks.
public interface Door {
    /// Whether it can take a request now. While it cannot, what is due waits, and that time counts.
    boolean isFree();

    /// Whether a call that has room for more transfers had better wait for them. That counts as part of their wait.
    default boolean isGathering() {
        return false;
    }

    /// Sends consecutive transfers of the bank. Some thread later fills in the reply and closes it.
    void send(Traffic traffic, int firstSequence, int count, Reply reply);

    /// Sends these transfers again and waits for their COMMIT certificates. Some thread later gives `listener` the
    /// answers in order: fewer or none, if the request failed.
    void confirm(Traffic traffic, List<Integer> sequences, Consumer<List<Answer>> listener);

    /// Asks for a proven balance. Some thread later calls one of the listener's methods.
    void read(long account, long minHeight, BalanceListener listener);

    /// The page of the bank's feed from this height on. A second thread may call this, and [#isFree].
    CompletableFuture<Feed> feed(long fromHeight);

    /// Called every fraction of a millisecond, for what a door must do by itself.
    default void tend() {}

    interface BalanceListener {
        void answered(long minorUnits, long height);

        void failed();
    }
}
