package meridian.replica.catchup;

import java.util.Optional;
import java.util.function.IntSupplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Chunk;
import meridian.protocol.message.FollowMessage.NoSnapshot;
import meridian.protocol.message.FollowMessage.WantChunk;
import meridian.protocol.message.FollowMessage.WantManifest;
import meridian.protocol.wire.Bytes;
import meridian.replica.storage.SnapshotStore;
import meridian.replica.storage.StoredState;

/// Serves snapshots from their files, so a transfer never touches execution. On the snapshot loop.
final class SnapshotServer {
    private final Context context;
    private final SnapshotStore store;
    private final BulkAnswers<Peer.Node> bulk;

    SnapshotServer(Context context) {
        this.context = context;
        this.store = context.follower().snapshots();
        this.bulk = new BulkAnswers<>(context, store.loop(), 2 * Download.WINDOW);
    }

    void onRequest(Peer.Node from, WantManifest request) {
        if (request.equals(WantManifest.ANY)) {
            context.follower().ensureSnapshot();
            return;
        }
        submit(from, () -> {
            var head = serve(from, request.height()).map(StoredState::head);
            if (head.isEmpty()
                    || context.follower().epochs().isTrusted(head.get().anchor())) reply(from, request.height(), head);
            else replyFromRestart(from, head.get());
            return head.map(manifest -> manifest.content().size()).orElse(0);
        });
    }

    void onRequest(Peer.Node from, WantChunk request) {
        submit(from, () -> {
            Optional<byte[]> bytes = serve(from, request.height()).flatMap(state -> state.chunk(request.index()));
            reply(from, request.height(), bytes.map(b -> new Chunk(request.height(), request.index(), new Bytes(b))));
            return bytes.map(b -> b.length).orElse(0);
        });
    }

    private Optional<StoredState> serve(Peer.Node to, long height) {
        return store.serve(height, to, context.mayHoldSeat(to));
    }

    /// The snapshot is older than a restart, which its own certificate knows nothing of.
    private void replyFromRestart(Peer.Node to, FollowMessage.Manifest head) {
        context.follower()
                .withChain(
                        head.height(),
                        chain -> reply(
                                to,
                                head.height(),
                                context.anchor(chain, head.height())
                                        .map(anchor -> new FollowMessage.Manifest(anchor, head.content()))));
    }

    private void submit(Peer.Node from, IntSupplier answer) {
        bulk.submit(from, answer, () -> {});
    }

    private void reply(Peer.Node to, long height, Optional<? extends FollowMessage> found) {
        context.send(to, found.isPresent() ? found.get() : new NoSnapshot(height));
    }
}
