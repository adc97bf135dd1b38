package meridian.replica.ledger;

import java.security.MessageDigest;
import java.util.Arrays;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.proof.FeedEntries;
import org.jspecify.annotations.Nullable;

/// Digests each bank's feed entries, one block after another. An entry is shorter than what SHA-256 takes in one step,
/// so entries gather in a buffer first.
final class FeedDigests implements FeedEntries.Sink {
    private static final int BUFFER_BYTES = 2048;

    private static final class OfBank {
        final MessageDigest digest = Sha256.newDigest();
        final byte[] buffer = new byte[BUFFER_BYTES];
        /// Zero only while the bank has no entry.
        int buffered;

        void drain() {
            digest.update(buffer, 0, buffered);
            buffered = 0;
        }
    }

    private OfBank[] banks = new OfBank[0];

    void cover(int count) {
        int covered = banks.length;
        if (covered < count) banks = Arrays.copyOf(banks, count);
        for (int bank = covered; bank < count; bank++) banks[bank] = new OfBank();
    }

    @Override
    public void entry(int bank, byte[] bytes, int length) {
        OfBank feed = banks[bank];
        if (feed.buffered + length > BUFFER_BYTES) feed.drain();
        System.arraycopy(bytes, 0, feed.buffer, feed.buffered, length);
        feed.buffered += length;
    }

    /// The digest of the bank's entries since the last call, or null if there were none.
    @Nullable
    Hash take(int bank) {
        if (banks[bank].buffered == 0) return null;
        banks[bank].drain();
        return Hash.at(banks[bank].digest.digest(), 0);
    }
}
