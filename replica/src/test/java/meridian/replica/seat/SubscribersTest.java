package meridian.replica.seat;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ClientMessage.Subscribe;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.junit.jupiter.api.Test;

class SubscribersTest {
    /// Its clock stands still, so no timer fires.
    private record Backlog(Queue<Runnable> tasks) implements Loop {
        @Override
        public void post(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {}

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }

    @Test
    void aMemberThatIsBehindWritesOneFrameForAllThatWaitedWhateverTheGatewayWishes() {
        var loop = new Backlog(new ArrayDeque<>());
        var sent = new ArrayList<Message>();
        var subscribers = new Subscribers(loop, (_, message) -> sent.add(message));
        subscribers.renew(new Peer.Gateway(0, 1), new Subscribe(1, true, true));
        Subscriber to = subscribers.of(0).iterator().next();
        List<Executed.Push> pushes = List.of(commitAt(1), commitAt(2), commitAt(3));
        pushes.forEach(push -> loop.post(() -> subscribers.push(to, push, false)));
        while (!loop.tasks.isEmpty()) loop.tasks.remove().run();
        assertEquals(List.of(new Executed(pushes)), sent);
    }

    private static Executed.Push commitAt(long height) {
        var commit = new Commit(1, height, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
        return Executed.Push.of(new Signed<>(commit, 0, Signature.of(new byte[Signature.BYTES])), List.of());
    }
}
