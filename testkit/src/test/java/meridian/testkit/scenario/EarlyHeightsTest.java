package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.vote.Commit;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Reads with no quorum, at a height that has only an early certificate.
class EarlyHeightsTest extends ReadsAtTwoGateways {
    private Runnable endTheLoss = () -> {};

    @Test
    void aReadAtALowerFloorHasAnEarlyAnswerWhoseCommitsWereLost() {
        answerEarlyAndLoseTheCommits();

        assertEquals(
                999,
                await(writer.balance(alice.id(), 1, true)).state().orElseThrow().balance());
    }

    @Test
    void theCallerOfAnEarlyAnswerCanReadAtItsHeightWithoutAQuorum() {
        long height = answerEarlyAndLoseTheCommits();
        var balance = writer.balance(alice.id(), height, true);

        requireProven(balance);
        assertEquals(height, balance.join().height());
        assertEquals(999, balance.join().state().orElseThrow().balance());
    }

    @Test
    void membersThatAreFurtherOnProveABalanceAtAnEarlyAnswersHeight() {
        loseTheCommits();
        long height = send(writer, transfer()).height();
        SimBank other = consortium.bank(1);
        var later = other.gateway().submit(new Operation.Cancel(other.newId()), null, ofSeconds(5));
        assertTrue(await(later).height() > height);
        loseTheQuorum();

        assertEquals(height, await(writer.balance(alice.id(), height, true)).height());
    }

    @Test
    void theCallerOfAnEarlyAnswerCanReadTheFeedAtItsHeightWithoutAQuorum() {
        requireProven(writer.core().withOwnFloor().feed(1, 0, answerEarlyAndLoseTheCommits(), ofSeconds(5)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andItsPagesAreThoseThatTheQuorumLaterCertifies(boolean isSpare) {
        send(writer, transfer());
        consortium.runFor(ofSeconds(1));
        long height = answerEarlyAndLoseTheCommits();
        List<FeedEntry> inTheOutage = feedThrough(height, isSpare ? spare : writer);
        assertEquals(height, inTheOutage.getLast().height());

        endTheLoss.run();
        consortium.voters().subList(0, 2).forEach(Host::start);
        consortium.runFor(ofSeconds(15));
        assertTrue(writer.core().status().height() > height);
        assertEquals(feedThrough(height, writer), inTheOutage);
    }

    private List<FeedEntry> feedThrough(long height, SimGateway gateway) {
        var entries = new ArrayList<FeedEntry>();
        for (long next = 1; next <= height; ) {
            Feed page = await(gateway.core().withOwnFloor().feed(next, 0, height, ofSeconds(5)));
            assertTrue(page.asOf() >= height && page.throughHeight() >= next);
            entries.addAll(page.entries());
            next = page.throughHeight() + 1;
        }
        return entries;
    }

    @Test
    @KnownBug("nothing was proven")
    void norDoesItsReceiptNeedAQuorum() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(writer, paid);
        var receipt = writer.core().withOwnFloor().receipt(paid.id(), height, ofSeconds(5));
        ExpectedFailure.promise(() -> requireProven(receipt));
    }

    @Test
    @KnownBug("nothing was proven")
    void norDoTheLedgersFacts() {
        var facts = writer.core().withOwnFloor().facts(answerEarlyAndLoseTheCommits(), ofSeconds(5));
        ExpectedFailure.promise(() -> requireProven(facts));
    }

    @Test
    @KnownBug("nothing was proven")
    void aStandbyThatStartsWithNoMemberUpServesTheHeightThatItHas() {
        long height = send(writer, transfer()).height();
        consortium.runFor(ofSeconds(1));
        consortium.members().forEach(Host::kill);
        consortium.runFor(ofSeconds(3));
        requireProven(writer.balance(alice.id(), height, true));

        followers().forEach(Host::restart);
        consortium.runFor(ofSeconds(3));
        var balance = writer.balance(alice.id(), height, true);

        ExpectedFailure.promise(() -> requireProven(balance));
    }

    @Test
    void aSpareProvesABalanceAtAnEarlyAnswersHeightWithoutAQuorum() {
        requireProven(spare.balance(alice.id(), answerEarlyAndLoseTheCommits(), true));
    }

    @Test
    void aSpareLooksUpTheEarlyAnswerThatItGaveThoughItsWriterHasDied() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(spare, paid);
        writer.kill();
        consortium.runFor(ofSeconds(3));

        requireProven(spare.lookup(paid.id(), height, true));
    }

    @Test
    void soDoesAWriterThatIsToldToTakeOverInTheOutage() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(writer, paid);
        var _ = writer.core().takeOver(ofSeconds(1));
        consortium.runFor(ofSeconds(3));

        requireProven(writer.lookup(paid.id(), height, true));
        assertTrue(send(writer, paid).isApplied());
    }

    @Test
    void aLateCancelDoesNotMakeASpareForgetItsEarlyAnswer() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(spare, paid);
        assertTrue(send(spare, new Operation.Cancel(paid.id())).isApplied());
        writer.kill();
        consortium.runFor(ofSeconds(3));

        requireProven(spare.lookup(paid.id(), height, true));
        assertTrue(send(spare, paid).isApplied());
    }

    @Test
    void aSpareRepeatsAnEarlyOutcomeThatItHasOnlyLookedUp() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(writer, paid);
        var first = await(spare.lookup(paid.id(), height, true));
        writer.kill();
        consortium.runFor(ofSeconds(3));

        var again = spare.lookup(paid.id(), height, true);
        requireProven(again);
        assertEquals(first.answer(), again.join().answer());
        assertEquals(first.kind(), again.join().kind());
    }

    @Test
    void membersWhoseLastBlockHasNoCommitCertificateProveTheOneBefore() {
        followers().forEach(Host::kill);
        answerEarlyAndLoseTheCommits();

        var balance = spare.balance(alice.id(), 1, true);
        requireProven(balance);
        assertEquals(1000, balance.join().state().orElseThrow().balance());
        requireProven(spare.core().withOwnFloor().feed(1, 0, 1, ofSeconds(2)));
    }

    @Test
    @KnownBug("nothing was proven")
    void aBalanceCanBeReadAtACommitThatOnlyTheGatewayHas() {
        consortium.runFor(ofSeconds(1));
        consortium
                .network()
                .drop(sent -> !sent.isTo(writer)
                        && sent.message().statements().stream()
                                .anyMatch(signed -> signed.statement() instanceof Commit));
        long height = await(writer.submit(transfer(), null, Await.COMMIT, ofSeconds(5)))
                .height();
        assertTrue(height > 0);
        loseTheQuorum();

        ExpectedFailure.promise(() -> requireProven(writer.balance(alice.id(), height, true)));
    }

    private long answerEarlyAndLoseTheCommits() {
        return answerEarlyAndLoseTheCommits(writer, transfer());
    }

    private long answerEarlyAndLoseTheCommits(SimGateway gateway, Operation operation) {
        loseTheCommits();
        Answer early = send(gateway, operation);
        assertTrue(early.basis().isEarly());
        loseTheQuorum();
        return early.height();
    }

    private void loseTheCommits() {
        consortium.runFor(ofSeconds(1));
        endTheLoss = consortium
                .network()
                .drop(sent -> !sent.carries(ClientMessage.Reply.class)
                        && sent.message().statements().stream()
                                .anyMatch(signed -> signed.statement() instanceof Commit))::end;
    }

    private void loseTheQuorum() {
        consortium.runFor(ofMillis(100));
        consortium.voters().subList(0, 2).forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
    }
}
