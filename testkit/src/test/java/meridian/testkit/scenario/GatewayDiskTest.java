package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.ClientSettings;
import meridian.client.GatewayState;
import meridian.client.Reasons;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What an answer rests on is on disk first, and a gateway whose disk or loop hangs says so.
class GatewayDiskTest {
    private final Consortium consortium = Simulation.withSeed(104)
            .standbys(1)
            .tuned(tuning -> tuning.with(ClientSettings.DEFAULT.withMaxQueuedOperations(3)))
            .start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();

    @Test
    void anEarlyCertificateOutlivesAPowerLossStraightAfterItsAnswer() {
        Answer answer = send(writer, transfer());
        assertTrue(answer.basis().isEarly());
        writer.cutPower();

        assertTrue(writer.storedCertificates().stream()
                .anyMatch(stored -> stored.commit().height() == answer.height()));
    }

    @Test
    void whileItsSyncHangsCallersAreAnsweredFromTheCommitCertificate() {
        writer.holdUp("early", ofSeconds(2));
        consortium.runFor(ofMillis(10));

        assertEquals(Basis.COMMIT, send(writer, transfer()).basis());
    }

    @Test
    void aWriterWhoseIndexHangsTurnsRedAndGivesWayToItsSpare() {
        consortium.runFor(ofSeconds(1));
        writer.hangIndex();
        while (send(writer, transfer()).isApplied()) consortium.runFor(ofMillis(1));
        consortium.runFor(ofSeconds(4));

        assertEquals(Reasons.CHAIN_STUCK, writer.core().status().problem());
        assertTrue(send(spare, transfer()).isApplied());
        consortium.runFor(ofSeconds(1));
        assertTrue(send(writer, transfer()).isApplied());
        assertEquals(GatewayState.WRITING, spare.core().status().state());
    }

    @Test
    void aStatusThatTheLoopHasNotRenewedIsNotGreen() {
        writer.holdUp("gateway", ofSeconds(5));
        consortium.runFor(ofSeconds(3));

        assertEquals(Reasons.STALLED, writer.core().status().problem());
    }

    @Test
    void aSpareThatLacksTooMuchToTakeOverIsGreenOnlyWhileItsWriterReplies() {
        spare.wipe();
        for (int i = 0; i < 1100; i++) await(writer.submit(new Operation.Cancel(bank.newId()), null, ofSeconds(5)));
        consortium
                .network()
                .drop(sent -> sent.isTo(spare)
                        && sent.message() instanceof ClientMessage.Reply reply
                        && reply.finding() instanceof Finding.Chain);
        spare.start();
        consortium.runFor(ofSeconds(2));
        assertTrue(spare.core().status().canPay());

        writer.kill();
        consortium.runFor(ofSeconds(2));
        assertEquals("opening", spare.core().status().problem());

        spare.restart();
        assertFalse(
                consortium.runUntil(ofSeconds(2), () -> spare.core().status().canPay()));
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
