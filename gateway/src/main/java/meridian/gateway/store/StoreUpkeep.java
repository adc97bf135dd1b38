package meridian.gateway.store;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/// What the store needs of files, backups and its neighbours, which the simulator stands in for. Any thread may call
/// it.
public interface StoreUpkeep extends Spool.Disk {
    /// Completes once the credits and the inbox's mark have been migrated or restored, as far as they can be.
    CompletableFuture<?> prepareCredits();

    /// Whether the credits come from a backup, which shows that the bank uses messages.
    boolean hasRestoredCredits();

    /// Completes with whether a backup on another disk has all messages that the store has now.
    CompletableFuture<Boolean> backUpLetters();

    /// A message or the mark has been written.
    void keptChanged();

    void letterEnded();

    /// Runs the deletion of a damaged message, of which a backup may have a sound copy.
    void discardLetter(Runnable deletion);

    /// Gives a message that has run out to the operator, and counts it. It may wait for the disk.
    void setAside(Spool.Item item, byte[] letter) throws IOException;

    /// Counts one of the [SecondCredits].
    void creditedTwice();

    /// See [Spool#isSharedWith].
    boolean isSharedWith(int bank);
}
