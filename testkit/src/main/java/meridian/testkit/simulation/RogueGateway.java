package meridian.testkit.simulation;

import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.port.Network;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.network.Endpoint;

/// A bank's connection and payment key without the SDK: it signs and sends what it is told to, and listens to nobody.
public final class RogueGateway extends Host {
    private final int bank;
    private final PublicKey paymentKey;
    private Network network = (_, _) -> {};

    RogueGateway(World world, int bank, PublicKey paymentKey, int site) {
        super(world, "rogue-" + (bank + 1), site);
        this.bank = bank;
        this.paymentKey = paymentKey;
        world.network().distrust(this);
    }

    public int bank() {
        return bank;
    }

    public Signer key() {
        return world.founding().keyring.signerOf(paymentKey);
    }

    public Batch sign(ChainHead after, List<? extends Operation> operations) {
        return Batch.after(
                after, world.founding().domain, key(), bank, Operations.pack(bank, operations), operations.size());
    }

    public void submit(Batch batch, List<SimNode> to) {
        send(new ClientMessage.Submit(batch), to);
    }

    public void send(Message message, List<SimNode> to) {
        to.forEach(node -> network.send(node.identity(), message));
    }

    @Override
    Peer identity() {
        return new Peer.Gateway(bank, machine.dice().nextLong());
    }

    @Override
    void launch(SimProcess life, Endpoint endpoint) {
        network = endpoint;
        endpoint.listen((_, _) -> {});
    }

    @Override
    boolean hasCauseToStop() {
        return false;
    }

    @Override
    void ended(boolean powerLost) {}

    @Override
    String report() {
        return "rogue";
    }
}
