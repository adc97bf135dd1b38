package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.client.Answer;
import meridian.client.ClientSettings;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A writer calls an id unused only once members have told it, after the call, that nobody has taken over. In each test
/// a
/// gateway that it has never heard of does take over, and pays.
class ProvenRefusalsTest {
    private static final Answer NOT_SENT = Answer.uncertified(Status.REFUSED, Reasons.NO_QUORUM);

    private final Consortium consortium = Simulation.withSeed(104)
            .standbys(1)
            .tuned(tuning ->
                    tuning.with(ClientSettings.DEFAULT.withWindowBatches(1).withMaxQueuedOperations(3)))
            .start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway writer = bank.gateway();

    @Test
    void aFullWriterThatHasJustBeenCutOffKnowsNoFate() {
        fillTheWriter();
        consortium.network().isolate(List.of(writer));

        assertEquals(Answer.uncertified(Status.UNKNOWN, Reasons.OVERLOADED), send(writer, paidByANewcomer()));
    }

    @Test
    void aWriterThatMissesTheEndOfAnOutageKnowsNoFate() {
        List<SimNode> down = List.copyOf(consortium.voters().subList(0, 2));
        down.forEach(SimNode::kill);
        consortium.runFor(ofSeconds(3));
        assertEquals(NOT_SENT, send(writer, transfer()));

        letTheWriterHearOnlyAnswersToPolls();
        down.forEach(SimNode::start);

        assertEquals(Answer.uncertified(Status.UNKNOWN, Reasons.NO_QUORUM), send(writer, paidByANewcomer()));
    }

    @Test
    void answersToEarlierPollsProveNothing() {
        fillTheWriter();
        letTheWriterHearOnlyAnswersToPolls();
        var late = consortium.network().hold(sent -> sent.isTo(writer));
        var _ = writer.submit(transfer(), null, ofSeconds(3));
        consortium.runFor(ofMillis(20));
        var call = writer.submit(paidByANewcomer(), null, ofSeconds(3));
        consortium.runFor(ofMillis(20));
        late.end();

        consortium.await("an answer", call::isDone);
        assertEquals(Status.UNKNOWN, call.join().status());
    }

    @Test
    void aQuorumsWordMakesARefusalSayUnusedAtEitherGateway() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        fillTheWriter();

        for (SimGateway gateway : List.of(writer, spare)) {
            Answer answer = send(gateway, transfer());
            assertEquals(Status.REFUSED, answer.status());
            assertTrue(answer.unused());
        }
    }

    @Test
    void aWriterThatIsCutOffWithALiarRefusesOnlyItsOwnAttempt() {
        cutTheWriterOffWithALiar();

        assertEquals(NOT_SENT, send(writer, paidByANewcomer()));
    }

    @Test
    void aWriterThatHasHeardFromASpareKnowsNoFateInAnOutage() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        cutTheWriterOffWithALiar();

        assertEquals(Status.UNKNOWN, send(writer, paidBy(spare)).status());
    }

    /// The writer cannot tell this from an outage in which the other two members are down.
    private void cutTheWriterOffWithALiar() {
        SimNode liar = consortium.voters().get(0);
        SimNode cutOff = consortium.voters().get(1);
        var truths = new ArrayList<ClientMessage.Polled>();
        consortium
                .network()
                .drop(sent -> sent.isFrom(cutOff) ? !sent.isTo(writer) : sent.isTo(cutOff) && !sent.isFrom(writer));
        consortium.network().alter(sent -> {
            if (!sent.isTo(writer) || sent.isFrom(cutOff)) return List.of(sent.message());
            if (!sent.isFrom(liar) || !(sent.message() instanceof ClientMessage.Polled told)) return List.of();
            truths.add(told);
            return List.of(new ClientMessage.Polled(
                    told.number(), told.epoch(), 0, truths.getFirst().opening()));
        });
        consortium.runFor(ofSeconds(3));
    }

    private void letTheWriterHearOnlyAnswersToPolls() {
        consortium.network().drop(sent -> sent.isTo(writer) && !sent.carries(ClientMessage.Polled.class));
    }

    private void fillTheWriter() {
        consortium.network().drop(sent -> sent.isFrom(writer) && sent.carries(ClientMessage.Submit.class));
        for (int i = 0; i < 4; i++) {
            var _ = writer.submit(transfer(), null, ofMillis(10));
            consortium.runFor(ofMillis(10));
        }
    }

    private Operation paidByANewcomer() {
        return paidBy(bank.addSpare());
    }

    private Operation paidBy(SimGateway gateway) {
        Operation paid = transfer();
        assertTrue(send(gateway, paid).isApplied());
        return paid;
    }

    private Answer send(SimGateway gateway, Operation operation) {
        var call = gateway.submit(operation, null, ofSeconds(10));
        consortium.await("an answer", call::isDone);
        return call.join();
    }

    private Operation transfer() {
        return new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
    }
}
