package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.limit.Debit;
import meridian.gateway.limit.Spender;
import meridian.gateway.limit.Spenders;
import meridian.protocol.chain.Batch;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operation.Transfer;
import meridian.protocol.operation.Operations;
import meridian.protocol.port.Loop;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One token's sum for a day, at a bank's two gateways.
class DailySumTest {
    private static final long SUM = 10_000;
    private static final long DAY_MS = ofDays(1).toMillis();
    private static final String OVER = "refused (above_daily_sum)";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void streamsAtBothGatewaysWithResendsAndDeclinesSpendTheSumToTheLastUnit(long seed) {
        var run = new Run(seed);
        run.stream(4000, () -> {});
        run.consortium.runFor(ofSeconds(4));

        long paid = run.paid();
        assertTrue(paid <= SUM && paid > SUM * 9 / 10, paid + " are paid");
        for (SimGateway each : run.gateways) assertEquals(paid, run.used(each));
        if (paid < SUM) assertEquals("applied", run.pay(run.spare, run.transfer(SUM - paid)));
        assertEquals(OVER, run.pay(run.writer, run.transfer(1)));
        assertEquals(SUM, run.paid());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noCrashWipedDiskPauseOrStepOfAClockLetsMoreBePaid(long seed) {
        var run = new Run(seed);
        run.stream(5000, run::maybeStrike);
        run.consortium.runFor(ofSeconds(10));
        for (SimGateway each : run.gateways) {
            for (long amount = SUM / 2; amount > 0; amount /= 2) {
                var _ = run.pay(each, run.transfer(amount));
            }
        }

        long paid = run.paid();
        assertTrue(run.faults > 3, run.faults + " faults");
        assertTrue(paid <= SUM && paid > SUM / 2, paid + " are paid");
    }

    @Test
    void whatALostGatewayHadCountedIsNotCountedAgainAtTheOther() {
        var run = new Run(1);
        Transfer large = run.transfer(SUM - 1);
        assertEquals(Map.of(), run.await(run.spender(run.writer).admit(debitOf(large), true, ofSeconds(5))));
        run.consortium.runFor(ofMillis(500));
        run.writer.wipe();

        assertEquals(OVER, run.pay(run.spare, run.transfer(2)));
        assertEquals("applied", run.pay(run.spare, large));
        assertEquals("applied", run.pay(run.spare, run.transfer(1)));
        run.writer.start();
        run.consortium.runFor(ofSeconds(3));
        assertEquals("applied", run.pay(run.writer, large));
        assertEquals(OVER, run.pay(run.writer, run.transfer(1)));
    }

    @Test
    void anIdThatWasCountedWithOneAmountIsCountedAgainWithAnother() {
        var run = new Run(1);
        Transfer small = run.transfer(1);
        assertEquals(Map.of(), run.await(run.spender(run.writer).admit(debitOf(small), true, ofSeconds(5))));

        var large = new Transfer(small.id(), small.from(), small.to(), SUM);
        for (SimGateway each : run.gateways) assertEquals(OVER, run.pay(each, large));
    }

    @Test
    void aPlannedStopGivesBackWhatWasDrawnAhead() {
        var run = new Run(1);
        for (int i = 0; i < 20; i++) assertEquals("applied", run.pay(run.spare, run.transfer(1)));
        assertTrue(run.used(run.writer) > 20, "nothing was drawn ahead");

        var _ = run.await(run.spenders(run.spare).leave());
        run.spare.kill();
        assertEquals(20, run.used(run.writer));
    }

    @Test
    void theLedgersMidnightBeginsANewSumAndAGatewaysClockDoesNot() {
        var run = new Run(1);
        Transfer first = run.transfer(SUM);
        assertEquals("applied", run.pay(run.writer, first));
        run.gateways.forEach(each -> each.setClockStep(ofDays(2)));
        assertEquals(OVER, run.pay(run.writer, run.transfer(1)));

        long nowMs = run.await(run.writer.core().facts(0, ofSeconds(5))).timeMillis();
        run.consortium.nodes().forEach(node -> {
            node.setClockStep(ofMillis(DAY_MS - nowMs % DAY_MS));
            node.restart();
        });
        run.consortium.runFor(ofSeconds(10));
        assertEquals("applied", run.pay(run.spare, first));
        assertEquals("applied", run.pay(run.spare, run.transfer(SUM)));
        assertEquals(OVER, run.pay(run.writer, run.transfer(1)));
    }

    @Test
    void aCeremonyKeepsWhatWasCounted() {
        var run = new Run(1);
        assertEquals("applied", run.pay(run.writer, run.transfer(SUM - 1)));
        run.holdCeremony();

        assertEquals(OVER, run.pay(run.spare, run.transfer(2)));
        assertEquals("applied", run.pay(run.writer, run.transfer(1)));
    }

    /// The checker cannot take a block back, so the gateway of one run hears of the restart of another.
    @Test
    void aGatewaySpendsNothingThatItDrewOnAVoidedBranch() {
        var abandoned = new Run(1);
        var restarted = new Run(1);
        restarted.holdCeremony();
        var epochs = restarted.await(restarted.writer.core().epochs(ofSeconds(1)));
        abandoned.consortium.runFor(ofSeconds(30));
        for (int i = 0; i < 20; i++) assertEquals("applied", abandoned.pay(abandoned.writer, abandoned.transfer(1)));
        Spender spender = abandoned.spender(abandoned.writer);
        assertTrue(spender.admit(debitOf(abandoned.transfer(1)), false, ofSeconds(1))
                .isDone());
        abandoned.consortium.nodes().forEach(Host::kill);

        Gateway core = abandoned.writer.core();
        core.receive(
                new Peer.Node(abandoned.consortium.nodes().getFirst().name()),
                new ClientMessage.Epochs(epochs.handoversFrom(1)));
        abandoned.consortium.await("the restart", () -> core.lineage().restarts() > 0);
        assertFalse(abandoned
                .await(spender.admit(debitOf(abandoned.transfer(1)), false, ofSeconds(1)))
                .isEmpty());
    }

    private static List<Debit> debitOf(Transfer transfer) {
        return List.of(new Debit(transfer.id(), transfer.from(), transfer.amount()));
    }

    private static final class Run {
        private static final TokenLimits LIMITS = new TokenLimits(Set.of(), TokenLimits.NO_MOST, SUM);
        private static final Duration PATIENCE = ofSeconds(10);

        final Consortium consortium;
        final SimGateway writer;
        final SimGateway spare;
        final List<SimGateway> gateways;
        int faults;

        private final SimAccount payer;
        private final SimAccount poor;
        private final SimAccount payee;
        private final Dice dice;
        private final Map<Gateway, Spenders> lives = new HashMap<>();
        private final List<Transfer> sent = new ArrayList<>();
        private boolean isStruck;

        Run(long seed) {
            consortium = Simulation.withSeed(seed).standbys(1).start();
            payer = consortium.accountHolding(10 * SUM);
            payee = consortium.accountHolding(0);
            poor = payer.bank().account(1_000_000);
            writer = payer.bank().gateway();
            spare = payer.bank().addSpare();
            gateways = List.of(writer, spare);
            dice = consortium.newDice();
            var announced = new HashSet<Hash>();
            consortium.network().tap((machine, message) -> {
                if (message instanceof ClientMessage.Submit(Batch batch) && announced.add(batch.hash()))
                    announce(machine, batch);
            });
            consortium.runFor(ofSeconds(1));
        }

        /// The gateways make claims and marks by themselves, so the checker is told of all as they are signed.
        private void announce(String machine, Batch batch) {
            int bank = batch.header().bank();
            for (Operation operation : Operations.unpack(bank, batch.operations())) {
                var _ = consortium.checker().banks().submitted(bank, machine, operation, Await.DEFAULT);
            }
        }

        Spenders spenders(SimGateway gateway) {
            return lives.computeIfAbsent(gateway.core(), core -> {
                Loop loop = gateway.loop("limits");
                return new Spenders(core, new SaltKeys(List.of(Hash.ZERO)), () -> loop, dice.fork());
            });
        }

        Spender spender(SimGateway gateway) {
            return spenders(gateway).of("payments", LIMITS);
        }

        Transfer transfer(long amount) {
            return new Transfer(payer.bank().newId(), payer.id(), payee.id(), amount);
        }

        String pay(SimGateway gateway, Transfer transfer) {
            return await(send(gateway, transfer)).describe();
        }

        /// As a gateway's routes do.
        private CompletableFuture<Answer> send(SimGateway gateway, Transfer transfer) {
            Gateway view = gateway.core().untilRestart();
            Spender spender = spender(gateway);
            return spender.admit(debitOf(transfer), true, PATIENCE).thenCompose(refusals -> {
                if (!refusals.isEmpty())
                    return completedFuture(Answer.uncertified(
                            Status.REFUSED, requireNonNull(refusals.get(0)).label()));
                return view.submit(transfer, PATIENCE).thenApply(answer -> {
                    if (answer.status() == Status.DECLINED)
                        spender.giveBack(debitOf(transfer).getFirst(), view.lineage());
                    return answer;
                });
            });
        }

        /// A quarter are resends of the last few, and a tenth are declined.
        void stream(int calls, Runnable between) {
            for (int call = 0; call < calls; call++) {
                between.run();
                if (sent.isEmpty() || dice.chance(0.75)) {
                    SimAccount from = dice.chance(0.1) ? poor : payer;
                    sent.add(new Transfer(payer.bank().newId(), from.id(), payee.id(), dice.nextLong(1, 9)));
                }
                SimGateway gateway = dice.pick(gateways);
                if (gateway.isUp() && !gateway.isPaused()) {
                    var _ = send(gateway, sent.getLast());
                }
                consortium.runFor(ofMillis(3));
            }
        }

        void maybeStrike() {
            if (isStruck || !dice.chance(0.004)) return;
            isStruck = true;
            faults++;
            SimGateway struck = dice.pick(gateways);
            struck.setClockStep(ofDays(dice.nextLong(-1, 2)));
            dice.pick(List.<Runnable>of(struck::kill, struck::wipe, struck::cutPower, struck::pause))
                    .run();
            consortium.after(dice.millis(100, 1500), () -> {
                if (struck.isPaused()) struck.resume();
                else struck.start();
                isStruck = false;
            });
        }

        void holdCeremony() {
            consortium.runFor(ofSeconds(1));
            consortium.hosts().forEach(Host::kill);
            assertTrue(new Ceremony(consortium, consortium.newDice()).hold());
            consortium.awaitService();
            if (!spare.isUp()) spare.start();
            consortium.runFor(ofSeconds(2));
        }

        long paid() {
            return 10 * SUM
                    - await(writer.balance(payer.id(), 0)).state().orElseThrow().balance();
        }

        long used(SimGateway gateway) {
            return await(spenders(gateway).useOf("payments", LIMITS, PATIENCE)).amount();
        }

        <T> T await(CompletableFuture<T> call) {
            consortium.await("an answer", call::isDone);
            return call.join();
        }
    }
}
