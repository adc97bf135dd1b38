package meridian.replica.seat;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;

/// What ordering needs from the pipeline beneath it. Any thread may call it.
public interface Execution {
    /// The chain that this member backs, from a final block up. It may be executed now, and undone if need be.
    void proposed(List<Block> chain);

    /// The next block of the chain, which is on its way to the journal.
    void finalized(Block block);

    /// A valid certificate, perhaps of a height that is still to be fetched.
    void certified(Certificate<Commit> certificate);

    /// A peer claims, without proof, to know a later epoch with this height.
    void behind(Peer.Node peer, long height);

    /// This node's last COMMIT, if its state has got past that height without executing it in this life.
    void signedEarlier(Commit commit);

    /// Gives `taker`, on some other loop, the headers of up to `count` logged blocks in a row from this height.
    void withLogged(long height, int count, Consumer<List<BlockHeader>> taker);

    /// Where the first restart ceremony that this node's disk did not show has ended an epoch.
    Optional<Commit> missedRestart();

    /// What the disk has left for blocks, or [meridian.replica.flow.LogRoom#AMPLE].
    long roomBytes();

    /// A proof whose signatures hold.
    void accuse(Misbehaviour proof);

    /// Whether execution would now enact it. This checks signatures, so it takes a while.
    boolean wouldAccept(Bytes act);

    /// The lowest height of a block that could enact it.
    long firstHeightFor(Bytes act);
}
