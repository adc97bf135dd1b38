package meridian.client.core;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import meridian.client.core.read.Balances;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.port.Loop;

/// The door by which nodes' messages reach the loop. It runs on the network's threads. Whatever it drops is asked for
/// again.
final class Mail {
    /// For each node. A push is the result of at most a window, and a page or two may wait behind it.
    private static final long SHARE_BYTES = Limits.MESSAGE_BYTES;

    private static final Duration MAX_WAIT = Duration.ofSeconds(5);
    private static final int PROOF_BYTES = 1024;

    /// Calls and their timeouts wait behind no more than this many messages, however far a starved loop lags.
    private static final int MOST_IN_LINE = 64;

    private final Loop loop;
    private final AtomicInteger waiting = new AtomicInteger();
    private final Mailbox<Peer.Node> mailbox;
    private final LongPredicate isAsked;
    private final BiConsumer<Peer.Node, ClientMessage> receiver;

    /// @param isAsked says on any thread whether the question with this id is open
    Mail(Loop loop, LongPredicate isAsked, BiConsumer<Peer.Node, ClientMessage> receiver) {
        this.loop = loop;
        this.mailbox = new Mailbox<>(loop, SHARE_BYTES, MAX_WAIT);
        this.isAsked = isAsked;
        this.receiver = receiver;
    }

    void offer(Peer.Node from, ClientMessage message) {
        if (message instanceof ClientMessage.Reply reply && !isAsked.test(reply.id())) return;
        ClientMessage screened = Balances.screen(message);
        boolean isTaken = mailbox.add(from, bytesOf(screened), () -> receiver.accept(from, screened));
        if (isTaken && waiting.incrementAndGet() <= MOST_IN_LINE) loop.post(this::deliver);
    }

    private void deliver() {
        if (waiting.getAndDecrement() > MOST_IN_LINE) loop.post(this::deliver);
        mailbox.runNext();
    }

    /// About what it keeps alive. Those that a busy gateway gets all the time are not encoded to find out.
    private static long bytesOf(ClientMessage message) {
        return switch (message) {
            case ClientMessage.Executed executed -> {
                long bytes = 0;
                for (var push : executed.pushes()) {
                    for (var proof : push.batches())
                        bytes += PROOF_BYTES + proof.outcomes().size();
                }
                yield bytes;
            }
            case ClientMessage.Polled _ -> 0;
            case ClientMessage.Reply(var _, var handovers, var _, Finding.Balance(var proofs))
            when handovers.isEmpty() -> (long) PROOF_BYTES * proofs.size();
            case ClientMessage.Relay relay -> relay.letter().size();
            default -> message.encoded().length;
        };
    }
}
