package meridian.client.core.port;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Outcome;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A gateway's disk: the index of every id on its bank's chain, its early certificates, and the evidence on
/// which it may halt.
///
/// The index is a cache. A crash may lose any number of the last additions, as long as the marker goes back with
/// them. Methods are called on the gateway's loop and must not wait for a write; futures may complete on any thread.
public interface GatewayStore {
    /// How far the index reached when the store was opened.
    Marker marker();

    /// Marks the folder, in the background, as that of a ledger which has switched. Earlier releases then keep out.
    void markSwitched();

    /// The same with the mark of a later version of the rules.
    void markRules(String mark);

    /// The first record of an id, seeing every addition whose future has completed.
    ///
    /// @param attempt holds at `[start, end)` the packed operation to compare with the recorded one
    /// @throws DamagedIndexException if the index cannot say
    @Nullable
    Entry find(long idHigh, long idLow, byte[] attempt, int start, int end);

    /// A hint, from any thread, that these operations are on their way to the loop. An index that must ask its disk
    /// begins now, so that the loop does not wait for one caller's ids after another's.
    default void foresee(byte[] packed) {}

    /// A hint that these ids are about to be looked for. Each costs a wait for memory, and a tight loop over many lets
    /// those waits overlap.
    ///
    /// @param ids the high and the low half of each
    default void expect(long[] ids, int count) {}

    /// Whether it is sure that [#find] would miss them all. Any thread may call it, and it asks no disk.
    ///
    /// @param ids as for [#expect]
    boolean rulesOut(long[] ids, int count);

    /// Adds the next batch of the chain. An id that is already there keeps its first record. Additions complete in
    /// order, and fail with [DamagedIndexException] if a [#repair] would help.
    CompletableFuture<Void> add(Addition addition);

    /// [#find] may miss an id that is [stamped][meridian.client.StampedIds] before this time. It falls only by a
    /// crash, a [#clear] or a [#repair], and then all that is not behind it is held again or yet to be added.
    long floorMs();

    /// Lets the index drop, in its own time, what is stamped earlier.
    ///
    /// @param horizon by about when their space should be free
    void raiseFloor(long toMs, Duration horizon);

    /// Whether an earlier release has added batches, and so has left out the
    /// [ended names][meridian.protocol.operation.SealNames#ended] in them.
    boolean lacksEndedNames();

    /// Adds those of batches that the index has. The marker stays.
    ///
    /// @param areLast whether it then lacks none
    CompletableFuture<Void> addEndedNames(List<Addition> batches, boolean areLast);

    /// Forgets every id, after the additions made so far and before any later one.
    CompletableFuture<Void> clear();

    /// Puts the newest sound backup in the place of a damaged index, or else an empty one, and says how far that
    /// reaches. Nothing may be added meanwhile.
    CompletableFuture<Marker> repair();

    /// All that [#keepEvidence] stored, in this or an earlier life.
    List<byte[]> evidence();

    /// Stores proof of cheating, synced before it returns. It outlives [#clear].
    void keepEvidence(byte[] proof);

    EarlyStore early();

    /// A point on the bank's chain.
    ///
    /// @param height of the block that applied the head
    /// @param result the hash of the head's result, which vouches for all earlier ones
    record Marker(ChainHead head, long height, Hash result) implements Writable {
        public static final Marker START = new Marker(ChainHead.EMPTY, 0, Hash.ZERO);

        public static Marker read(Reader in) {
            return new Marker(ChainHead.read(in), in.u64(), Hash.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(head).u64(height).put(result);
        }
    }

    /// One applied batch.
    ///
    /// @param marker the chain's point just after it
    /// @param outcomes an [Outcome#code] for each of the packed operations
    /// @param allNew this gateway signed it, so it has checked that no id in it was used before
    record Addition(Marker marker, byte[] operations, byte[] outcomes, int firstIndex, boolean allNew) {}

    /// What the index holds for an id.
    ///
    /// @param sameFields whether the attempt that was looked up equals the recorded operation
    /// @param kind null if release 1.0.0 indexed it
    record Entry(Outcome outcome, @Nullable Kind kind, long height, int index, boolean sameFields) {}

    /// The index is unreadable, and must be [repaired][#repair].
    final class DamagedIndexException extends RuntimeException {
        public DamagedIndexException(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }
}
