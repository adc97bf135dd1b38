package meridian.testkit.evidence;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Records;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Receiver;
import meridian.protocol.proof.Anchor;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.witness.CaseFile;
import meridian.protocol.witness.Host;
import meridian.protocol.witness.Witness;
import meridian.protocol.witness.WitnessPool;
import meridian.protocol.witness.WitnessSettings;
import meridian.testkit.simulation.SimMinutes;
import meridian.testkit.simulation.machine.Scheduler;
import org.jspecify.annotations.Nullable;

/// Witnesses alone, with no ledger under them, on a network that takes 10 ms. A test hands them statements and results.
final class Witnesses {
    static final Duration READ_TIME = Duration.ofMillis(20);

    private static final Peer SOURCE = new Peer.Node("source");

    private final Scheduler scheduler = new Scheduler();
    private final Map<Peer, Party> parties = new LinkedHashMap<>();
    private final WitnessPool pool =
            new WitnessPool(new OnScheduler(scheduler), Members.GENESIS.domain().scheme());
    private long lives;

    final class Party implements Host, Records {
        final List<Charge> charges = new ArrayList<>();
        final List<Long> recalls = new ArrayList<>();
        final Map<Long, Certificate<Commit>> stored = new HashMap<>();
        final List<BlockHeader> log = new ArrayList<>();
        final List<BlockHeader> unlogged = new ArrayList<>();
        final Map<Page, List<Signed<Vote>>> pages = new HashMap<>();
        final List<byte[]> minutes = new ArrayList<>();
        final List<byte[]> earlierMinutes = new ArrayList<>();
        final List<Peer.Node> audience;
        final Peer peer;
        final Witness witness;
        private Receiver door;

        @Nullable
        String halt;

        @Nullable
        Certificate<Commit> contradiction;

        @Nullable
        LedgerFork fork;

        @Nullable
        Certificate<?> decision;

        boolean cutOff;
        long sentBytes;

        private Party(Peer peer, List<Charge> held, List<Peer.Node> audience) {
            this.peer = peer;
            this.audience = audience;
            charges.addAll(held);
            var settings = peer instanceof Peer.Node ? WitnessSettings.node() : WitnessSettings.gateway();
            witness = new Witness(
                    new OnScheduler(scheduler),
                    this::send,
                    settings,
                    ++lives,
                    Members.GENESIS,
                    new CaseFile(held, List.of()),
                    this);
            witness.follow(Members.GENESIS, audience);
            witness.start();
            door = witness;
        }

        void sees(Signed<?>... statements) {
            witness.receive(SOURCE, new EvidenceMessage.Dispute(List.of(statements)));
        }

        void accepts(Certificate<Commit> certificate) {
            sees(certificate.signed().toArray(Signed<?>[]::new));
            witness.settled(certificate.statement());
        }

        /// Such as `core-3 two_blocks`, in order.
        List<String> findings() {
            return charges.stream()
                    .map(charge -> charge.culprit().name() + " "
                            + charge.proof().offence().code())
                    .sorted()
                    .toList();
        }

        private void send(Peer to, Message message) {
            byte[] bytes = Messages.encode(message);
            sentBytes += bytes.length;
            Party receiver = parties.get(to);
            if (receiver == null || cutOff || receiver.cutOff) return;
            scheduler.after(
                    Duration.ofMillis(10), () -> receiver.door.receive(peer, Messages.decode(ByteBuffer.wrap(bytes))));
        }

        @Override
        public void proved(Charge charge) {
            charges.add(charge);
        }

        @Override
        public boolean keepsMinutes() {
            return peer instanceof Peer.Node;
        }

        @Override
        public void keepMinutes(byte[] page) {
            minutes.add(page);
        }

        @Override
        public void withEarlierMinutes(Consumer<List<byte[]>> reader) {
            reader.accept(earlierMinutes);
        }

        @Override
        public void keepVotes(Page page, List<Signed<Vote>> votes) {
            pages.put(page, votes);
        }

        @Override
        public List<Signed<Vote>> votesOn(Page page) {
            return pages.getOrDefault(page, List.of());
        }

        @Override
        public void forked(LedgerFork found) {
            fork = found;
        }

        @Override
        public void recall(long height, Runnable done) {
            recalls.add(height);
            Certificate<Commit> certificate = stored.get(height);
            scheduler.after(READ_TIME, () -> {
                if (certificate != null) witness.recalled(certificate.statement(), certificate);
                done.run();
            });
        }

        @Override
        public void withRecords(long lowest, BiConsumer<Records, LongFunction<@Nullable BlockHeader>> reader) {
            reader.accept(this, height -> height >= lowest && height <= log.size() ? log.get((int) height - 1) : null);
        }

        @Override
        public @Nullable Certificate<?> decision(long epoch) {
            return decision;
        }

        @Override
        public @Nullable BlockHeader header(Hash block) {
            return unlogged.stream()
                    .filter(header -> header.hash().equals(block))
                    .findFirst()
                    .orElse(null);
        }

        @Override
        public @Nullable Opening opening(Hash lineage) {
            return null;
        }

        @Override
        public void halted(@Nullable String reason) {
            halt = reason;
        }

        @Override
        public void contradicted(Certificate<Commit> certificate, Commit own) {
            contradiction = certificate;
        }

        @Override
        public void trace(long height, long laterHeight, Consumer<Anchor.@Nullable Earlier> answer) {
            answer.accept(peer instanceof Peer.Node ? Members.recorded(height, laterHeight) : null);
        }
    }

    /// A gateway's way into the pool of a process. What nodes send it then goes there.
    WitnessPool.Share host(Party gateway) {
        WitnessPool.Share share = pool.join(gateway.witness, gateway::send, new SimMinutes(), ++lives, Members.GENESIS);
        gateway.door = (from, message) -> {
            var _ = share.admit(from, message);
        };
        return share;
    }

    Party node(String name, List<Charge> stored, String... audience) {
        return add(new Peer.Node(name), stored, audience);
    }

    Party gateway(int bank, String... audience) {
        return add(new Peer.Gateway(bank, 0), List.of(), audience);
    }

    void pass(Duration time) {
        long deadlineNanos = scheduler.nowNanos() + time.toNanos();
        boolean busy = true;
        while (busy) busy = scheduler.step(deadlineNanos);
    }

    private Party add(Peer peer, List<Charge> stored, String... audience) {
        var party =
                new Party(peer, stored, Stream.of(audience).map(Peer.Node::new).toList());
        parties.put(peer, party);
        parties.values().forEach(other -> other.witness.connected(peer));
        return party;
    }

    private record OnScheduler(Scheduler scheduler) implements Loop {
        @Override
        public void post(Runnable task) {
            after(0, task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            scheduler.at(nanoTime() + delayNanos, task);
        }

        @Override
        public long nanoTime() {
            return scheduler.nowNanos();
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }
}
