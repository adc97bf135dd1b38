package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A gateway that leaves passes its bank on, and one that returns does not take it back. Times are simulated.
class ComingAndGoingTest {
    private static final Duration TIMEOUT = ofMillis(1500);

    private final Consortium consortium =
            Simulation.withSeed(106).sites(4).standbys(1).start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway first = bank.gateway();
    private final List<CompletableFuture<Answer>> calls = new ArrayList<>();

    @Test
    void anIdleWriterPassesItsBankToOneOfItsSpares() {
        List<SimGateway> spares = List.of(addSpare(), addSpare());

        assertEquals(GatewayState.SUPERSEDED, handOver(first).state());
        first.kill();
        consortium.runFor(ofSeconds(1));
        assertEquals(1, spares.stream().mapToInt(SimGateway::takeovers).sum());
    }

    @Test
    void noCallerAtEitherGatewayIsLeftOpenOrWaitsLong() {
        SimGateway second = addSpare();
        payFor(ofMillis(300), first, second);

        var leaving = first.core().handOver(TIMEOUT);
        for (int i = 0; i < 100 && !leaving.isDone(); i++) payFor(ofMillis(10), first, second);
        assertEquals(
                GatewayState.SUPERSEDED, leaving.getNow(first.core().status()).state());
        payFor(ofMillis(300), first, second);
        consortium.runFor(ofMillis(500));
        first.kill();
        payFor(ofMillis(300), second);
        consortium.runFor(ofMillis(500));

        assertTrue(calls.stream().allMatch(call -> call.isDone() && call.join().isApplied()));
        assertEquals(1, second.takeovers());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsAChainOfRequestsWhoseEarlierOnesTheOldWriterFinished(boolean atTheSpare) {
        SimGateway second = addSpare();
        for (int i = 1; i <= 100; i++) {
            if (i == 30) first.handOver();
            calls.add((atTheSpare ? second : first).submit(transfer(), turn(i), ofMillis(500)));
            consortium.runFor(ofMillis(10));
        }
        consortium.runFor(ofSeconds(1));

        assertEquals(1, second.takeovers());
        List<Answer> answers = calls.stream().map(CompletableFuture::join).toList();
        assertEquals(100, answers.stream().filter(Answer::isApplied).count());
        var inLedgerOrder = Comparator.comparingLong(Answer::height).thenComparingInt(Answer::index);
        assertEquals(answers.stream().sorted(inLedgerOrder).toList(), answers);
    }

    /// A gateway that is opening answers from its index, whether or not it is that request's turn.
    @Test
    void aRequestThatWasOnlyReplayedLetsNoneOvertakeAnEarlierOneThatWasLost() {
        Operation paid = transfer();
        consortium.awaitCertificate(bank.submit(paid));
        consortium.runFor(ofSeconds(1));
        var slow = consortium.network().hold(sent -> sent.carries(ClientMessage.Submit.class));
        var _ = first.core().takeOver(ofSeconds(5));
        consortium.runFor(ofMillis(100));
        var replay = first.submit(paid, turn(2), ofSeconds(1));
        consortium.await("the replay", replay::isDone);
        assertTrue(replay.join().isApplied());
        slow.end();

        var next = first.submit(transfer(), turn(3), ofSeconds(3));
        consortium.await("its timeout", next::isDone);
        assertEquals(Status.PENDING, next.join().status());
    }

    private static Turn turn(int number) {
        return new Turn(new UUID(0, number), number == 1 ? null : new UUID(0, number - 1));
    }

    @Test
    void aLoneWriterFinishesItsCallsAndWaitsForNothingElse() {
        var call = first.submit(transfer(), null, ofSeconds(5));

        assertEquals(GatewayState.WRITING, handOver(first).state());
        first.kill();
        consortium.runFor(ofMillis(50));
        assertTrue(call.join().isApplied());
    }

    @Test
    void aWriterDoesNotWaitForASpareThatHasLeft() {
        SimGateway second = addSpare();
        handOver(second);
        second.kill();
        consortium.runFor(ofMillis(100));

        var leaving = first.core().handOver(TIMEOUT);
        consortium.runFor(ofMillis(50));
        assertTrue(leaving.isDone());
    }

    @Test
    void twoThatLeaveTogetherPassNothingOn() {
        SimGateway second = addSpare();
        var leaving = second.core().handOver(TIMEOUT);

        assertEquals(GatewayState.WRITING, handOver(first).state());
        assertEquals(GatewayState.SPARE, leaving.join().state());
    }

    @Test
    void aFrozenSpareOrAnOutageDelaysAStopNoLongerThanItsTimeout() {
        addSpare().pause();
        consortium.voters().forEach(Host::pause);
        var _ = first.submit(transfer(), null, ofSeconds(9));

        var leaving = first.core().handOver(TIMEOUT);
        consortium.runFor(TIMEOUT.plusMillis(20));
        assertTrue(leaving.isDone());
    }

    @Test
    void aGatewayThatIsToldToTakeOverStaysAfterAll() {
        SimGateway second = addSpare();
        handOver(first);
        var _ = first.core().takeOver(ofSeconds(5));
        consortium.runFor(ofSeconds(3));
        assertEquals(GatewayState.WRITING, first.core().status().state());

        assertEquals(GatewayState.SUPERSEDED, handOver(first).state());
        consortium.runFor(ofSeconds(1));
        assertEquals(2, second.takeovers());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFormerWriterThatReturnsLeavesTheBankWithOneThatIsOnlyLate(boolean hasCaller) {
        SimGateway second = addSpare();
        handOver(first);
        first.kill();
        consortium.runFor(ofSeconds(1));

        second.pause();
        first.start();
        if (hasCaller) calls.add(first.submit(transfer(), null, ofSeconds(5)));
        consortium.runFor(ofMillis(hasCaller ? 550 : 1200));
        second.resume();
        consortium.runFor(ofSeconds(3));

        assertEquals(GatewayState.SPARE, first.core().status().state());
        assertEquals(GatewayState.WRITING, second.core().status().state());
        assertTrue(calls.stream().allMatch(call -> call.join().isApplied()));
    }

    /// The members still count the lost machine as the writer for two seconds.
    @Test
    void aLoneGatewayOpensAsSoonAsTheMembersKnowOfNoWriter() {
        first.cutPower();
        consortium.runFor(ofMillis(900));
        first.start();

        consortium.within(ofSeconds(2)).await("its opening", first::isServing);
    }

    private SimGateway addSpare() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        return spare;
    }

    private GatewayStatus handOver(SimGateway gateway) {
        consortium.runFor(ofMillis(1));
        var leaving = gateway.core().handOver(TIMEOUT);
        consortium.within(ofMillis(700)).await("the hand-over", leaving::isDone);
        return leaving.join();
    }

    /// A call that waits for more than half a second is answered `pending`.
    private void payFor(Duration time, SimGateway... gateways) {
        for (int i = 0; i < time.toMillis() / 10; i++) {
            for (SimGateway gateway : gateways) calls.add(gateway.submit(transfer(), null, ofMillis(500)));
            consortium.runFor(ofMillis(10));
        }
    }

    private Operation transfer() {
        return new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
    }
}
