package meridian.testkit.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import meridian.node.platform.FileDisk;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.simulation.machine.Dice;
import meridian.transport.process.DurableFiles;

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

    /// Gives a data folder a first block of another time, with no certificate, and leaves out the second.
    public static void forgeBelowAGap(Path data) throws IOException {
        var real = new BlockLog(FileDisk.at(data), 1 << 20, new Dice(1));
        long last = real.ranges().getLast().last();
        List<byte[]> later =
                LongStream.rangeClosed(3, last).mapToObj(real::read).toList();
        StoredBlock first = StoredBlock.decode(requireNonNull(real.read(1)));
        Commit was = first.commit();
        var forged =
                new Commit(was.epoch(), 1, 1, was.block(), was.resultsRoot(), was.stateRoot(), was.historyRoot(), null);
        BlockResults results = first.results();
        BlockLog log = emptyLog(data);
        log.append(new StoredBlock(
                        first.block(),
                        new BlockResults(
                                forged, results.history(), results.summary(), results.batches(), results.feeds()),
                        null)
                .encoded());
        later.forEach(log::append);
        log.sync();
    }

    /// Takes the certificate from a data folder's last block, as if the node had been catching up. Returns its height.
    public static long endWithoutACertificate(Path data) throws IOException {
        var real = new BlockLog(FileDisk.at(data), 1 << 20, new Dice(1));
        long last = real.ranges().getLast().last();
        List<byte[]> earlier = LongStream.range(1, last).mapToObj(real::read).toList();
        StoredBlock end = StoredBlock.decode(requireNonNull(real.read(last)));
        BlockLog log = emptyLog(data);
        earlier.forEach(log::append);
        log.append(new StoredBlock(end.block(), end.results(), null).encoded());
        log.sync();
        return last;
    }

    private static BlockLog emptyLog(Path data) throws IOException {
        for (String folder : BlockLog.FOLDERS) DurableFiles.deleteTree(data.resolve(folder));
        return new BlockLog(FileDisk.at(data), 1 << 20, new Dice(1));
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
