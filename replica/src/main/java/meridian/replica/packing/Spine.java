package meridian.replica.packing;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.History;
import meridian.protocol.proof.ResultsSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Certificate.SeatSignature;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Codes all of consecutive blocks but their batches. Of a commit's hashes only the state's root is written.
final class Spine {
    private final Headers headers = new Headers();
    private final Feeds feeds;
    private final Changes tails = new Changes();
    private final Changes times = new Changes();
    private final Changes firstHistory = new Changes();
    private final Column signerCounts = new Column();
    private final Column seats = new Column();
    /// The history below the next block, once the first is coded.
    private @Nullable History history;

    Spine(int recordBytes) {
        feeds = new Feeds(recordBytes);
    }

    void write(BitWriter out, StoredBlock.Fields stored) {
        BlockResults results = stored.results();
        Commit commit = results.commit();
        if (history == null) firstHistory.write(out, results.history().encoded());
        history = results.history();
        headers.write(out, stored.header());
        tails.write(out, results.summary().tail().encoded());
        feeds.write(out, stored.batches(), results);
        // Nearly always the block's own time, and no committee.
        times.write(
                out,
                new Writer(16)
                        .i64(commit.timeMillis() - stored.header().timeMillis())
                        .optional(commit.nextCommittee())
                        .toBytes());
        out.raw(commit.stateRoot().encoded());
        Certificate<Commit> certificate = stored.certificate();
        out.flag(certificate != null);
        if (certificate != null) writeSignatures(out, certificate.signatures());
    }

    StoredBlock read(BitReader in, List<Lane.Read> reads) {
        History below = history == null ? Reader.decode(firstHistory.read(in), History::read) : history;
        var batches = new ArrayList<Batch>(reads.size());
        var batchHashes = new ArrayList<Hash>(reads.size());
        var ofBatches = new ArrayList<BlockResults.OfBatch>(reads.size());
        var resultHashes = new ArrayList<Hash>(reads.size());
        for (Lane.Read read : reads) {
            Link link = read.link();
            batches.add(link.batch());
            batchHashes.add(link.batch().hash());
            ofBatches.add(new BlockResults.OfBatch(
                    link.result().verdict(),
                    link.result().sequence(),
                    link.result().previous(),
                    link.outcomes()));
            resultHashes.add(read.resultHash());
        }
        BlockHeader header = headers.read(in, batchHashes);
        var tail = Reader.decode(tails.read(in), ResultsSummary.Tail::read);
        Feeds.Read fed = feeds.read(
                in, header.height(), batches, ofBatches, tail.bankNames().leaves());
        var summary = ResultsSummary.of(
                new TreeRoot(reads.size(), Merkle.of(resultHashes).root()), fed.tree(), tail);
        var rest = new Reader(times.read(in));
        var commit = new Commit(
                header.epoch(),
                header.height(),
                header.timeMillis() + rest.i64(),
                header.hash(),
                summary.root(),
                Hash.of(in.raw(Hash.BYTES)),
                below.root(),
                rest.optional(Committee::read));
        history = below.with(commit);
        return new StoredBlock(
                new Block(header, batches),
                new BlockResults(commit, below, summary, ofBatches, fed.results()),
                in.flag() ? new Certificate<>(commit, readSignatures(in)) : null);
    }

    private void writeSignatures(BitWriter out, List<SeatSignature> signatures) {
        signerCounts.write(out, signatures.size());
        for (SeatSignature signed : signatures) {
            seats.write(out, signed.seat());
            out.raw(signed.signature().encoded());
        }
    }

    private List<SeatSignature> readSignatures(BitReader in) {
        var signatures = new ArrayList<SeatSignature>();
        for (int left = signerCounts.readCount(in, Committee.MAX_SIZE); left > 0; left--) {
            int seat = seats.readCount(in, Committee.MAX_SIZE);
            signatures.add(new SeatSignature(seat, Signature.of(in.raw(Signature.BYTES))));
        }
        return signatures;
    }
}
