package meridian.replica.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import meridian.protocol.act.Proposal;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.wire.MalformedException;
import meridian.replica.port.Part;

/// Takes the acts that gateways offer for their own banks, which may have no node. Any bank can send junk, so they are
/// judged away from ordering, and only a few a second for each bank.
public final class OwnActDesk implements Part {
    private static final int CHECKS_PER_SECOND = 5;
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final Membership membership;
    private final Mailbox<Integer> mailbox;
    private final Map<Integer, TokenBucket> allowances = new HashMap<>();

    public OwnActDesk(Loop loop, Network network, Membership membership) {
        this.loop = loop;
        this.network = network;
        this.membership = membership;
        mailbox = new Mailbox<>(loop, 2 * ClientMessage.OwnAct.MAX_BYTES, MAX_WAIT);
    }

    @Override
    public void start() {}

    @Override
    public void receive(Peer from, Message message) {
        if (from instanceof Peer.Gateway gateway && message instanceof ClientMessage.OwnAct offer)
            mailbox.post(gateway.bank(), offer.act().size(), () -> judge(gateway, offer));
    }

    private void judge(Peer.Gateway from, ClientMessage.OwnAct offer) {
        Membership.Current now = membership.current();
        if (now == null || !now.state().hasNewForms() || !now.roster().hasBank(from.bank())) return;
        TokenBucket allowance = allowances.computeIfAbsent(
                from.bank(), _ -> new TokenBucket(CHECKS_PER_SECOND, MAX_WAIT, loop.nanoTime()));
        if (!allowance.tryTake(1, loop.nanoTime())) return;
        Proposal proposal;
        try {
            proposal = offer.proposalOf(now.roster().bank(from.bank()).name());
        } catch (MalformedException _) {
            // An honest gateway has made the same check.
            return;
        }
        boolean isDone = now.state().hasExecuted(proposal);
        String refusal = isDone ? "" : membership.submit(offer.act()).orElse("");
        network.send(from, new ClientMessage.ActJudged(proposal.hash(), isDone, refusal));
    }
}
