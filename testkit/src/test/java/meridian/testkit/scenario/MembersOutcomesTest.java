package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ClientMessage.Poll;
import meridian.protocol.message.ClientMessage.Polled;
import meridian.protocol.message.ClientMessage.Present;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ClientMessage.Subscribe;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Tally;
import meridian.protocol.vote.Vote;
import meridian.replica.storage.Annals;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Envelope;
import org.junit.jupiter.api.Test;

/// What members send to gateways ahead of finality, and what they do with an early certificate.
class MembersOutcomesTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).banks(2).sites(4).start();
    private final List<Envelope> seen = new ArrayList<>();

    @Test
    void aBanksResultsGoOnceAndTheStatementsThatNobodyAwaitsShareTheirFrames() {
        consortium
                .network()
                .alter(sent -> List.of(
                        sent.message() instanceof Subscribe own
                                ? new Subscribe(own.epoch(), false, false)
                                : sent.message()));
        var traffic = consortium.startTraffic(600);
        consortium.runFor(ofMillis(600));
        watch();
        consortium.runFor(ofMillis(400));
        traffic.stop();
        consortium.runFor(ofMillis(200));

        SimNode member = consortium.voters().getFirst();
        List<Executed> frames = seen.stream()
                .filter(sent ->
                        sent.isFrom(member) && sent.isTo(consortium.bank(0).gateway()))
                .flatMap(sent -> sent.message() instanceof Executed frame ? Stream.of(frame) : Stream.empty())
                .toList();
        var withResults = new HashSet<Long>();
        var committed = new HashSet<Long>();
        for (var push :
                frames.stream().flatMap(frame -> frame.pushes().stream()).toList()) {
            long height = push.signed().statement().height();
            if (push.signed().statement() instanceof Commit) committed.add(height);
            if (push.batches().isEmpty()) continue;
            assertTrue(withResults.add(height), "the results of " + height + " went twice");
            assertTrue(push.signed().statement() instanceof Outcome);
        }
        assertTrue(withResults.size() > 20 && committed.containsAll(withResults));
        assertTrue(frames.size() < withResults.size() * 5 / 4, frames.size() + " frames for " + withResults.size());
    }

    @Test
    void anEarlyCertificateThatOneMemberIsShownGetsItsCommitsWithNoFinalization() {
        Certificate<Outcome> early = certifyEarlyOnly();
        SimNode shown = consortium.voters().getFirst();
        assertTrue(consortium.height() < early.statement().height());

        consortium
                .network()
                .alter(sent ->
                        List.of(sent.carries(Submit.class) && sent.isTo(shown) ? new Present(early) : sent.message()));

        assertTrue(consortium.runUntil(
                ofMillis(200), () -> consortium.height() >= early.statement().height()));
    }

    @Test
    void noSignerTellsAPollLessThanItsEarlyCertificateEvenAfterAPowerLoss() {
        Certificate<Outcome> early = certifyEarlyOnly();
        consortium.network().drop(sent -> sent.carries(Present.class));
        consortium.network().alter(sent -> List.of(sent.carries(Subscribe.class) ? new Poll(1) : sent.message()));
        seen.clear();
        consortium.runFor(ofMillis(550));
        assertNoSignerToldLessThan(early);

        consortium.members().forEach(SimNode::cutPower);
        seen.clear();
        consortium.startAll();
        consortium.runFor(ofSeconds(2));
        assertNoSignerToldLessThan(early);
    }

    @Test
    void aViewsOpeningIsKeptOutsideTheBlockLog() {
        consortium.leader().kill();
        long height = consortium.height();
        watch();
        consortium.await("a later view's blocks", () -> consortium.height() > height + 2);
        consortium.runFor(ofMillis(100));

        BlockHeader last = seen.stream()
                .flatMap(sent -> sent.message() instanceof Proposal block ? Stream.of(block.header()) : Stream.empty())
                .toList()
                .getLast();
        Annals annals =
                consortium.voters().getFirst().replica().follower().blocks().annals();
        assertEquals(
                last.view(),
                requireNonNull(annals.firstOf(last.descent().lineage())).view());
    }

    private void assertNoSignerToldLessThan(Certificate<Outcome> early) {
        var lowest = new HashMap<String, Long>();
        for (Envelope sent : seen) {
            if (sent.message() instanceof Polled told) lowest.merge(sent.from(), told.height(), Math::min);
        }
        for (var signature : early.signatures()) {
            String signer = consortium.committee().member(signature.seat()).name();
            assertTrue(requireNonNull(lowest.get(signer)) >= early.statement().height(), signer + " in " + lowest);
        }
    }

    /// Loses every FINALIZE from now on, and returns a locked certificate of a block that is not final.
    private Certificate<Outcome> certifyEarlyOnly() {
        consortium.startTraffic(300);
        consortium.runFor(ofMillis(300));
        consortium
                .network()
                .drop(sent -> sent.message() instanceof Voted(var vote)
                        && vote.statement().kind() == Vote.Kind.FINALIZE);
        consortium.runFor(ofMillis(15));
        watch();
        consortium.runFor(ofMillis(40));
        Map<Outcome, Tally<Outcome>> tallies = new HashMap<>();
        Certificate<Outcome> last = null;
        for (Envelope sent : seen) {
            if (!sent.carries(Executed.class)) continue;
            for (var signed : sent.message().statements()) {
                if (!(signed.statement() instanceof Outcome said) || said.grade() != Outcome.Grade.LOCKED) continue;
                var whole = tallies.computeIfAbsent(said, _ -> new Tally<>(consortium.domain(), consortium.committee()))
                        .add(signed.as(Outcome.class));
                if (whole != null) last = whole;
            }
        }
        return requireNonNull(last);
    }

    private void watch() {
        consortium.network().watch(seen::add);
    }
}
