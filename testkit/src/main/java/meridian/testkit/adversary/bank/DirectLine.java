package meridian.testkit.adversary.bank;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicReference;
import meridian.cli.cluster.Cluster;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Message;
import meridian.protocol.message.Question;
import meridian.transport.network.NetworkThreads;
import meridian.transport.network.TlsNetwork;
import meridian.transport.process.KeyFile;
import org.jspecify.annotations.Nullable;

/// A bank's connections to the nodes, around its gateway. It believes what they say of its chain.
public final class DirectLine implements AutoCloseable {
    private final AtomicReference<@Nullable ChainHead> head = new AtomicReference<>();
    private volatile long branch = BatchHeader.NO_BRANCH;
    private final Signer paymentKey;
    private final NetworkThreads threads;
    private final TlsNetwork network;

    public DirectLine(Cluster cluster, int bank) throws IOException {
        Genesis genesis = cluster.genesis();
        Path keys =
                cluster.dir().resolve(Cluster.BANKS, genesis.roster().bank(bank).name());
        paymentKey = KeyFile.read(keys.resolve("payment.key"));
        Signer identity = KeyFile.read(keys.resolve("gateway.key"));
        threads = new NetworkThreads();
        network = TlsNetwork.forGateway(threads, genesis.hash(), bank, identity, genesis.roster());
        network.start((_, message) -> hear(message));
    }

    public Signer paymentKey() {
        return paymentKey;
    }

    /// The furthest that any node has told, in answer to [#askForHead].
    public @Nullable ChainHead head() {
        return head.get();
    }

    /// What an opening must name, by the last answer.
    public long branch() {
        return branch;
    }

    public void askForHead(Collection<Peer.Node> nodes, long epoch, long minHeight) {
        network.broadcast(nodes, new ClientMessage.Query(1, epoch, new Question.Head(minHeight)));
    }

    public void submit(Collection<Peer.Node> nodes, Batch batch) {
        network.broadcast(nodes, new ClientMessage.Submit(batch));
    }

    private void hear(Message message) {
        if (!(message instanceof ClientMessage.Reply reply && reply.finding() instanceof Finding.Head found)) return;
        var window = found.proof().summary().window();
        if (window != null) branch = window.stamp().branch();
        ChainHead told = found.proof().state().head();
        head.updateAndGet(known -> known == null || told.sequence() > known.sequence() ? told : known);
    }

    @Override
    public void close() {
        network.close();
        threads.close();
    }
}
