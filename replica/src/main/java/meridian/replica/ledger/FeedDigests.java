package meridian.replica.ledger;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.proof.FeedEntries;
import org.jspecify.annotations.Nullable;

/// Digests each bank's feed entries, one block after another. An entry is shorter than what SHA-256 takes in one step,
/// so entries gather in a buffer first.
final class FeedDigests {
    private static final int BUFFER_BYTES = 1024;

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

    private final List<OfBank> banks = new ArrayList<>();

    void cover(int count) {
        while (banks.size() < count) banks.add(new OfBank());
    }

    /// Takes the entries of some banks. Different shares may be filled on several threads at once.
    ///
    /// @param shares a power of two
    FeedEntries.Sink share(int share, int shares) {
        return new FeedEntries.Sink() {
            @Override
            public boolean wants(int bank) {
                return (bank & (shares - 1)) == share;
            }

            @Override
            public void entry(int bank, byte[] bytes, int length) {
                OfBank feed = banks.get(bank);
                if (feed.buffered + length > BUFFER_BYTES) feed.drain();
                System.arraycopy(bytes, 0, feed.buffer, feed.buffered, length);
                feed.buffered += length;
            }
        };
    }

    /// The digest of the bank's entries since the last call, or null if there were none.
    @Nullable
    Hash take(int bank) {
        if (banks.get(bank).buffered == 0) return null;
        banks.get(bank).drain();
        return Hash.at(banks.get(bank).digest.digest(), 0);
    }
}
