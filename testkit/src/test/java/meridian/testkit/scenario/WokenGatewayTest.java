package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.client.ClientSettings;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A gateway that is frozen for a moment in an overload still sheds load. A write that it left `pending` would have to
/// be sent until it is certified.
class WokenGatewayTest {
    private final Consortium consortium = Simulation.withSeed(1)
            .tuned(tuning ->
                    tuning.with(ClientSettings.DEFAULT.withWindowBatches(1).withMaxQueuedOperations(3)))
            .start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway gateway = bank.gateway();

    /// Overloaded members certify batches, but give up a read whose certificate takes long.
    @Test
    void itsOwnCertifiedBatchIsLookEnoughToRefuse() {
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Reply.class));
        consortium.network().delay(envelope -> envelope.carries(ClientMessage.Submit.class), ofMillis(600));
        fillAndFreeze();

        var calls = Stream.generate(() -> gateway.submit(transfer(), null, ofSeconds(10)))
                .limit(40)
                .toList();
        gateway.resume();
        consortium.await("the answers", () -> calls.stream().allMatch(call -> call.isDone()));

        assertEquals(
                Set.of(Status.APPLIED, Status.REFUSED),
                calls.stream().map(call -> call.join().status()).collect(toSet()));
    }

    @Test
    void whatPiledUpWhileItLookedIsAnsweredInSeveralTurns() {
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        fillAndFreeze();

        var steps = new HashSet<Long>();
        var calls = Stream.generate(() -> gateway.core()
                        .submit(transfers(20_000), ofSeconds(10))
                        .thenRun(() -> steps.add(consortium.steps())))
                .limit(2)
                .toList();
        gateway.resume();
        consortium.await("the answers", () -> calls.stream().allMatch(call -> call.isDone()));

        assertEquals(2, steps.size());
    }

    private void fillAndFreeze() {
        for (int i = 0; i < 4; i++) {
            bank.submit(transfer());
            consortium.runFor(ofMillis(10));
        }
        gateway.pause();
        consortium.runFor(ofMillis(300));
    }

    private List<Operation> transfers(int count) {
        return Stream.generate(this::transfer).limit(count).toList();
    }

    private Operation transfer() {
        return new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
    }
}
