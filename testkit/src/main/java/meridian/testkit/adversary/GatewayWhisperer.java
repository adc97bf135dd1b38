package meridian.testkit.adversary;

import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Commit;

/// Signs a single false COMMIT, and shows it only to one bank's gateway.
public final class GatewayWhisperer implements Adversary {
    private final int bank;
    private boolean done;

    public GatewayWhisperer(int bank) {
        this.bank = bank;
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        boolean isTarget = to instanceof Peer.Gateway gateway && gateway.bank() == bank;
        if (!done
                && isTarget
                && message instanceof Executed executed
                && executed.statements().stream().anyMatch(signed -> signed.statement() instanceof Commit)) {
            done = true;
            hands.send(to, Lies.withAnotherState(executed, _ -> true, hands));
        } else {
            hands.send(to, message);
        }
    }
}
