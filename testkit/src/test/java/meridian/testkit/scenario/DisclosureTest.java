package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.message.ClientMessage.Query;
import meridian.protocol.message.ClientMessage.Reply;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.proof.RosterPages;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// One batch pays a stranger's account between two transfers that are none of its business.
class DisclosureTest {
    private static final int STRANGER = 2;

    private static final class Scene {
        final Consortium consortium;
        final List<Payment> batch;
        final RogueGateway stranger;
        final Map<Long, Reply> replies = new HashMap<>();

        Scene(int rules) {
            consortium = Simulation.withSeed(1).cores(4).banks(3).rules(rules).start();
            batch = consortium
                    .bank(0)
                    .submit(Stream.of(1, STRANGER, 1)
                            .map(payee -> new Operation.Transfer(
                                    consortium.bank(0).newId(), new AccountId(0, 1), new AccountId(payee, 1), 1))
                            .toList());
            consortium.within(ofSeconds(5)).awaitAnswers(batch);
            stranger = consortium.turnRogue(consortium.bank(STRANGER));
            consortium.runFor(ofSeconds(1));
            consortium.network().watch(sent -> {
                if (sent.isTo(stranger) && sent.message() instanceof Reply reply) replies.put(reply.id(), reply);
            });
        }

        Question.BatchAt place(int position) {
            var answer = batch.get(position).answer();
            return new Question.BatchAt(answer.height(), answer.index());
        }

        OperationProof proof(int position) {
            var at = place(position);
            return consortium
                    .bank(0)
                    .awaitRead(payer -> payer.core().receiptAt(at.height(), at.index(), ofSeconds(5)))
                    .proof();
        }

        @Nullable
        Finding ask(Question question) {
            stranger.send(new Query(1, 1, question), consortium.members().subList(0, 1));
            consortium.runFor(ofMillis(300));
            Reply reply = replies.remove(1L);
            return reply == null ? null : reply.finding();
        }
    }

    @Test
    void noKindOfQuestionShowsAStrangerAnotherBanksTransfersOrBalances() {
        var scene = new Scene(4);
        long height = scene.place(0).height();
        var foreign = new Question.Balance(List.of(new AccountId(STRANGER, 1), new AccountId(0, 1)), height);
        List<Question> refused = List.of(
                foreign,
                new Question.EarlyBalance(foreign),
                new Question.EarlyFeed(1),
                new Question.OpenHold(0, new UUID(0, 0), height),
                scene.place(0),
                new Question.OperationAt(scene.place(0), OperationProof.NO_PASS),
                new Question.OperationAt(scene.place(0), scene.proof(1).pass()));
        List<Question> answered = List.of(
                new Question.Head(0),
                new Question.Chain(0, 1),
                new Question.Feed(1, 0),
                new Question.Members(0),
                new Question.RosterChanges(0, RosterPages.NONE.digest()),
                new Question.Agents(0, 0),
                new Question.ResultAt(height),
                new Question.HeaderAt(height),
                scene.place(1));
        assertEquals(
                Set.of(Question.class.getPermittedSubclasses()),
                Stream.concat(refused.stream(), answered.stream())
                        .map(Object::getClass)
                        .collect(Collectors.toSet()));

        for (Question question : refused) assertNull(scene.ask(question), question.toString());
        for (Question question : answered) {
            String shown = HexFormat.of()
                    .formatHex(requireNonNull(scene.ask(question), question.toString())
                            .encoded());
            for (int secret : List.of(0, 2))
                assertFalse(
                        shown.contains(
                                scene.proof(secret).operation().id().toString().replace("-", "")),
                        question.toString());
        }
    }

    @Test
    void aPayeeGetsItsOwnOperationAndWhateverThePayerGivesItThePassFor() {
        var scene = new Scene(4);

        assertEquals(new Finding.OperationAt(scene.proof(1)), scene.ask(scene.place(1)));
        assertEquals(
                new Finding.OperationAt(scene.proof(2)),
                scene.ask(
                        new Question.OperationAt(scene.place(2), scene.proof(2).pass())));
    }

    @Test
    void beforeTheSwitchABankGetsTheBatchesOfItsCreditsAndHardlyAnyOther() {
        var scene = new Scene(3);

        long shown = IntStream.range(0, 20)
                .filter(_ -> scene.ask(scene.place(0)) != null)
                .count();

        assertEquals(9, shown);
        assertInstanceOf(Finding.BatchAt.class, scene.ask(scene.place(1)));
    }
}
