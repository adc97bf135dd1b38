package meridian.replica.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Limits;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.ProvenBatch;
import meridian.protocol.proof.ProvenBlock;
import meridian.protocol.proof.ResultProof;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// An encoded [StoredBlock] that is picked apart and hashed at most once, however many banks ask about it. For one
/// thread at a time.
public final class OpenBlock {
    private record Place(int bank, int offset, int firstIndex, BlockResults.OfBatch result) {}

    private final byte[] record;
    private @Nullable List<Place> places;
    private @Nullable List<ResultProof> proofs;
    private @Nullable OpenFeeds feeds;
    private @Nullable ProvenBatch lastProven;

    public OpenBlock(byte[] record) {
        this.record = record;
    }

    public byte[] record() {
        return record;
    }

    public long height() {
        return StoredBlock.heightIn(record);
    }

    /// One bank's batches with their results. The other banks' are not hashed, which is most of the cost of decoding.
    public List<Link> batchesOf(int bank) {
        return batchesOf(each -> each == bank);
    }

    public List<Link> batchesOf(IntPredicate banks) {
        return places().stream()
                .filter(place -> banks.test(place.bank))
                .map(this::linkAt)
                .toList();
    }

    /// The batch that holds the operation with this index, if there is one.
    public Optional<ProvenBatch> batchAt(int index) {
        if (lastProven != null && lastProven.holds(height(), index)) return Optional.of(lastProven);
        for (Place place : places()) {
            if (index >= place.firstIndex + place.result.outcomes().size()) continue;
            Link link = linkAt(place);
            lastProven = new ProvenBatch(link.batch(), new BatchProof(proofOf(link.result()), link.outcomes()));
            return Optional.of(lastProven);
        }
        return Optional.empty();
    }

    public boolean closesADay() {
        return BlockResults.read(StoredBlock.atResults(record))
                        .feeds()
                        .effects()
                        .closedDay()
                != 0;
    }

    private Link linkAt(Place place) {
        Batch batch = Batch.read(new Reader(ByteBuffer.wrap(record, place.offset, record.length - place.offset)));
        return new Link(batch, place.result.resultOf(batch, height(), place.firstIndex), place.result.outcomes());
    }

    private List<Place> places() {
        if (places == null) places = findPlaces();
        return places;
    }

    /// The result must be one of this block's.
    public ResultProof proofOf(BatchResult result) {
        if (proofs == null) {
            ProvenBlock block = proven();
            proofs = IntStream.range(0, block.batchResults().size())
                    .mapToObj(position -> block.batchProof(position).proof())
                    .toList();
        }
        return proofs.stream()
                .filter(proof -> proof.result().equals(result))
                .findFirst()
                .orElseThrow();
    }

    public OpenFeeds feeds() {
        if (feeds == null) feeds = new OpenFeeds(record);
        return feeds;
    }

    /// Decodes all of it, at each call.
    public ProvenBlock proven() {
        StoredBlock stored = StoredBlock.decode(record);
        return ProvenBlock.of(stored.block(), stored.results());
    }

    private List<Place> findPlaces() {
        Reader in = StoredBlock.atResults(record);
        BlockResults results = BlockResults.read(in);
        BlockHeader.read(in);
        var found = new ArrayList<Place>();
        int firstIndex = 0;
        for (int position = 0, count = in.count(Limits.BLOCK_BATCHES); position < count; position++) {
            BlockResults.OfBatch result = results.batches().get(position);
            int offset = record.length - in.remaining();
            found.add(new Place(Batch.skip(in), offset, firstIndex, result));
            firstIndex += result.outcomes().size();
        }
        return found;
    }
}
