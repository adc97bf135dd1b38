package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.READS_NEVER_GO_BACK;
import static meridian.testkit.invariant.Promise.RIGHT_RESULTS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.Manifest;

/// Checks that an honest node's proofs and snapshots are of the state that they name. Whoever gets a wrong one drops it
/// and asks another node, so nothing else would notice a block that shows before it is final.
final class ServedState {
    private final SigningDomain domain;
    /// The last that each node has sent.
    private final Map<String, Manifest> manifests = new HashMap<>();

    private final BiConsumer<String, Commit> requireFinal;

    ServedState(SigningDomain domain, BiConsumer<String, Commit> requireFinal) {
        this.requireFinal = requireFinal;
        this.domain = domain;
    }

    void check(String node, Message message) {
        switch (message) {
            case ClientMessage.Reply reply -> {
                Commit commit = reply.anchor().commit();
                requireFinal.accept(node, commit);
                READS_NEVER_GO_BACK.require(
                        isIn(reply.finding(), commit), () -> node + " answered from another state than " + commit);
            }
            case FollowMessage.Manifest head -> {
                Manifest manifest = Reader.decode(head.content().array(), in -> Manifest.read(in, domain));
                requireFinal.accept(node, manifest.commit());
                manifests.put(node, manifest);
            }
            case FollowMessage.Chunk(long height, int index, var content) -> {
                Manifest manifest = manifests.get(node);
                RIGHT_RESULTS.require(
                        manifest == null || manifest.height() != height || manifest.isChunk(index, content.array()),
                        () -> node + " sent a chunk of another state than that of height " + height);
            }
            default -> {}
        }
    }

    private static boolean isIn(Finding finding, Commit commit) {
        return switch (finding) {
            case Finding.Balance(var proofs) -> proofs.stream().allMatch(proof -> proof.isIn(commit));
            case Finding.Head(var proof) -> proof.isIn(commit);
            case Finding.BatchAt(var _, var proof) -> proof.isIn(commit);
            case Finding.OperationAt(var proof) -> proof.isIn(commit);
            case Finding.OpenHold(var proof) -> proof.isIn(commit);
            case Finding.Chain(var _, var last) -> last.isIn(commit);
            case Finding.Feed(var page) when page.end() instanceof FeedPage.InState(var proof) -> proof.isIn(commit);
            default -> true;
        };
    }
}
