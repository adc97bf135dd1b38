package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.proof.RosterPages;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Tuning;
import org.junit.jupiter.api.Test;

/// What a swap must not set off.
class QuietSwapTest {
    @Test
    void aLeaderThatEntersTheEpochLastIsNotTakenForSilent() {
        var consortium = Simulation.withSeed(4)
                .cores(7)
                .standbys(1)
                .sites(4)
                .tuned(Tuning::withoutTurns)
                .parameter(Parameter.SILENCE_MILLIS, 500)
                .start();
        SimNode leader = consortium.leader();
        consortium.startTraffic(400);
        var isAhead = new AtomicBoolean();
        consortium.network().tap((_, message) -> {
            if (message instanceof ConsensusMessage.Proposal proposal
                    && proposal.header().epoch() == 2) isAhead.set(true);
        });
        var _ = consortium
                .network()
                .delay(
                        sent -> sent.isTo(leader)
                                && (endsEpoch(sent.message()) || (isAhead.get() && sent.carries(FollowMessage.class))),
                        ofMillis(50));

        consortium.voters().getLast().kill();
        consortium.awaitNextCommittee();
        consortium.runFor(ofMillis(300));

        assertEquals(1, consortium.view());
    }

    @Test
    void membersThatAreBehindGetNoMoreBlocksAfterASwapThanBefore() {
        var consortium = Simulation.withSeed(4)
                .cores(7)
                .standbys(1)
                .tuned(Tuning::withoutTurns)
                .parameter(Parameter.SILENCE_MILLIS, 500)
                .start();
        consortium.startTraffic(400);
        var _ = consortium.network().delay(sent -> sent.carries(ConsensusMessage.Committed.class), ofMillis(60));
        consortium.runFor(ofSeconds(1));

        consortium.voters().getLast().kill();
        long first = consortium.awaitNextCommittee().firstHeight();
        consortium.await("more blocks", () -> consortium.height() > first + 11);

        long tenBlocksMillis = consortium.chain().commitAt(first + 11).timeMillis()
                - consortium.chain().commitAt(first + 1).timeMillis();
        assertTrue(tenBlocksMillis >= 150, tenBlocksMillis + " ms");
    }

    @Test
    void gatewaysFetchOnlyThePagesOfTheRosterThatChanged() {
        var consortium = Simulation.withSeed(1)
                .standbys(1)
                .watchers(40)
                .parameter(Parameter.SILENCE_MILLIS, 500)
                .found();
        consortium.hosts().stream()
                .filter(host -> !host.name().startsWith("watcher"))
                .forEach(host -> host.start());
        consortium.awaitService();
        consortium.runFor(ofSeconds(1));
        var fetched = new ArrayList<RosterPages.Changes>();
        consortium.network().tap((_, message) -> {
            if (!(message instanceof ClientMessage.Reply reply)) return;
            assertFalse(reply.finding() instanceof Finding.Members);
            if (reply.finding() instanceof Finding.RosterChanges found) fetched.add(found.changes());
        });

        consortium.leader().kill();
        consortium.awaitNextCommittee();
        awaitRosters(consortium);
        assertEquals(
                List.of(0L, 0L), fetched.stream().map(QuietSwapTest::pagesIn).toList());

        fetched.clear();
        int banks = consortium.roster().banks().size();
        long ledgerMillis =
                consortium.chain().commitAt(consortium.chain().height()).timeMillis();
        var proposal = new Proposal(1, ledgerMillis + 60_000, new Change.AdmitBank(consortium.newBank()));
        Bytes act = consortium.approved(proposal, consortium.roster().banks());
        assertEquals(
                Optional.empty(), consortium.leader().replica().membership().submit(act));
        consortium.await("the admission", () -> consortium.roster().hasBank(banks));
        awaitRosters(consortium);
        assertEquals(
                List.of(2L, 2L), fetched.stream().map(QuietSwapTest::pagesIn).toList());
    }

    @Test
    void changesThatAreFalseOrDoNotFitAreNotBelieved() {
        var consortium = Simulation.withSeed(2)
                .standbys(1)
                .parameter(Parameter.SILENCE_MILLIS, 500)
                .start();
        var lies = new AtomicInteger();
        var lying = consortium.network().alter(sent -> {
            if (!(sent.message() instanceof ClientMessage.Reply reply
                    && reply.finding() instanceof Finding.RosterChanges(var real, var records, var summary)))
                return List.of(sent.message());
            var changes = lies.incrementAndGet() % 2 == 0
                    ? new RosterPages.Changes(
                            List.of(List.of(), List.of()), real.nodes(), real.committee(), real.parameters())
                    : new RosterPages.Changes(real.banks(), real.nodes(), real.committee(), Parameters.defaults());
            return List.of(new ClientMessage.Reply(
                    reply.id(),
                    reply.handovers(),
                    reply.anchor(),
                    new Finding.RosterChanges(changes, records, summary)));
        });

        consortium.leader().kill();
        consortium.awaitNextCommittee();
        consortium.await("several lies", () -> lies.get() > 8);
        assertEquals(
                consortium.genesis().roster(),
                consortium.bank(0).gateway().core().roster());

        lying.end();
        awaitRosters(consortium);
    }

    @Test
    void aGatewayCallsTheStandbysOnceAMemberIsGoneAndNotBefore() {
        var consortium = Simulation.withSeed(3).standbys(3).start();
        var called = new ArrayList<String>();
        consortium.network().watch(sent -> {
            if (sent.isFrom(consortium.bank(0).gateway())
                    && sent.carries(ClientMessage.Poll.class)
                    && sent.to().startsWith("standby")) called.add(sent.to());
        });
        consortium.runFor(ofSeconds(2));
        assertEquals(List.of(), called);

        consortium.leader().cutPower();
        consortium.runFor(ofMillis(5500));

        assertEquals(1, consortium.committee().epoch());
        assertEquals(List.of("standby-1", "standby-2", "standby-3"), called);
    }

    private static boolean endsEpoch(Message message) {
        return switch (message) {
            case ConsensusMessage.Committed(var signed) -> signed.statement().endsEpoch();
            case ConsensusMessage.CommitCertified(var certificate) ->
                certificate.statement().endsEpoch();
            default -> false;
        };
    }

    private static long pagesIn(RosterPages.Changes changes) {
        return Stream.concat(changes.banks().stream(), changes.nodes().stream())
                .filter(page -> !page.isEmpty())
                .count();
    }

    private static void awaitRosters(Consortium consortium) {
        consortium.await(
                "every gateway has the roster",
                () -> consortium.banks().stream()
                        .allMatch(bank -> bank.gateway().core().roster().equals(consortium.roster())));
    }
}
