package meridian.testkit.live;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import meridian.cli.cluster.Cluster;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.roster.Node;
import meridian.testkit.adversary.bank.DirectLine;

/// A bank that goes around its gateway, and sends batches of its own making straight to the test's core nodes.
final class HandSigner implements AutoCloseable {
    private final Genesis genesis;
    private final List<Peer.Node> nodes;
    private final DirectLine line;

    final Signer paymentKey;

    HandSigner(Cluster cluster, int bank) throws IOException {
        genesis = cluster.genesis();
        nodes = genesis.roster().nodes().stream().map(Node::peer).toList();
        line = new DirectLine(cluster, bank);
        paymentKey = line.paymentKey();
    }

    ChainHead head(long minHeight) throws Exception {
        LiveCluster.eventually("a node tells the bank's head", () -> {
            line.askForHead(nodes, Genesis.FIRST_EPOCH, minHeight);
            return line.head() != null;
        });
        return requireNonNull(line.head());
    }

    /// A batch that debits account 1 of `bank`.
    Batch sign(Signer key, int bank, ChainHead after, AccountId payee, long minorUnits) {
        UUID id = UUID.randomUUID();
        byte[] packed = new OperationsBuilder(bank)
                .transfer(id.getMostSignificantBits(), id.getLeastSignificantBits(), 1, payee.key(), minorUnits)
                .bytes();
        return Batch.after(after, genesis.domain(Ed25519.SCHEME), key, bank, packed, 1);
    }

    void submit(Batch... batches) {
        List.of(batches).forEach(batch -> line.submit(nodes, batch));
    }

    @Override
    public void close() {
        line.close();
    }
}
