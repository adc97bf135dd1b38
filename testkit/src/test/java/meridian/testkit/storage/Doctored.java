package meridian.testkit.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.StoredBlock;

/// Stored blocks that were changed by someone with no key.
public final class Doctored {
    private static final int FIRST_RECORD = 4096;
    private static final int RECORD_HEAD = 8;

    private Doctored() {}

    /// The first file of a block log, with every operation declined and each checksum made anew.
    public static byte[] declining(byte[] segment) {
        var file = ByteBuffer.wrap(segment.clone());
        for (int at = FIRST_RECORD, size;
                at + RECORD_HEAD < segment.length && (size = file.getInt(at)) > 0;
                at += RECORD_HEAD + size) {
            int start = at + RECORD_HEAD;
            byte[] record = declining(StoredBlock.decode(Arrays.copyOfRange(segment, start, start + size)))
                    .encoded();
            var checksum = new CRC32C();
            checksum.update(segment, 4, 8);
            checksum.update(new Writer()
                    .u64(0)
                    .u64(at - FIRST_RECORD)
                    .u32(size)
                    .raw(record)
                    .toBytes());
            file.putInt(at + 4, (int) checksum.getValue()).put(start, record);
        }
        return file.array();
    }

    /// With every operation declined.
    public static StoredBlock declining(StoredBlock stored) {
        BlockResults real = stored.results();
        var batches = real.batches().stream().map(Doctored::declining).toList();
        return new StoredBlock(
                stored.block(),
                new BlockResults(real.commit(), real.history(), real.summary(), batches, real.feeds()),
                stored.certificate());
    }

    private static BlockResults.OfBatch declining(BlockResults.OfBatch real) {
        var codes = new byte[real.outcomes().size()];
        Arrays.fill(codes, Outcome.INSUFFICIENT_FUNDS.code());
        return new BlockResults.OfBatch(
                real.verdict(), real.sequence(), real.previous(), new Outcomes(new Bytes(codes)));
    }
}
