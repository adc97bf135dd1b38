package meridian.client.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import meridian.client.core.read.Screen;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed.Push;
import meridian.protocol.message.Finding;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;

/// The door by which nodes' messages reach the loop. It runs on the network's threads. Whatever it drops is asked for
/// again.
final class Mail {
    /// For each node. A push is the result of at most a window, and a page or two may wait behind it.
    private static final long SHARE_BYTES = Limits.MESSAGE_BYTES;

    private static final long CONFIRMATION_SHARE_BYTES = 1 << 20;

    private static final Duration MAX_WAIT = Duration.ofSeconds(5);
    private static final int PROOF_BYTES = 1024;
    private static final int SECTION_BYTES = 64;
    private static final int STATEMENT_BYTES = 512;

    /// Calls and their timeouts wait behind no more than this many messages, however far a starved loop lags.
    private static final int MOST_IN_LINE = 64;

    private final Line urgent;
    private final Line confirmations;
    private final LongPredicate isAsked;
    private final BiConsumer<Peer.Node, ClientMessage> receiver;

    /// @param isAsked says on any thread whether the question with this id is open
    Mail(Loop loop, LongPredicate isAsked, BiConsumer<Peer.Node, ClientMessage> receiver) {
        this.urgent = new Line(loop, SHARE_BYTES, loop::post);
        this.confirmations = new Line(loop, CONFIRMATION_SHARE_BYTES, loop::postUnhurried);
        this.isAsked = isAsked;
        this.receiver = receiver;
    }

    void offer(Peer.Node from, ClientMessage message) {
        if (message instanceof ClientMessage.Reply reply && !isAsked.test(reply.id())) return;
        if (message instanceof ClientMessage.Executed executed) sort(from, executed);
        else urgent.add(from, Screen.pass(message));
    }

    /// Older blocks' COMMITs ride in the frame of the OUTCOME that callers are waiting for, and cost more than it does.
    private void sort(Peer.Node from, ClientMessage.Executed frame) {
        var now = new ArrayList<Push>();
        var later = new ArrayList<Push>();
        for (Push push : frame.pushes()) {
            boolean onlyConfirms = push.batches().isEmpty() && push.signed().statement() instanceof Commit;
            (onlyConfirms ? later : now).add(push);
        }
        if (!now.isEmpty()) urgent.add(from, new ClientMessage.Executed(now));
        if (!later.isEmpty()) confirmations.add(from, new ClientMessage.Executed(later));
    }

    private final class Line {
        private final AtomicInteger waiting = new AtomicInteger();
        private final Mailbox<Peer.Node> mailbox;
        private final Executor poster;

        Line(Loop loop, long shareBytes, Executor poster) {
            this.mailbox = new Mailbox<>(loop, shareBytes, MAX_WAIT);
            this.poster = poster;
        }

        void add(Peer.Node from, ClientMessage message) {
            boolean isTaken = mailbox.add(from, bytesOf(message), () -> receiver.accept(from, message));
            if (isTaken && waiting.incrementAndGet() <= MOST_IN_LINE) poster.execute(this::deliver);
        }

        private void deliver() {
            if (waiting.getAndDecrement() > MOST_IN_LINE) poster.execute(this::deliver);
            mailbox.runNext();
        }
    }

    /// About what it keeps alive. Those that a busy gateway gets all the time are not encoded to find out.
    private static long bytesOf(ClientMessage message) {
        return switch (message) {
            case ClientMessage.Executed executed -> {
                long bytes = (long) STATEMENT_BYTES * executed.pushes().size();
                for (var push : executed.pushes()) {
                    for (var proof : push.batches())
                        bytes += PROOF_BYTES + proof.outcomes().size();
                }
                yield bytes;
            }
            case ClientMessage.Polled _ -> 0;
            case ClientMessage.Reply(var _, var handovers, var _, Finding.Balance(var proofs))
            when handovers.isEmpty() -> (long) PROOF_BYTES * proofs.size();
            case ClientMessage.Reply(var _, var handovers, var anchor, Finding.Feed(var page))
            when handovers.isEmpty() -> {
                long bytes = (long) PROOF_BYTES + anchor.encoded().length;
                for (var section : page.sections())
                    bytes += SECTION_BYTES + section.packed().size();
                yield bytes;
            }
            case ClientMessage.Relay relay -> relay.letter().size();
            default -> message.encoded().length;
        };
    }
}
