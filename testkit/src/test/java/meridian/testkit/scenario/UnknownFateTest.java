package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Without a quorum every gateway turns new writes away at once, and none says `refused` of an id that was paid.
class UnknownFateTest {
    private final Consortium consortium = Simulation.withSeed(104).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();

    @Test
    void aSpareThatIsCutOffKnowsNoFateForWhatItsWriterPaid() {
        consortium.runFor(ofSeconds(1));
        consortium.network().isolate(List.of(spare));
        consortium.runFor(ofSeconds(3));
        Operation paid = transfer();
        assertTrue(send(writer, paid).isApplied());

        assertEquals(Answer.uncertified(Status.UNKNOWN, Reasons.NO_QUORUM), atOnce(spare, paid));
    }

    @Test
    void aWriterThatIsCutOffKnowsNoFateForWhatItsSparePaid() {
        consortium.network().isolate(List.of(writer));
        Operation paid = transfer();
        assertTrue(send(spare, paid).isApplied());
        consortium.runFor(ofSeconds(3));

        assertEquals(Status.UNKNOWN, atOnce(writer, paid).status());
    }

    @Test
    void aWriterThatComesBackDuringAnOutageAndCanProveNothingKnowsNoFateEither() {
        var cut = consortium.network().isolate(List.of(writer));
        Operation paid = transfer();
        assertTrue(send(spare, paid).isApplied());
        consortium.runFor(ofSeconds(3));
        loseQuorum();
        consortium.network().drop(sent -> sent.isTo(writer) && sent.carries(ClientMessage.Reply.class));
        cut.end();
        consortium.runFor(ofSeconds(4));

        assertEquals(Status.UNKNOWN, atOnce(writer, paid).status());
    }

    @Test
    void aWriterThatMissedATakeoverJustBeforeAnOutageKnowsNoFate() {
        consortium.runFor(ofSeconds(1));
        consortium
                .network()
                .drop(sent -> sent.isTo(writer)
                        && (sent.carries(ClientMessage.Reply.class) || sent.carries(ClientMessage.Executed.class)));
        bank.switchTo(spare);
        Operation paid = transfer();
        assertTrue(send(spare, paid).isApplied());
        consortium.runFor(ofMillis(400));
        loseQuorum();

        assertEquals(Status.UNKNOWN, atOnce(writer, paid).status());
    }

    @Test
    void aWriterThatMissesTheEndOfAnOutageKnowsNoFateForWhatItsSpareThenPaid() {
        consortium.runFor(ofSeconds(1));
        loseQuorum();
        consortium
                .network()
                .drop(sent -> sent.isTo(writer)
                        && !sent.carries(ClientMessage.Polled.class)
                        && !sent.carries(ClientMessage.Relay.class));
        consortium.nodes().stream().filter(node -> !node.isUp()).forEach(Host::start);
        bank.switchTo(spare);
        Operation paid = transfer();
        assertTrue(send(spare, paid).isApplied());

        assertEquals(Status.UNKNOWN, atOnce(writer, paid).status());
    }

    @Test
    void besideATwinTheRemainingMembersAreTooFewToRuleOutATakeover() {
        consortium.runFor(ofSeconds(1));
        loseQuorum();

        Answer unknown = Answer.uncertified(Status.UNKNOWN, Reasons.NO_QUORUM);
        assertEquals(List.of(unknown, unknown), List.of(atOnce(writer, transfer()), atOnce(spare, transfer())));
    }

    @Test
    void aWriterThatHearsAQuorumWhichCertifiesNothingRefusesAndSoDoesItsSpare() {
        consortium.runFor(ofSeconds(1));
        Plots.stopOrdering(consortium);
        consortium.runFor(ofSeconds(3));
        // Then no answer to a question shows that the members are there.
        consortium.network().drop(sent -> sent.isFrom(writer) && sent.carries(ClientMessage.Query.class));
        spare.kill();
        consortium.runFor(ofSeconds(2));

        assertEquals(Status.REFUSED, atOnce(writer, transfer()).status());
        spare.start();
        consortium.runFor(ofSeconds(3));
        assertEquals(Status.REFUSED, atOnce(spare, transfer()).status());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aSpareThatIsCutOffRepeatsAnOutcomeThatItForwarded(int seconds) {
        Interference lag = keepTheSparesIndexBehind();
        Operation paid = transfer();
        long height = send(spare, paid).height();
        cutTheSpareOff(seconds, lag);
        consortium.runFor(ofSeconds(3));

        Answer again = atOnce(spare, paid);
        assertTrue(again.isApplied() && again.replayed(), again::toString);
        assertEquals(height, again.height());
    }

    @Test
    void aGatewayThatStartsInAnOutageAnswersFromItsIndexAndTurnsTheRestAway() {
        Operation paid = transfer();
        assertTrue(send(writer, paid).isApplied());
        // A crash loses the last additions to the index.
        for (int i = 0; i < 100; i++) send(writer, transfer());
        consortium.nodes().forEach(Host::kill);
        writer.restart();
        consortium.runFor(ofSeconds(3));

        assertTrue(atOnce(writer, paid).isApplied());
        assertEquals(Status.UNKNOWN, atOnce(writer, transfer()).status());
    }

    @Test
    void aCallThatAnEarlierLifeSignedStaysPending() {
        consortium.network().isolate(List.of(writer));
        var signed = writer.submit(transfer(), null, ofSeconds(10));
        consortium.runFor(ofMillis(100));
        bank.switchTo(writer);

        assertEquals(Status.PENDING, await(signed).status());
    }

    @Test
    void anOutcomeThatTheSpareHasGivenIsNotCalledNewAfterASecondTakeover() {
        var slow = consortium.network().hold(sent -> sent.carries(ClientMessage.Submit.class));
        Operation late = transfer();
        assertEquals(
                Status.PENDING, await(writer.submit(late, null, ofMillis(1))).status());
        slow.end();
        consortium.runFor(ofSeconds(1));
        bank.switchTo(spare);
        assertTrue(send(spare, late).isApplied());
        consortium.runFor(ofSeconds(1));
        bank.switchTo(writer);

        assertTrue(send(writer, late).replayed());
    }

    @Test
    void aSpareThatSeesTheLedgerOnlyThroughAStandbyIsRedAndTurnsWritesAway() {
        consortium.runFor(ofSeconds(1));
        var members = consortium.members();
        consortium
                .network()
                .drop(sent -> members.stream()
                        .anyMatch(member -> (sent.isFrom(member) && sent.isTo(spare))
                                || (sent.isFrom(spare) && sent.isTo(member))));
        consortium.runFor(ofSeconds(4));

        assertEquals(Reasons.NO_QUORUM, spare.core().status().problem());
        assertEquals(Status.UNKNOWN, atOnce(spare, transfer()).status());
    }

    @Test
    void anOutcomeThatASpareHasGivenAloneIsNotCalledNewAtTheWriter() {
        consortium.runFor(ofSeconds(1));
        consortium.network().drop(sent -> sent.carries(ClientMessage.Relay.class));
        consortium.runFor(ofSeconds(11));
        Operation late = transfer();
        var slow = consortium.network().hold(sent -> sent.carries(ClientMessage.Submit.class));
        assertEquals(
                Status.PENDING, await(writer.submit(late, null, ofMillis(1))).status());
        slow.end();
        consortium.runFor(ofSeconds(2));
        assertTrue(send(spare, late).isApplied());

        assertTrue(send(writer, late).replayed());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aSpareThatIsCutOffKnowsTheIdsThatItAnsweredInAnyOtherCallToo(int seconds) {
        Interference lag = keepTheSparesIndexBehind();
        Operation forwarded = transfer();
        assertTrue(send(spare, forwarded).basis().isEarly());
        Operation lookedUp = transfer();
        assertTrue(send(writer, lookedUp).isApplied());
        assertNotNull(await(spare.lookup(lookedUp.id(), 0)).answer());
        cutTheSpareOff(seconds, lag);
        consortium.runFor(ofSeconds(3));

        assertTrue(atOnce(spare, new Operation.Cancel(forwarded.id())).isApplied());
        assertTrue(atOnce(spare, new Operation.Cancel(lookedUp.id())).isApplied());
        assertEquals(Status.PENDING, atOnce(spare, lookedUp).status());
        assertEquals(
                Status.PENDING,
                await(spare.submit(forwarded, null, Await.COMMIT, ofSeconds(1))).status());
    }

    @Test
    void aWriterThatHasJustBeenCutOffDoesNotCallNewWhatItsSpareHasGiven() {
        consortium.runFor(ofSeconds(1));
        Operation late = transfer();
        var slow = consortium.network().hold(sent -> sent.carries(ClientMessage.Submit.class));
        assertEquals(
                Status.PENDING, await(writer.submit(late, null, ofMillis(1))).status());
        slow.end();
        consortium.runFor(ofSeconds(1));
        consortium.network().isolate(List.of(writer));
        assertTrue(send(spare, late).isApplied());

        Answer again = await(writer.submit(late, null, ofMillis(1)));
        assertTrue(again.isApplied() && again.replayed(), again::toString);
    }

    /// One that is cut off at once has had no time to ask for its chain.
    private void cutTheSpareOff(int afterSeconds, Interference lag) {
        if (afterSeconds == 0) lag.mayMiss();
        else consortium.runFor(ofSeconds(afterSeconds));
        consortium.network().isolate(List.of(spare));
    }

    private Interference keepTheSparesIndexBehind() {
        consortium.runFor(ofSeconds(1));
        return consortium
                .network()
                .drop(sent -> sent.isTo(spare)
                        && sent.message() instanceof ClientMessage.Reply reply
                        && reply.finding() instanceof Finding.Chain);
    }

    private void loseQuorum() {
        consortium.voters().subList(0, 2).forEach(Host::kill);
        consortium.runFor(ofSeconds(3));
    }

    private Answer atOnce(SimGateway gateway, Operation operation) {
        var call = gateway.submit(operation, null, ofSeconds(5));
        assertTrue(consortium.runUntil(ofMillis(100), call::isDone));
        return call.join();
    }

    private Answer send(SimGateway gateway, Operation operation) {
        return await(gateway.submit(operation, null, ofSeconds(5)));
    }

    private Operation transfer() {
        return new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 1);
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
