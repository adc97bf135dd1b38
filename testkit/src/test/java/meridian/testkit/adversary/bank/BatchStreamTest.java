package meridian.testkit.adversary.bank;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import org.junit.jupiter.api.Test;

/// A flood that let up, or whose batches could not apply, would make the ledger look better than it is.
class BatchStreamTest {
    private static final ChainHead OPENED = new ChainHead(1, new Hash(1, 1, 1, 1), new Hash(1, 1, 1, 1));
    private static final long SECOND = 1_000_000_000;

    private final BatchStream stream = new BatchStream(
            new SigningDomain(Hash.ZERO, Ed25519.SCHEME),
            Ed25519.SCHEME.signer(new byte[32]),
            0,
            Limits.BATCH_OPERATIONS,
            OPENED);

    @Test
    void itFillsThePoolsAndThenRepeatsItselfUntilThereIsRoom() {
        List<Batch> sent = Stream.generate(() -> stream.next(0)).limit(100).toList();
        List<Batch> chain = sent.stream().distinct().toList();
        assertTrue(chain.stream().mapToLong(Batch::sizeBytes).sum() >= 2L * Limits.WINDOW_BYTES);
        assertEquals(chain.getFirst(), sent.get(chain.size()));

        ChainHead head = OPENED;
        for (Batch batch : chain) head = requireNonNull(head.after(batch));
        assertEquals((long) chain.size() * Limits.BATCH_OPERATIONS, stream.advanceTo(head, 0));
        assertEquals(head.batch(), stream.next(0).header().predecessor());
    }

    @Test
    void aLostBatchIsSentAgain() {
        Batch lost = stream.next(0);
        stream.next(0);
        assertEquals(0, stream.advanceTo(OPENED, SECOND));
        assertEquals(lost, stream.next(SECOND));
    }
}
