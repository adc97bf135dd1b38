package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage.Query;
import meridian.protocol.message.ClientMessage.Reply;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.proof.RosterPages;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What a bank with no node can get from a node by asking.
class ParticipantsQuestionsTest {
    /// docs/security.md: a gateway sees its bank's accounts, and their transfers.
    @Test
    void aParticipantCannotReadTransfersBetweenOtherBanks() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(5).start();
        String name = consortium.roster().bank(4).name();
        Plots.enact(
                consortium,
                consortium.leader(),
                new Change.SetClass(name, false),
                consortium.roster().governors());
        Payment secret = consortium.awaitCertificate(
                consortium.bank(0).account(0).pay(consortium.bank(1).account(1), 77));
        RogueGateway participant = consortium.turnRogue(consortium.bank(4));
        consortium.runFor(ofSeconds(1));
        var read = new ArrayList<Operation>();
        consortium.network().watch(sent -> {
            if (sent.isTo(participant)
                    && sent.message() instanceof Reply reply
                    && reply.finding() instanceof Finding.BatchAt(var batch, var _)) {
                for (var each = new OperationCursor(batch.bank(), batch.operations()); each.next(); )
                    read.add(each.operation());
            }
            if (sent.isTo(participant)
                    && sent.message() instanceof Reply reply
                    && reply.finding() instanceof Finding.OperationAt(var proof)) read.add(proof.operation());
        });

        for (long height = 1; height <= secret.answer().height(); height++)
            participant.send(new Query(height, 1, new Question.BatchAt(height, 0)), List.of(consortium.leader()));
        consortium.runFor(ofSeconds(1));

        assertEquals(List.of(), read);
    }

    /// docs/messages.md: whatever is cheap to ask and costly to answer has a rate. A member encodes each answer on the
    /// loop that executes blocks.
    @Test
    void aParticipantCannotHaveAMemberEncodeTheRosterWithoutEnd() {
        Consortium consortium =
                Simulation.withSeed(1).cores(4).banks(2).bystanders(996).start();
        SimNode member = consortium.leader();
        RogueGateway bank = consortium.turnRogue(consortium.bank(1));
        consortium.runFor(ofMillis(500));
        var answers = new AtomicLong();
        consortium.network().drop(sent -> {
            if (!sent.isTo(bank) || !(sent.message() instanceof Reply)) return false;
            answers.incrementAndGet();
            return true;
        });
        var question = new Question.RosterChanges(0, new RosterPages.Digest(List.of(), List.of()));

        for (int millis = 0; millis < 200; millis++) {
            for (int i = 0; i < 10; i++) bank.send(new Query(10L * millis + i, 1, question), List.of(member));
            consortium.runFor(ofMillis(1));
        }

        long bytes = answers.get() * consortium.roster().encoded().length;
        assertTrue(bytes < 32 << 20, answers + " rosters, of " + bytes + " bytes in all, within 200 ms");
    }
}
