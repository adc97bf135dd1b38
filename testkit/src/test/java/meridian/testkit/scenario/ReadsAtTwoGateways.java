package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;

/// A bank with a writer and a spare, on a ledger with one standby.
abstract class ReadsAtTwoGateways {
    final Consortium consortium = Simulation.withSeed(104).standbys(1).start();
    final SimAccount alice = consortium.accountHolding(1000);
    final SimAccount bob = consortium.accountHolding(0);
    final SimBank bank = alice.bank();
    final SimGateway writer = bank.gateway();
    final SimGateway spare = bank.addSpare();

    List<? extends Host> followers() {
        return consortium.nodes().stream()
                .filter(node -> !consortium.members().contains(node))
                .toList();
    }

    void requireProven(CompletableFuture<?> read) {
        consortium.await("the read to end", read::isDone);
        assertFalse(read.isCompletedExceptionally(), "nothing was proven");
    }

    Answer send(SimGateway gateway, Operation operation) {
        return await(gateway.submit(operation, null, ofSeconds(5)));
    }

    Operation transfer() {
        return new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 1);
    }

    <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
