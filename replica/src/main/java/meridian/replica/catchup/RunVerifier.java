package meridian.replica.catchup;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.function.UnaryOperator;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.replica.follower.ProvenRun;
import meridian.replica.storage.OneHistory;
import meridian.replica.storage.StoredBlock;

/// Checks a peer's blocks without any ledger state. The anchor proves the last commit, each commit's history proves
/// the one before, and each commit names its block. Every method throws [MalformedException] for a lie.
final class RunVerifier {
    private final Context context;

    RunVerifier(Context context) {
        this.context = context;
    }

    /// Blocks that this node will execute, which yields their results anew.
    ///
    /// A node that is far behind checks only the certificate that it needs, and keeps no other, since signatures
    /// would cost it more than execution. A watcher always checks them all, and has the blocks inspected.
    ProvenRun toExecute(Blocks message, boolean farBehind) {
        boolean everyCertificate = !farBehind || context.follower().audits();
        List<StoredBlock> blocks = verify(message, everyCertificate, block -> block);
        context.inspect(blocks);
        return new ProvenRun(blocks, message.anchor(), farBehind);
    }

    /// Old blocks that this node will store as they are, so their results must be right too.
    List<StoredBlock> toStore(Blocks message) {
        return verify(message, false, StoredBlock::withProvenResults);
    }

    /// `check` sees only blocks whose commits are proved, so that nothing is expanded on the sender's word.
    private List<StoredBlock> verify(Blocks message, boolean everyCertificate, UnaryOperator<StoredBlock> check) {
        require(!message.records().isEmpty(), "there are no blocks");
        Anchor anchor = message.anchor();
        EpochChain epochs = context.follower().adopt(message.handovers());
        epochs.verify(anchor.certificate());
        require(epochs.isTrusted(anchor), "the blocks are not proved from the restart above them");
        List<byte[]> records = message.records().stream().map(Bytes::array).toList();
        List<StoredBlock> blocks = StoredBlock.decodeAll(records, context.platform());
        require(blocks.getFirst().height() == message.first(), "the blocks begin at another height");
        require(anchor.isLinked() && anchor.commit().equals(blocks.getLast().commit()), "the anchor is another's");
        blocks.forEach(new OneHistory()::add);
        return StoredBlock.checkAll(blocks, context.platform(), block -> {
            Certificate<Commit> certificate = block.certificate();
            if (certificate == null || certificate.equals(anchor.certificate())) return check.apply(block);
            boolean isNeeded = block.commit().endsEpoch() || block.height() == message.last();
            if (!everyCertificate && !isNeeded) return check.apply(block.withCertificate(null));
            epochs.verify(certificate);
            return check.apply(block);
        });
    }
}
