package meridian.replica.ledger;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import meridian.protocol.crypto.BulkHasher;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.proof.FeedEntries;
import org.jspecify.annotations.Nullable;

/// Digests each bank's feed entries, one block after another. An entry is shorter than what SHA-256 takes in one step,
/// so entries gather in a buffer first.
final class FeedDigests implements FeedEntries.Sink {
    private static final int BUFFER_BYTES = 2048;

    private static final int STEP_BYTES = 64;
    private static final int PADDING_BYTES = 9;
    private static final int MOST_SHORT_STEPS = 5;

    // All by bank.
    private final BitSet isDrained = new BitSet();
    private MessageDigest[] running = {};
    private byte[][] buffers = {};
    /// Zero only while the bank has no entry.
    private int[] buffered = {};

    void cover(int count) {
        int covered = buffered.length;
        if (covered >= count) return;
        running = Arrays.copyOf(running, count);
        buffers = Arrays.copyOf(buffers, count);
        buffered = Arrays.copyOf(buffered, count);
        for (int bank = covered; bank < count; bank++) {
            running[bank] = Sha256.newDigest();
            buffers[bank] = new byte[BUFFER_BYTES];
        }
    }

    @Override
    public void entry(int bank, byte[] bytes, int length) {
        if (buffered[bank] + length > BUFFER_BYTES) drain(bank);
        System.arraycopy(bytes, 0, buffers[bank], buffered[bank], length);
        buffered[bank] += length;
    }

    /// For each of the first so many banks, the digest of its entries since the last call, or null if there were none.
    List<@Nullable Hash> take(int count) {
        var digests = new byte[count * Hash.BYTES];
        BulkHasher hasher = Sha256.bulk();
        // Most of a thousand banks have an entry or two, and messages of one length are hashed side by side.
        for (int steps = 1; steps <= MOST_SHORT_STEPS; steps++) {
            for (int bank = 0; bank < count; bank++) {
                if (buffered[bank] > 0 && stepsFor(buffered[bank]) == steps && !isDrained.get(bank))
                    hasher.add(buffers[bank][0], buffers[bank], 1, buffered[bank] - 1, digests, bank * Hash.BYTES);
            }
        }
        hasher.flush();
        var taken = new ArrayList<@Nullable Hash>(count);
        for (int bank = 0; bank < count; bank++) {
            boolean hasEntries = buffered[bank] > 0;
            if (isDrained.get(bank) || stepsFor(buffered[bank]) > MOST_SHORT_STEPS) {
                drain(bank);
                Sha256.finishInto(running[bank], digests, bank * Hash.BYTES);
            }
            taken.add(hasEntries ? Hash.at(digests, bank * Hash.BYTES) : null);
            buffered[bank] = 0;
        }
        isDrained.clear(0, count);
        return taken;
    }

    private void drain(int bank) {
        running[bank].update(buffers[bank], 0, buffered[bank]);
        isDrained.set(bank);
        buffered[bank] = 0;
    }

    private static int stepsFor(int bytes) {
        return Math.ceilDiv(bytes + PADDING_BYTES, STEP_BYTES);
    }
}
