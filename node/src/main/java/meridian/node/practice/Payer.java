package meridian.node.practice;

import static java.util.Objects.requireNonNull;

import java.util.List;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.port.Network;

/// A bank that pays among its own accounts, and never looks at the results.
final class Payer {
    static final int ACCOUNTS = 2000;

    private final int bank;
    private final SigningDomain domain;
    private final Signer signer;
    private final Network network;
    private ChainHead head = ChainHead.EMPTY;
    private long paid;

    Payer(int bank, SigningDomain domain, Signer signer, Network network) {
        this.bank = bank;
        this.domain = domain;
        this.signer = signer;
        this.network = network;
    }

    void open(List<Peer.Node> nodes) {
        network.broadcast(nodes, new ClientMessage.Subscribe(1));
        send(Batch.opening(domain, signer, bank, head.opening(), Hash.ZERO, CurrentBranch.FOUNDING.id()), nodes);
    }

    void pay(int transfers, List<Peer.Node> members) {
        var operations = new OperationsBuilder(bank, transfers);
        for (int i = 0; i < transfers; i++, paid++)
            operations.transfer(1, paid, 1 + paid % ACCOUNTS, new AccountId(bank, 1 + (paid + 1) % ACCOUNTS).key(), 1);
        send(Batch.after(head, domain, signer, bank, operations.bytes(), transfers), members);
    }

    private void send(Batch batch, List<Peer.Node> to) {
        head = requireNonNull(head.after(batch));
        network.broadcast(to, new ClientMessage.Submit(batch));
    }
}
