package meridian.replica.restart;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;

/// Gives a stopped node back the handovers that damage has taken. One that runs would ask its peers.
///
/// @param offered from anyone
record LostHandovers(BlockStore store, List<Handover> offered) {
    /// Stores only what leads to the node's own newest certificate, since the offer may be of another branch.
    void restore() {
        Certificate<Commit> newest = store.holdings().newest();
        long needed = newest == null ? Long.MAX_VALUE : epochAfter(newest.statement());
        EpochChain chain = store.epochs();
        while (chain.epoch() < needed) {
            Optional<Handover> next = successorOf(chain);
            if (next.isEmpty()) break;
            chain = chain.extend(next.get());
        }
        if (newest == null || chain.isValid(newest)) store.learn(chain);
    }

    private static long epochAfter(Commit commit) {
        return commit.epoch() + (commit.endsEpoch() ? 1 : 0);
    }

    private Optional<Handover> successorOf(EpochChain chain) {
        Stream<Handover> own = store.log().ranges().stream()
                .flatMap(range -> lastCertificateOf(chain.epoch(), range).stream())
                .filter(last -> last.statement().endsEpoch() && chain.isValid(last))
                .map(Handover::of);
        return Stream.concat(own, offered.stream())
                .filter(each -> each.last().epoch() == chain.epoch())
                .findFirst();
    }

    private Optional<Certificate<Commit>> lastCertificateOf(long epoch, HeightRange range) {
        long low = range.first();
        for (long high = range.last(); low < high; ) {
            long middle = (low + high + 1) / 2;
            if (store.recent()
                    .resultsAt(middle)
                    .filter(results -> results.commit().epoch() > epoch)
                    .isPresent()) high = middle - 1;
            else low = middle;
        }
        return store.block(low).map(StoredBlock::certificate);
    }
}
