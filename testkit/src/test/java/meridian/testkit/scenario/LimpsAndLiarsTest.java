package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Change;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.MembershipMessage.Attested;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Parameter;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Liars can neither make an honest member seem to limp, nor turn the limp of one into endless swaps.
class LimpsAndLiarsTest {
    private static final Duration GAP = ofMillis(300);

    /// Offers each of two nodes the other's seat without pause, so as to come before the honest members.
    private static final class Shuffler implements Adversary {
        private final Consortium consortium;
        private final List<String> pair;
        private final Map<String, Attestation.Signed> heard = new TreeMap<>();

        Shuffler(Consortium consortium, SimNode one, SimNode other) {
            this.consortium = consortium;
            pair = List.of(one.name(), other.name());
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof OfferAct) return;
            if (message instanceof Attested(var own)) heard.put(hands.name(), own);
            hands.send(to, message);
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            if (message instanceof Attested(var signed))
                heard.put(signed.statement().node(), signed);
            return true;
        }

        @Override
        public void start(Hands hands) {
            hands.every(ofMillis(10), () -> {
                List<String> move = consortium.roster().isSeated(pair.getFirst()) ? pair : pair.reversed();
                var attestations = heard.values().stream()
                        .filter(said -> said.statement().epoch()
                                == consortium.committee().epoch())
                        .filter(said -> said.statement().node().equals(move.getLast())
                                || said.statement()
                                        .complaintAbout(move.getFirst())
                                        .isPresent())
                        .toList();
                if (attestations.size() < consortium.committee().quorum()) return;
                var offer = new OfferAct(new Act.Swap(move.getFirst(), move.getLast(), attestations).toBytes());
                hands.send(new Peer.Node(consortium.leader().name()), offer);
            });
        }
    }

    /// Seems never to be late, since it repeats each heartbeat many times and says that its syncs take no time.
    private static final class Poser implements Adversary {
        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (!(message instanceof Heartbeat beat)) {
                hands.send(to, message);
                return;
            }
            var flattering = new Heartbeat(
                    beat.epoch(),
                    beat.view(),
                    beat.doubt(),
                    beat.skips(),
                    beat.unheard(),
                    beat.windowBytes(),
                    beat.certifiedHeight(),
                    beat.sentNanos(),
                    beat.echoNanos(),
                    beat.wallMillis(),
                    0,
                    beat.reading());
            for (int copy = 0; copy < 8; copy++) hands.send(to, flattering);
        }
    }

    /// A complaint names no standby, so a liar can use it to seat one that honest members would pass over.
    @Test
    void aLiarCannotPassASeatBackAndForthBetweenTwoNodesThatLimp() {
        Consortium consortium = Simulation.withSeed(1)
                .standbys(2)
                .parameter(Parameter.SLOWNESS_MILLIS, 10_000)
                .start();
        consortium.runFor(ofSeconds(3));
        SimNode member = consortium.members().getLast();
        SimNode standby = consortium.node("standby-1");
        member.limp(GAP);
        standby.limp(GAP);
        consortium.members().getFirst().corrupt(new Shuffler(consortium, member, standby));

        consortium.runFor(ofSeconds(40));

        assertEquals(
                List.of(
                        "standby-1 takes the seat of " + member + ", which was slow",
                        "standby-2 takes the seat of standby-1, which was slow"),
                SwapTest.acts(consortium));
    }

    @Test
    void butOneOnProbationStillTakesTheSeatOfAMemberThatRestsBesideOneThatLimps() {
        Consortium consortium = warm(7, 1);
        List<SimNode> members = consortium.members();
        members.getLast().disk().steadySyncs(ofMillis(60));
        consortium.within(ofSeconds(15)).awaitNextCommittee();
        consortium.network().delay(sent -> sent.isFrom(members.get(1)), ofMillis(400));
        consortium.runFor(ofSeconds(15));
        SimNode resting = members.getFirst();
        var owner = consortium
                .roster()
                .bank(consortium.roster().requireNode(resting.name()).bank());

        Plots.enact(consortium, resting, new Change.RestNode(resting.name(), true), List.of(owner));
        consortium.runFor(ofSeconds(5));

        assertFalse(consortium.roster().isSeated(resting.name()), SwapTest.acts(consortium)::toString);
    }

    @ParameterizedTest
    @CsvSource({"4, 1, 0, true", "4, 0, 1, true", "4, 1, 0, false", "4, 0, 1, false"})
    void liarsThatPoseAsPunctualEvictNobodyWhereAllHonestNodesLimpAlike(
            int seats, int lyingMembers, int lyingStandbys, boolean lackCpu) {
        Consortium consortium = warm(seats, 2);
        List<SimNode> members = consortium.members();
        List<SimNode> standbys = List.of(consortium.node("standby-1"), consortium.node("standby-2"));
        var liars = Stream.concat(
                        members.stream().limit(lyingMembers), standbys.stream().limit(lyingStandbys))
                .toList();
        for (SimNode node : consortium.nodes()) {
            if (liars.contains(node)) node.corrupt(new Poser());
            else if (lackCpu) node.limp(ofMillis(540));
            else node.disk().steadySyncs(ofMillis(60));
        }

        LimpingTest.assertNoSwapFor(ofSeconds(20), consortium);
    }

    @ParameterizedTest
    @ValueSource(ints = {90, 1500})
    void oneLiarOfFourCannotMakeAMemberLag(int delayMillis) {
        Consortium consortium = warm(4, 1);
        SimNode liar = consortium.members().getFirst();
        SimNode victim = consortium.members().get(1);
        liar.distrust();
        consortium
                .network()
                .delay(
                        sent -> sent.isFrom(liar) && sent.isTo(victim) && !sent.carries(Heartbeat.class),
                        ofMillis(delayMillis));

        consortium.runFor(ofSeconds(40));

        assertTrue(consortium.roster().isSeated(victim.name()), SwapTest.acts(consortium)::toString);
    }

    private static Consortium warm(int seats, int standbys) {
        Consortium consortium =
                Simulation.withSeed(1).cores(seats).standbys(standbys).sites(4).start();
        consortium.runFor(ofSeconds(15));
        consortium.startTraffic(10);
        return consortium;
    }
}
