package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.vote.Commit;
import meridian.testkit.invariant.Placement;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.ImpatientCallers;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// `replayed` is false only for the call whose own attempt was certified.
class ReplaysTest {
    private final Consortium consortium = Simulation.withSeed(104).standbys(1).start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway writer = bank.gateway();

    @Test
    void theCallThatPaysIsNewAtEitherGatewayAndEveryResendIsAReplay() {
        List<SimGateway> both = List.of(writer, bank.addSpare());
        consortium.runFor(ofSeconds(2));

        for (SimGateway first : both) {
            Operation paid = transfer();
            assertFalse(send(first, paid).replayed());
            for (SimGateway again : both) {
                assertTrue(send(again, paid).replayed());
                assertTrue(send(again, paidAfterItsTimeout()).replayed(), "though nobody has had the outcome");
            }
        }
    }

    @Test
    void aResendThatJoinsAnOpenAttemptIsAReplayWhetherOrNotThatStillWaits() {
        var slow = consortium.network().hold(sent -> sent.carries(ClientMessage.Submit.class));
        Operation patient = transfer();
        Operation hasty = transfer();
        var original = writer.submit(patient, null, ofSeconds(5));
        var _ = writer.submit(hasty, null, ofMillis(1));
        var resends = List.of(writer.submit(patient, null, ofSeconds(5)), writer.submit(hasty, null, ofSeconds(5)));
        consortium.runFor(ofMillis(50));
        slow.end();

        assertFalse(await(original).replayed());
        resends.forEach(resend -> assertTrue(await(resend).replayed()));
    }

    @Test
    void anIdThatRepeatsInOneCallIsNewOnlyAtFirst() {
        Operation twice = transfer();
        var payments = bank.submit(List.of(twice, twice));
        consortium.runFor(ofSeconds(1));

        assertEquals(
                List.of(false, true),
                payments.stream().map(payment -> payment.answer().replayed()).toList());
    }

    @Test
    void aResendThatTakesAnEarlyCertificateLeavesTheCallThatPaidNew() {
        var commits = consortium
                .network()
                .hold(sent ->
                        sent.message().statements().stream().anyMatch(signed -> signed.statement() instanceof Commit));
        Operation paid = transfer();
        var original = writer.submit(paid, null, Await.COMMIT, ofSeconds(5));

        assertTrue(send(writer, paid).replayed());
        consortium.runFor(ofMillis(50));
        assertFalse(original.isDone(), "the call that paid did not wait for its COMMIT certificate");
        commits.end();
        assertFalse(await(original).replayed());
    }

    @Test
    void aSpareThatNeverMetItsDeadWriterShowsOutcomesAndReplacesNobodyForIt() {
        Operation late = paidAfterItsTimeout();
        writer.kill();
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));

        assertEquals(
                late.id(),
                await(spare.feed(placeOf(late).height())).entries().getFirst().id());
        assertTrue(requireNonNull(await(spare.lookup(late.id(), 0)).answer()).replayed());
        consortium.runFor(ofSeconds(5));
        assertEquals(GatewayState.SPARE, spare.core().status().state());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void withNoFaultEveryCallThatPaidAloneAndGetsItsOutcomeIsNew(long seed) {
        Consortium calm = Simulation.withSeed(seed).cores(4).start();
        var _ = calm.bank(0).addSpare();
        calm.runFor(ofSeconds(2));
        var callers = new ImpatientCallers(calm, calm.newDice()).start(calm.bank(0), 100);
        calm.runFor(ofSeconds(3));
        callers.stop();
        calm.runFor(ofSeconds(10));

        List<Answer> outcomes = callers.loneOutcomes();
        assertTrue(outcomes.size() > 100, outcomes.size() + " calls were alone");
        assertEquals(List.of(), outcomes.stream().filter(Answer::replayed).toList());
    }

    private Placement placeOf(Operation paid) {
        return requireNonNull(consortium.checker().banks().placementOf(bank.index(), paid.id()));
    }

    private Operation paidAfterItsTimeout() {
        Operation late = transfer();
        var slow = consortium.network().hold(sent -> sent.carries(ClientMessage.Submit.class));
        assertEquals(
                Status.PENDING, await(writer.submit(late, null, ofMillis(1))).status());
        slow.end();
        consortium.runFor(ofSeconds(2));
        return late;
    }

    private Answer send(SimGateway gateway, Operation operation) {
        Answer answer = await(gateway.submit(operation, null, ofSeconds(5)));
        assertTrue(answer.isApplied());
        return answer;
    }

    private Operation transfer() {
        return new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
