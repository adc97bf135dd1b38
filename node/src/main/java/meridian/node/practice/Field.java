package meridian.node.practice;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import meridian.node.platform.SharedWork;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.Receiver;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;

/// Where the practice is held. Every player runs on the caller's thread, by a clock that skips all waiting.
final class Field {
    private record Event(long nanos, long number, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::number));
    private final Map<Peer, Receiver> present = new LinkedHashMap<>();
    private final RandomGenerator random;
    private long nowNanos;
    private long planned;

    Field(RandomGenerator random) {
        this.random = random;
    }

    void enter(Peer peer, Receiver receiver) {
        present.forEach((other, its) -> {
            its.connected(peer);
            receiver.connected(other);
        });
        present.put(peer, receiver);
    }

    /// It runs and hears nothing more, and nobody is told.
    void freeze(Peer peer) {
        present.remove(peer);
    }

    void reportGone(Peer peer) {
        present.values().forEach(other -> other.disconnected(peer));
    }

    void runUntil(String what, Duration limit, BooleanSupplier condition) {
        long endNanos = nowNanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            Event next = events.remove();
            if (next.nanos > endNanos) throw new IllegalStateException("it waited in vain for " + what);
            nowNanos = next.nanos;
            next.task.run();
        }
    }

    /// One process, whose loops are all the same.
    final class Player implements Platform, Loop, Network {
        private final Peer self;
        private final Duration trip;
        private final Disk disk = new MemoryDisk();

        /// @param trip how long its messages take
        Player(Peer self, Duration trip) {
            this.self = self;
            this.trip = trip;
        }

        Peer self() {
            return self;
        }

        @Override
        public void post(Runnable task) {
            after(0, task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            events.add(new Event(nowNanos + Math.max(0, delayNanos), planned++, () -> {
                if (present.containsKey(self)) task.run();
            }));
        }

        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long wallMillis() {
            return (1L << 40) + nowNanos / 1_000_000;
        }

        @Override
        public void send(Peer to, Message message) {
            byte[] sent = Messages.encode(message);
            after(trip, () -> {
                Receiver receiver = present.get(to);
                if (receiver != null) receiver.receive(self, Messages.decode(ByteBuffer.wrap(sent)));
            });
        }

        @Override
        public Loop loop(String name) {
            return this;
        }

        @Override
        public Network network() {
            return this;
        }

        @Override
        public Disk disk() {
            return disk;
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public void parallel(int parts, IntConsumer part) {
            SharedWork.run(parts, part);
        }

        @Override
        public void stop(String cause) {
            throw new IllegalStateException(self + " stopped: " + cause);
        }
    }
}
