package meridian.cli.restart;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.protocol.json.Json;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.operation.Operation;
import meridian.protocol.vote.Vote;
import meridian.replica.restart.Plan;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A bank is told that its transfer applied, and more than f disks are lost before any member knows it to be final.
class EarlyCertificateRestartTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).standbys(0).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final Operation transfer = new Operation.Transfer(alice.bank().newId(), alice.id(), bob.id(), 60);
    private final Ceremony ceremony = new Ceremony(consortium, consortium.newDice());

    @Test
    void theTransferSurvivesThreeLostDisksAndItsGateways() {
        withholdFinality();
        Answer told = payAndLosePower();
        consortium.members().subList(0, 3).forEach(SimNode::wipe);
        alice.bank().gateway().wipe();

        assertTrue(ceremony.hold());

        assertTrue(ceremony.plan().reports().stream()
                .allMatch(signed -> signed.report().height() < told.height()));
        consortium.awaitService();
        Answer again =
                consortium.awaitCertificate(alice.bank().submit(transfer)).answer();
        assertTrue(again.replayed());
        assertEquals(told.height(), again.height());
        assertEquals(60, bob.certifiedBalance());
    }

    @Test
    void ifAllWhoHadItsBlockAreLostThePlanNamesItAndEachBankMustAgree(@TempDir Path folder) throws IOException {
        withholdFinality();
        List<SimNode> unaware = consortium.voters().subList(4, 6);
        consortium.network().isolate(unaware);
        Answer told = payAndLosePower();
        consortium.members().stream().filter(node -> !unaware.contains(node)).forEach(SimNode::wipe);

        assertFalse(ceremony.hold());

        var files = new RestartFiles(consortium.domain().ledger());
        var json = files.toJson(new RestartFiles.PlanFile(ceremony.plan(), List.of()));
        assertEquals(told.height(), Json.integer(json.path("void").path(0), "height"));
        Plan read = files.readPlan(Files.write(folder.resolve("plan"), Json.toBytes(json)))
                .plan();
        var losses = new Losses();
        var refusal = assertThrows(CommandFailure.class, () -> losses.review(read, List.of(), List.of()));
        assertTrue(String.valueOf(refusal.getMessage()).contains("the reports lack block " + told.height()));
        losses.accepted = true;
        losses.review(read, List.of(), List.of());
    }

    private void withholdFinality() {
        consortium.runFor(ofSeconds(1));
        consortium
                .network()
                .drop(sent -> sent.message() instanceof Voted(var vote)
                        && vote.statement().kind() == Vote.Kind.FINALIZE);
        consortium.runFor(ofMillis(30));
    }

    private Answer payAndLosePower() {
        var answer = alice.bank().gateway().submit(transfer, null, Await.FIRST, ofSeconds(5));
        consortium.await("an answer", answer::isDone);
        assertTrue(answer.join().basis().isEarly());
        alice.bank().gateway().kill();
        consortium.hosts().stream().filter(Host::isUp).forEach(Host::cutPower);
        consortium.network().heal();
        return answer.join();
    }
}
