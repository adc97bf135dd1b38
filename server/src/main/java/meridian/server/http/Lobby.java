package meridian.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.transport.io.IoThreads;

/// The connections that have not shown a token. Half of the seats are kept by whoever came first, so a flood cannot
/// drive out a connection that was opened before it. In the other half the address with the most seats makes room,
/// its oldest first. So idle sockets cannot keep a newcomer out, and a flood drives out only its own. One is closed
/// only a moment later, or longer in an overload, in case its request has come and is not yet read.
///
/// It stands on the listening channel, where it also counts every open socket. Any thread may call it.
final class Lobby extends ChannelInboundHandlerAdapter {
    private static final int LAST_CHANCE_MILLIS = 50;
    /// Netty asks Linux for this many ready sockets at a time.
    private static final int READ_IN_A_ROUND = 4096;

    /// A caller's token comes with its third message, after a handshake, and each waits for the sockets' lag.
    private static final int MESSAGES_TO_A_TOKEN = 3;

    static final long LONGEST_CHANCE_NANOS = 5_000_000_000L;

    private final SocketLag lag;
    private final int seatsOfAKind;
    private final int maxOpen;
    private final Set<Channel> kept = new HashSet<>();
    private final BySource<Channel> passing = new BySource<>();
    private final Set<Channel> leaving = new HashSet<>();
    private final AtomicLong callers = new AtomicLong();
    private int open;
    private Runnable ifNoneIsOpen = () -> {};

    Lobby(Shares shares) {
        seatsOfAKind = Math.max(1, shares.lobbySeats() / 2);
        lag = shares.lag();
        maxOpen = shares.allConnections();
    }

    /// Sockets are closed on other threads, which may lag. Accepting waits for them, or the files would run out.
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        callers.incrementAndGet();
        count(context.channel(), 1);
        var _ = ((Channel) accepted).closeFuture().addListener(_ -> count(context.channel(), -1));
        context.fireChannelRead(accepted);
    }

    private synchronized void count(Channel listener, int change) {
        open += change;
        if (listener.isOpen()) listener.config().setAutoRead(open <= maxOpen);
        if (open == 0) ifNoneIsOpen.run();
    }

    long accepted() {
        return callers.get();
    }

    /// Of all the server's connections. For after the listener has closed.
    synchronized void whenNoneIsOpen(Runnable action) {
        ifNoneIsOpen = action;
        if (open == 0) action.run();
    }

    synchronized void enter(Channel channel) {
        if (kept.size() < seatsOfAKind) kept.add(channel);
        else passing.add(channel, channel.remoteAddress());
        if (passing.size() <= seatsOfAKind) return;
        Channel oldest = passing.removeOldestOfLargestSource();
        leaving.add(oldest);
        long sinceNanos = System.nanoTime();
        var _ = oldest.eventLoop()
                .schedule(() -> outwaitTheLag(oldest, sinceNanos), LAST_CHANCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    /// A thread that is behind, and reads only a few sockets in a round, has not come to it yet. If it were closed, its
    /// caller would dial again, and drive out the next.
    private void outwaitTheLag(Channel channel, long sinceNanos) {
        long chanceNanos = Math.min(MESSAGES_TO_A_TOKEN * lag.nanos(), LONGEST_CHANCE_NANOS);
        long leftNanos = chanceNanos - (System.nanoTime() - sinceNanos);
        if (leftNanos <= 0) {
            turnOut(channel, 1);
        } else {
            var _ = channel.eventLoop()
                    .schedule(() -> outwaitTheLag(channel, sinceNanos), leftNanos, TimeUnit.NANOSECONDS);
        }
    }

    /// A timer runs only after another round of reading.
    private void turnOut(Channel channel, int rounds) {
        synchronized (this) {
            if (rounds * READ_IN_A_ROUND < open && leaving.contains(channel)) {
                var _ = channel.eventLoop().schedule(() -> turnOut(channel, rounds + 1), 0, TimeUnit.MILLISECONDS);
                return;
            }
            if (!leaving.remove(channel)) return;
        }
        IoThreads.hangUp(channel);
    }

    synchronized void leave(Channel channel) {
        if (!kept.remove(channel) && !passing.remove(channel)) leaving.remove(channel);
    }
}
