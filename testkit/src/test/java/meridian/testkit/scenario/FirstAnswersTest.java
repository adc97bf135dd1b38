package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.vote.Commit;
import meridian.testkit.KnownBug;
import meridian.testkit.invariant.Placement;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A resend is told that its outcome is new only if no read at any of the bank's gateways has shown it.
class FirstAnswersTest {
    private final Consortium consortium = Simulation.withSeed(104).standbys(1).start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway writer = bank.gateway();
    private final List<SimGateway> silenced = new ArrayList<>();

    @Test
    void aReadAtTheOnlyGatewayIsTheFirstAnswer() {
        requireReplaysAfterReads(writer, writer);
    }

    @Test
    void aReadAtEitherGatewayIsTheFirstAnswer() {
        List<SimGateway> both = List.of(writer, bank.addSpare());
        consortium.runFor(ofSeconds(2));
        for (SimGateway reader : both) both.forEach(payer -> requireReplaysAfterReads(reader, payer));
    }

    @Test
    void aLookupOfAnotherIdLeavesTheOutcomeNew() {
        Operation late = paidAfterItsTimeout();
        await(writer.lookup(paidAfterItsTimeout().id(), 0));
        assertFalse(resend(writer, late).replayed());

        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        late = paidAfterItsTimeout();
        await(spare.lookup(paidAfterItsTimeout().id(), 0));
        assertFalse(resend(writer, late).replayed(), "at the spare");
    }

    @Test
    void nothingIsNewWhileOneOfTwoSparesHasLongBeenSilent() {
        var _ = bank.addUnannouncedSpare();
        SimGateway silent = cutOffFromTheWriter(bank.addUnannouncedSpare());

        requireReplayAfterALookupAt(silent);
    }

    @Test
    void nothingIsNewAtAWriterThatHasStartedSinceItsSpareFellSilent() {
        SimGateway silent = cutOffFromTheWriter(bank.addGateway(2, true));
        writer.restart();
        consortium.runFor(ofSeconds(5));

        requireReplayAfterALookupAt(silent);
    }

    @Test
    void nothingIsNewAtAWriterThatHasNeverHeardFromItsSpare() {
        requireReplayAfterALookupAt(unknownToTheWriter(bank.addSpare()));
    }

    @Test
    void withNoNumberStatedASpareShowsNothingUntilItsWriterHasAnsweredIt() {
        SimGateway spare = unknownToTheWriter(bank.addSpareWithNoNumberStated());
        Operation late = paidAfterItsTimeout();
        requireNewOnlyIfNotShownAt(spare, late);

        silenced.clear();
        assertTrue(isShownAt(spare, late));
        requireReplaysAfterReads(spare, writer);
    }

    @Test
    void norDoesAGatewayThatSeesAnotherWrite() {
        SimGateway other = unheardAndNoSpare();

        requireNewOnlyIfNotShownAt(other, paidAfterItsTimeout());
    }

    @Test
    @KnownBug("was called new after a lookup")
    void norOneThatHasNoSignOfAnother() {
        Operation late = paidAfterItsTimeout();

        requireNewOnlyIfNotShownAt(unheardAndNoSpare(), late);
    }

    @Test
    void aSpareThatNeverMetItsDeadWriterTakesOverForAReaderOfTheFeed() {
        Operation late = paidAfterItsTimeout();
        writer.kill();
        SimGateway spare = bank.addUnannouncedSpare();
        consortium.runFor(ofSeconds(2));

        assertEquals(
                late.id(),
                await(spare.feed(placeOf(late).height())).entries().getFirst().id());
        assertEquals(GatewayState.WRITING, spare.core().status().state());
    }

    @Test
    void aSpareThatHasMetItsWriterGoesOnShowingOutcomesWithoutIt() {
        SimGateway spare = cutOffFromTheWriter(bank.addSpareWithNoNumberStated());

        requireReplayAfterALookupAt(spare);
    }

    @Test
    void aSupersededGatewayShowsNothingUntilItsSuccessorHasAnsweredIt() {
        writer.kill();
        SimGateway former = bank.addGateway(0, false);
        resend(former, transfer());
        silence(former);
        silence(writer);
        writer.stateGateways(0);
        writer.start();
        await(writer.core().takeOver(ofSeconds(5)));
        consortium.await("it to give way", () -> former.core().status().state() == GatewayState.SUPERSEDED);

        requireNewOnlyIfNotShownAt(former, paidAfterItsTimeout());
    }

    @Test
    void aReadWithNoCallerLeavesAnOutcomeNewUntilItIsPassedOn() {
        Operation late = paidAfterItsTimeout();
        readWithNoCaller(writer, late);
        assertFalse(resend(writer, late).replayed());

        late = paidAfterItsTimeout();
        await(writer.core().showThrough(placeOf(late).height(), ofSeconds(5)));
        assertTrue(resend(writer, late).replayed());
    }

    @Test
    void aReadWithNoCallerReplacesNoWriter() {
        Operation late = paidAfterItsTimeout();
        writer.kill();
        SimGateway spare = bank.addUnannouncedSpare();
        consortium.runFor(ofSeconds(2));
        readWithNoCaller(spare, late);
        consortium.runFor(ofSeconds(5));

        assertEquals(GatewayState.SPARE, spare.core().status().state());
    }

    private void readWithNoCaller(SimGateway gateway, Operation paid) {
        var reader = gateway.core().withNoCaller();
        var page = await(reader.feed(placeOf(paid).height(), 0, 0, ofSeconds(5)));
        assertEquals(paid.id(), page.entries().getFirst().id());
        assertTrue(await(reader.certifiedAmong(List.of(paid.id()), 0, ofSeconds(5)))
                .get(0));
    }

    private SimGateway unheardAndNoSpare() {
        SimGateway other = bank.addGateway(0, false);
        silence(other);
        consortium.runFor(ofSeconds(3));
        return other;
    }

    private SimGateway unknownToTheWriter(SimGateway spare) {
        cutOffFromTheWriter(spare);
        writer.wipe();
        writer.start();
        consortium.runFor(ofSeconds(5));
        return spare;
    }

    private void requireNewOnlyIfNotShownAt(SimGateway reader, Operation paid) {
        assertEquals(isShownAt(reader, paid), resend(writer, paid).replayed(), "was called new after a lookup");
    }

    private boolean isShownAt(SimGateway reader, Operation paid) {
        Placement place = placeOf(paid);
        var shown = new ArrayList<CompletableFuture<Boolean>>();
        for (CompletableFuture<?> read : List.of(
                reader.lookup(paid.id(), 0),
                reader.lookup(paid.id(), place.height(), true),
                reader.receipt(paid.id()),
                reader.core().receiptAt(place.height(), place.index(), ofSeconds(5)),
                reader.feed(place.height()))) shown.add(read.handle((found, _) -> found != null));
        shown.add(reader.submit(paid, null, ofSeconds(5)).thenApply(Answer::isApplied));
        return shown.stream().map(this::await).toList().contains(true);
    }

    @Test
    void nothingIsNewAtAWriterThatWakesUpDeposedByAGatewayThatItNeverHeardFrom() {
        Operation late = paidAfterItsTimeout();
        writer.pause();
        consortium.network().drop(sent -> sent.isTo(writer) && !sent.carries(ClientMessage.Polled.class));
        assertTrue(resend(takeOverAsANewcomer(), late).replayed());
        writer.resume();

        assertTrue(resend(writer, late).replayed(), "new after the other gateway had told it");
    }

    @Test
    void lateLettersOfASparesFormerSelfCountAsNoThirdGateway() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        var hasRestarted = new AtomicBoolean();
        var slow = consortium
                .network()
                .hold(sent -> sent.isTo(writer) && sent.carries(ClientMessage.Relay.class) && !hasRestarted.get());
        consortium.runFor(ofSeconds(1));
        spare.restart();
        consortium.runFor(ofMillis(100));
        hasRestarted.set(true);
        consortium.runFor(ofSeconds(2));
        slow.end();
        consortium.runFor(ofSeconds(15));

        assertFalse(resend(writer, paidAfterItsTimeout()).replayed());
    }

    private SimGateway takeOverAsANewcomer() {
        SimGateway newcomer = bank.addUnannouncedSpare();
        resend(newcomer, transfer());
        return newcomer;
    }

    private SimGateway cutOffFromTheWriter(SimGateway spare) {
        consortium.runFor(ofSeconds(2));
        silence(spare);
        consortium.runFor(ofSeconds(11));
        return spare;
    }

    private void silence(SimGateway gateway) {
        silenced.add(gateway);
        consortium
                .network()
                .drop(sent -> sent.carries(ClientMessage.Relay.class)
                        && silenced.stream().anyMatch(sent::isFrom));
    }

    private void requireReplayAfterALookupAt(SimGateway spare) {
        Operation late = paidAfterItsTimeout();
        await(spare.lookup(late.id(), 0));
        assertTrue(resend(writer, late).replayed());
    }

    @Test
    void aLookupOfAnEarlyOutcomeMakesAResendAReplayButNotTheCallThatPaid() {
        var commits = consortium
                .network()
                .hold(sent ->
                        sent.message().statements().stream().anyMatch(signed -> signed.statement() instanceof Commit));
        Operation waiting = transfer();
        Operation late = transfer();
        var original = writer.submit(waiting, null, Await.COMMIT, ofSeconds(5));
        var _ = writer.submit(late, null, ofMillis(1));
        // Only a caller that waits for an early certificate has it fetched.
        assertTrue(resend(writer, transfer()).basis().isEarly());
        for (Operation each : List.of(waiting, late))
            assertTrue(await(writer.core().known(each.id(), ofSeconds(1)))
                    .orElseThrow()
                    .isApplied());

        assertTrue(resend(writer, late).replayed());
        commits.end();
        assertFalse(await(original).replayed());
    }

    private void requireReplaysAfterReads(SimGateway reader, SimGateway payer) {
        assertFalse(resend(payer, paidAfterItsTimeout()).replayed(), "with no read");

        Operation late = paidAfterItsTimeout();
        await(reader.lookup(late.id(), 0));
        assertTrue(resend(payer, late).replayed(), "after a lookup");

        late = paidAfterItsTimeout();
        await(reader.receipt(late.id()));
        assertTrue(resend(payer, late).replayed(), "after a receipt");

        late = paidAfterItsTimeout();
        await(reader.core().receiptAt(placeOf(late).height(), placeOf(late).index(), ofSeconds(5)));
        assertTrue(resend(payer, late).replayed(), "after a receipt by its place");

        late = paidAfterItsTimeout();
        await(reader.feed(placeOf(late).height()));
        assertTrue(resend(payer, late).replayed(), "after the feed");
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

    private Answer resend(SimGateway gateway, Operation operation) {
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
