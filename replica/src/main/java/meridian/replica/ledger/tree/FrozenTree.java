package meridian.replica.ledger.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// A tree's records as they were at one moment, to be read once, chunk by chunk, from any thread.
///
/// Freezing copies no record. The tree hands over a record's old bytes before it first changes it, and only until
/// that chunk has been taken. So the memory used follows the traffic during the reading, not the size of the state.
/// Blocks that were executed ahead are undone by the reader, since all members freeze at once and banks wait meanwhile.
public final class FrozenTree {
    private final Chunking chunking;
    private final byte[] chunkRoots;
    private final Pages live;
    /// What takes the live records back from the moment of freezing to the settled one. Guarded by itself.
    private final OldBytes unsettled;

    private final ChangedWords changed;
    private final AtomicReferenceArray<@Nullable Chunk> chunks;
    /// A bit for each record that may change from now on.
    private final AtomicLongArray preserved;

    private volatile boolean released;
    private int @Nullable [] unsettledRecords;

    private record OldRecord(int position, byte[] bytes) {}

    /// Its monitor is held only for one copy in memory.
    private final class Chunk {
        private final List<OldRecord> old = new ArrayList<>();
        private boolean taken;

        synchronized void preserve(int index, int position) {
            if (isPreserved(index)) return;
            if (!taken) old.add(new OldRecord(position, copy(index, chunking.recordBytes())));
            preserved.accumulateAndGet(index / Long.SIZE, 1L << index, (word, bit) -> word | bit);
        }

        synchronized byte[] take(int chunk) {
            byte[] bytes = read(chunk);
            taken = true;
            old.clear();
            return bytes;
        }

        /// The tree may be changing records during the copy, but only preserved ones, which are then put back.
        synchronized byte[] read(int chunk) {
            requireKept(chunk);
            settleOld(chunk);
            byte[] bytes = copy(chunking.firstOf(chunk), chunking.bytesIn(chunk));
            int size = chunking.recordBytes();
            for (OldRecord record : old) System.arraycopy(record.bytes(), 0, bytes, record.position() * size, size);
            return bytes;
        }

        /// Like [#take], for the values of some ascending words.
        synchronized long[] takeWords(int chunk, int[] words) {
            requireKept(chunk);
            taken = true;
            settleOld(chunk);
            int size = chunking.recordBytes();
            int perRecord = Patch.wordsIn(size);
            byte[] page = live.page(chunking.firstOf(chunk));
            int start = live.offset(chunking.firstOf(chunk));
            var values = new long[words.length];
            for (int i = 0; i < words.length; i++)
                values[i] = Patch.valueOf(page, start + words[i] / perRecord * size, size, words[i] % perRecord);
            for (OldRecord record : old) {
                for (int i = placeOf(record.position() * perRecord, words);
                        i < words.length && words[i] / perRecord == record.position();
                        i++) values[i] = Patch.valueOf(record.bytes(), 0, size, words[i] % perRecord);
            }
            old.clear();
            return values;
        }

        private void requireKept(int chunk) {
            if (taken || released) throw new IllegalStateException("chunk " + chunk + " is no longer kept");
        }

        private void settleOld(int chunk) {
            synchronized (unsettled) {
                for (OldRecord record : old)
                    unsettled.revert(chunking.firstOf(chunk) + record.position(), record.bytes());
            }
        }
    }

    FrozenTree(Chunking chunking, byte[] chunkRoots, Pages live, OldBytes unsettled, ChangedWords changed) {
        this.chunking = chunking;
        this.chunkRoots = chunkRoots;
        this.live = live;
        this.unsettled = unsettled;
        this.changed = changed;
        this.chunks = new AtomicReferenceArray<>(chunking.chunks());
        this.preserved = new AtomicLongArray(Math.ceilDiv(chunking.records(), Long.SIZE));
    }

    public List<Hash> chunkRoots() {
        return IntStream.range(0, chunking.chunks())
                .mapToObj(chunk -> Hash.at(chunkRoots, chunk * Hash.BYTES))
                .toList();
    }

    public byte[] take(int chunk) {
        preserveUnsettledIn(chunk);
        return unlessReleased(chunk, chunk(chunk).take(chunk));
    }

    /// Like [#take], but the chunk is still kept.
    public byte[] read(int chunk) {
        preserveUnsettledIn(chunk);
        return unlessReleased(chunk, chunk(chunk).read(chunk));
    }

    private byte[] unlessReleased(int chunk, byte[] bytes) {
        if (released) throw new IllegalStateException("released while chunk " + chunk + " was being read");
        return bytes;
    }

    /// Takes the chunk as a [Patch] of what had changed. Only on the thread that will [#release] it.
    public byte[] takePatch(int chunk) {
        changed.flush();
        int[] words = changed.in(chunking.firstOf(chunk), chunking.recordsIn(chunk));
        preserveUnsettledIn(chunk);
        return Patch.of(words, chunk(chunk).takeWords(chunk, words));
    }

    /// Gives up the chunks that were not taken.
    public void release() {
        if (!released) changed.clear();
        released = true;
    }

    /// Empty once this is released, and then free for other use.
    ChangedWords changed() {
        return changed;
    }

    boolean isReleased() {
        return released;
    }

    void preserve(int index) {
        if (released || index >= chunking.records() || isPreserved(index)) return;
        int chunk = chunking.chunkOf(index);
        chunk(chunk).preserve(index, index - chunking.firstOf(chunk));
    }

    private void preserveUnsettledIn(int chunk) {
        int[] all;
        synchronized (unsettled) {
            if (unsettledRecords == null) unsettledRecords = unsettled.records();
            all = unsettledRecords;
        }
        int end = chunking.firstOf(chunk) + chunking.recordsIn(chunk);
        for (int i = placeOf(chunking.firstOf(chunk), all); i < all.length && all[i] < end; i++) preserve(all[i]);
    }

    private static int placeOf(int key, int[] ascending) {
        int found = Arrays.binarySearch(ascending, key);
        return found < 0 ? ~found : found;
    }

    private boolean isPreserved(int index) {
        return (preserved.get(index / Long.SIZE) & (1L << index)) != 0;
    }

    /// Made on first use, so that freezing costs next to nothing for each chunk.
    private Chunk chunk(int index) {
        if (chunks.get(index) == null) chunks.compareAndSet(index, null, new Chunk());
        return Objects.requireNonNull(chunks.get(index));
    }

    private byte[] copy(int first, int bytes) {
        return Arrays.copyOfRange(live.page(first), live.offset(first), live.offset(first) + bytes);
    }
}
