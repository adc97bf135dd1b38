package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ClientMessage.Reply;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.FollowMessage.Chunk;
import meridian.protocol.message.Message;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.FakeSignatures;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Weather;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Faults with certificates and hostile input that other ledgers have shipped. Tests run with assertions off.
class HostileInputTest {
    /// What is wrong with the last signature of a certificate.
    enum Flaw {
        MISSING,
        REPEATED,
        OUTSIDER,
        NO_SUCH_SEAT,
        WRONG_EPOCH,
        WRONG_TYPE,
        WRONG_LEDGER
    }

    @ParameterizedTest
    @EnumSource
    void aFlawedCertificateMovesNoMemberFollowerOrGateway(Flaw flaw) {
        var consortium = Simulation.withSeed(1).cores(7).standbys(1).start();
        SimNode member = consortium.node("core-7");
        SimNode standby = consortium.node("standby-1");
        var bank = consortium.bank(0);
        var victims = Set.of(member.name(), standby.name(), bank.gateway().name());
        var spoiler = new Spoiler(signatures -> withFlaw(flaw, signatures, consortium));
        var carriers = new TreeSet<String>();
        consortium.network().alter(sent -> {
            if (!victims.contains(sent.to())) return List.of(sent.message());
            if (carriesLooseVotes(sent)) return List.of();
            Message spoiled = spoiler.spoil(sent.message());
            if (!Arrays.equals(spoiled.encoded(), sent.message().encoded()))
                carriers.add(spoiled.getClass().getSimpleName());
            return List.of(spoiled);
        });
        consortium.runFor(ofMillis(50));
        long height = consortium.height();
        standby.wipe();
        standby.start();

        Payment payment = bank.account(0).pay(bank.account(1), 1);
        var read = bank.gateway().balance(bank.account(1).id(), height + 1);
        consortium.leader().kill();
        consortium.runFor(ofMillis(2500));

        assertTrue(consortium.view() > 1 && consortium.height() > height + 5, consortium::describe);
        assertEquals(1, requireNonNull(member.replica().orderingReport().term()).view());
        assertTrue(
                member.height() <= height && bank.gateway().core().status().height() <= height, consortium::describe);
        assertEquals(0, standby.height());
        assertFalse(payment.isCertified() || (read.isDone() && !read.isCompletedExceptionally()));
        assertTrue(
                carriers.containsAll(
                        List.of("Certified", "CommitCertified", "Offer", "Proposal", "Reply", "ViewEnded")),
                carriers::toString);
        consortium.network().heal();
        consortium.awaitCertificate(payment);
        consortium.awaitCaughtUp(member);
    }

    @Test
    void everyMessageMayArriveTwice() {
        var consortium = Simulation.withSeed(2).standbys(1).watchers(1).found();
        consortium.network().setWeather(Weather.CALM.withDuplication(1).withReordering(0.02));
        consortium.startAll();
        var traffic = consortium.startTraffic(30);
        consortium.runFor(ofSeconds(1));
        SimNode leader = consortium.leader();

        leader.wipe();
        leader.start();
        consortium.awaitNextCommittee();

        traffic.stop();
        consortium.within(Plots.PROMISED).awaitAnswers(traffic.pending());
        assertServes(consortium);
        consortium.nodes().forEach(consortium::awaitCaughtUp);
    }

    @Test
    void aForgeryThatArrivesFirstAndLastDoesNotDisplaceTheRealThing() {
        var consortium = Simulation.withSeed(3).start();
        SimNode liar = consortium.voters().getLast();
        consortium.network().delay(sent -> !sent.isTo(liar) && !sent.isFrom(liar), ofMillis(10));
        consortium.runFor(ofSeconds(1));
        long view = consortium.view();

        liar.corrupt(new Forger());
        for (int i = 0; i < 20; i++) assertServes(consortium);

        assertEquals(view, consortium.view());
    }

    @Test
    void aValidReplyOrChunkUnderAnotherPositionIsNotBelieved() {
        var consortium = Simulation.withSeed(4).standbys(2).start();
        var bank = consortium.bank(0);
        var traffic = consortium.startTraffic(100);
        consortium.runFor(ofSeconds(3));
        traffic.stop();
        var earlier = new HashMap<Class<?>, Message>();
        var moved = new TreeSet<String>();
        var dice = consortium.newDice();
        consortium.network().alter(sent -> {
            Message real = sent.message();
            Class<?> kind = real instanceof Reply reply ? reply.finding().getClass() : real.getClass();
            Message misplaced = misplace(real, earlier.get(kind));
            // Most statements come without results, and would leave nothing to misplace.
            if (!(real instanceof Executed executed && resultsIn(executed).isEmpty())) earlier.put(kind, real);
            if (misplaced.equals(real) || dice.chance(0.5)) return List.of(real);
            moved.add(real.getClass().getSimpleName());
            return List.of(misplaced, real);
        });

        SimNode standby = consortium.node("standby-1");
        standby.wipe();
        standby.start();
        bank.gateway().wipe();
        bank.gateway().start();
        for (Payment payment : traffic.paymentsOf(bank).subList(0, 10)) {
            var found = bank.awaitRead(
                    gateway -> gateway.receipt(payment.operation().id()));
            assertEquals(payment.operation(), requireNonNull(found.receipt()).operation());
        }
        for (int number = 0; number < 10; number++) {
            var account = bank.account(number).id();
            assertEquals(
                    account,
                    bank.awaitRead(gateway -> gateway.balance(account, 0)).account());
        }
        consortium.awaitCaughtUp(standby);
        for (int i = 0; i < 5; i++) assertServes(consortium);

        assertTrue(moved.containsAll(List.of("Reply", "Executed")), moved::toString);
    }

    @Test
    void aForgedReplayedOrForeignBatchMovesNoMoney() {
        var consortium = Simulation.withSeed(5).banks(3).start();
        var victim = consortium.bank(0);
        var thief = consortium.bank(2);
        var rogue = consortium.turnRogue(thief);
        consortium.runFor(ofMillis(200));
        var own = new Operation.Transfer(
                new UUID(1, 1), thief.account(1).id(), victim.account(7).id(), 10);
        var theft = new Operation.Transfer(
                new UUID(1, 2), victim.account(0).id(), victim.account(8).id(), 10);
        Batch genuine = rogue.sign(consortium.chain().headOf(2), List.of(own));
        ChainHead next = requireNonNull(consortium.chain().headOf(2).after(genuine));
        var otherLedger = new SigningDomain(Hash.ZERO, consortium.domain().scheme());
        var batches = List.of(
                genuine,
                Batch.after(next, otherLedger, rogue.key(), 2, Operations.pack(2, List.of(own)), 1),
                Batch.after(
                        consortium.chain().headOf(0),
                        consortium.domain(),
                        rogue.key(),
                        0,
                        Operations.pack(0, List.of(theft)),
                        1));

        for (int round = 0; round < 3; round++) {
            batches.forEach(batch -> rogue.submit(batch, consortium.nodes()));
            consortium.runFor(ofMillis(300));
        }

        assertEquals(10, victim.account(7).certifiedBalance());
        assertEquals(0, victim.account(8).certifiedBalance());
    }

    private static Message misplace(Message real, @Nullable Message earlier) {
        return switch (real) {
            case Reply now
            when earlier instanceof Reply then -> new Reply(now.id(), then.handovers(), then.anchor(), then.finding());
            case Executed(var pushes)
            when earlier instanceof Executed then ->
                new Executed(pushes.stream()
                        .map(push -> new Executed.Push(push.signed(), resultsIn(then)))
                        .toList());
            case Chunk now when earlier instanceof Chunk then -> new Chunk(now.height(), now.index(), then.content());
            default -> real;
        };
    }

    private static List<BatchProof> resultsIn(Executed executed) {
        return executed.pushes().stream()
                .flatMap(push -> push.batches().stream())
                .toList();
    }

    private static boolean carriesLooseVotes(Envelope sent) {
        return List.of(Voted.class, Nullified.class, Committed.class, Executed.class, EvidenceMessage.class).stream()
                .anyMatch(sent::carries);
    }

    private static List<Signed<?>> withFlaw(Flaw flaw, List<Signed<?>> signatures, Consortium consortium) {
        var flawed =
                new ArrayList<>(signatures.subList(0, consortium.committee().quorum()));
        Signed<?> last = flawed.removeLast();
        var key = FakeSignatures.signerOf(
                consortium.committee().member(last.seat()).votingKey());
        var outsider = FakeSignatures.signerOf(
                requireNonNull(consortium.roster().requireNode("standby-1").votingKey()));
        SigningDomain domain = consortium.domain();
        byte[] fields = last.statement().encoded();
        String purpose = last.statement().purpose();
        switch (flaw) {
            case MISSING -> {}
            case REPEATED -> flawed.add(flawed.getFirst());
            case OUTSIDER -> flawed.add(with(last, domain.sign(outsider, last.statement())));
            case NO_SUCH_SEAT ->
                flawed.add(new Signed<>(last.statement(), consortium.committee().size(), last.signature()));
            case WRONG_TYPE -> flawed.add(with(last, domain.sign(key, new Raw("batch/1", fields))));
            case WRONG_LEDGER ->
                flawed.add(with(last, new SigningDomain(Hash.ZERO, domain.scheme()).sign(key, last.statement())));
            case WRONG_EPOCH -> {
                // The epoch is the first number of a statement, after a vote's kind.
                fields[purpose.startsWith("vote") ? Long.BYTES : Long.BYTES - 1]++;
                flawed.add(with(last, domain.sign(key, new Raw(purpose, fields))));
            }
        }
        return flawed;
    }

    private static Signed<?> with(Signed<?> signed, Signature signature) {
        return new Signed<>(signed.statement(), signed.seat(), signature);
    }

    private record Raw(String purpose, byte[] fields) implements Signable {
        @Override
        public void write(Writer out) {
            out.raw(fields);
        }
    }

    /// Casts no vote of its own, so that every honest one is needed, and sends a forged copy of each vote and batch
    /// that it hears, before the real one arrives and again after it.
    private static final class Forger implements Adversary {
        private static final Signature FORGED = Signature.of(new byte[Signature.BYTES]);

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof ConsensusMessage.Heartbeat) hands.send(to, message);
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            Message forgery = switch (message) {
                case Voted(var vote) -> new Voted(new Signed<>(vote.statement(), vote.seat(), FORGED));
                case Committed(var vote) -> new Committed(new Signed<>(vote.statement(), vote.seat(), FORGED));
                case ClientMessage.Submit(var batch) -> new ConsensusMessage.RelayedBatch(withForgedSignature(batch));
                default -> null;
            };
            if (forgery == null) return true;
            Runnable spread = () -> hands.roster().committee().members().stream()
                    .filter(member -> !member.name().equals(hands.name()))
                    .forEach(member -> hands.send(new Peer.Node(member.name()), forgery));
            spread.run();
            hands.after(ofMillis(20), spread);
            return true;
        }

        private static Batch withForgedSignature(Batch batch) {
            byte[] bytes = batch.encoded();
            bytes[bytes.length - 1]++;
            return Reader.decode(bytes, Batch::read);
        }
    }
}
