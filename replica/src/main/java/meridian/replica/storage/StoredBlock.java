package meridian.replica.storage;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.ProvenBlock;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// A certified block, as the block log holds it and as nodes send it to each other. The block comes last, because
/// decoding it hashes every operation and most readers need only what precedes it.
///
/// @param certificate missing if only a later certificate vouches for this height
public record StoredBlock(
        Block block, BlockResults results, @Nullable Certificate<Commit> certificate) implements Writable {
    private static final int VERSION = 1;
    private static final int BYTES_PER_CORE = 512 << 10;

    public StoredBlock {
        require(block.hash().equals(results.commit().block()), "the results are those of another block");
        require(block.height() == results.height(), "the results are those of another height");
        require(block.batches().size() == results.batches().size(), "the results do not match the batches");
        require(
                certificate == null || certificate.statement().equals(results.commit()),
                "the certificate is for other results");
    }

    public long height() {
        return block.height();
    }

    public Commit commit() {
        return results.commit();
    }

    public StoredBlock withCertificate(@Nullable Certificate<Commit> other) {
        return new StoredBlock(block, results, other);
    }

    /// Refuses unless the outcomes and feeds beside the block are those under its commit.
    public StoredBlock withProvenResults() {
        ProvenBlock.of(block, results);
        BlockFeeds.of(block, results);
        return this;
    }

    public static StoredBlock decode(byte[] record) {
        return Reader.decode(record, in -> {
            long height = readHeight(in);
            var topics = Topics.read(in);
            var certificate = in.optional(Certificate::readCommit);
            var results = BlockResults.read(in);
            require(height == results.height(), "a stored block names two heights");
            var stored = new StoredBlock(Block.read(in), results, certificate);
            require(topics.equals(Topics.of(stored)), "a stored block lists the wrong banks");
            return stored;
        });
    }

    /// Decodes records, on several cores if they are large.
    ///
    /// @throws MalformedException if one of them does
    public static List<StoredBlock> decodeAll(List<byte[]> records, Platform platform) {
        return inParallel(records, record -> record.length, platform, StoredBlock::decode);
    }

    /// Passes each block through `check`, on several cores if they are large.
    ///
    /// @throws MalformedException if a check does
    public static List<StoredBlock> checkAll(
            List<StoredBlock> blocks, Platform platform, UnaryOperator<StoredBlock> check) {
        return inParallel(blocks, stored -> stored.block.sizeBytes(), platform, check);
    }

    private static <T> List<StoredBlock> inParallel(
            List<T> inputs, ToLongFunction<T> bytes, Platform platform, Function<T, StoredBlock> work) {
        int parts = Math.clamp(inputs.stream().mapToLong(bytes).sum() / BYTES_PER_CORE, 1, 8);
        var blocks = new StoredBlock[inputs.size()];
        var failures = new MalformedException[parts];
        platform.parallel(parts, part -> {
            try {
                for (int i = part; i < blocks.length; i += parts) blocks[i] = work.apply(inputs.get(i));
            } catch (MalformedException e) {
                failures[part] = e;
            }
        });
        for (MalformedException failure : failures) {
            if (failure != null) throw failure;
        }
        return List.of(blocks);
    }

    /// The history root that the commit after this one must have.
    public static Hash historyAfter(BlockResults results) {
        return results.history().with(results.commit()).root();
    }

    public static long heightIn(byte[] record) {
        return readHeight(new Reader(record));
    }

    public static Topics topicsIn(byte[] record) {
        var in = new Reader(record);
        readHeight(in);
        return Topics.read(in);
    }

    public static @Nullable Certificate<Commit> certificateIn(byte[] record) {
        return atCertificate(record).optional(Certificate::readCommit);
    }

    public static BlockResults resultsIn(byte[] record) {
        return BlockResults.read(atResults(record));
    }

    /// A stored block of which nothing has been hashed, and so nothing checked.
    ///
    /// @param header without its batches' hashes
    public record Fields(
            @Nullable Certificate<Commit> certificate,
            BlockResults results,
            BlockHeader header,
            List<Batch.Fields> batches) {
        public long height() {
            return results.height();
        }
    }

    public static Fields fieldsIn(byte[] record) {
        Reader in = atCertificate(record);
        return new Fields(
                in.optional(Certificate::readCommit),
                BlockResults.read(in),
                BlockHeader.read(in),
                in.list(Limits.BLOCK_BATCHES, Batch.Fields::read));
    }

    static Reader atResults(byte[] record) {
        Reader in = atCertificate(record);
        in.optional(Certificate::readCommit);
        return in;
    }

    private static Reader atCertificate(byte[] record) {
        var in = new Reader(record);
        readHeight(in);
        Topics.read(in);
        return in;
    }

    private static long readHeight(Reader in) {
        require(in.u8() == VERSION, "unknown version of a stored block");
        return in.u64();
    }

    @Override
    public void write(Writer out) {
        out.u8(VERSION).u64(height()).put(Topics.of(this));
        out.optional(certificate).put(results).put(block);
    }

    @Override
    public byte[] encoded() {
        var out = new Writer(block.sizeBytes() * 3 / 2 + 2048);
        write(out);
        return out.toBytes();
    }
}
