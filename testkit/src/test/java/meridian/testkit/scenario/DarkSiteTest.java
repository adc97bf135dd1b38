package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Urge;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Roster;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Censor;
import meridian.testkit.adversary.Hands;
import meridian.testkit.adversary.Withholder;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A [NationalLoad] orders the bytes of 200,000 transfers a second, and all the members of one site go dark. The
/// genesis lists a site's members side by side, which is the worst order.
class DarkSiteTest {
    private static final String SIDE_BY_SIDE = "aaabbbcccddee";
    private static final Set<String> VICTIMS = Set.of("core-11", "core-12");
    private static final int CONGESTING_BYTES = 3 << 20;

    @ParameterizedTest(name = "{0}, site {1}")
    @CsvSource({
        "aaabbbcccddee, a, 1",
        "aaabbbcccddee, b, 0",
        "eecccaaabbbdd, a, 1",
        "bbbaaacccddee, b, 1",
        "cccaaabbbddee, c, 1"
    })
    void itCostsOneViewChangeIfItLeadsAndOtherwiseNone(String siteByMember, char dark, int viewChanges) {
        var national = new NationalLoad(siteByMember);
        Consortium consortium = national.consortium;
        Traffic traffic = load(national, 100);
        long view = consortium.view();

        national.darken(dark - 'a');
        Duration until = consortium.now().plusMillis(400);
        consortium.runFor(ofMillis(700));

        assertTrue(national.giant.ordered() > 100, "the load was not ordered");
        assertEquals(viewChanges, consortium.view() - view);
        Duration longest = longestWait(national, traffic, until);
        assertTrue(longest.toMillis() < 300, () -> "a transfer waited " + longest);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3})
    void withManyBanksBlocksAreFewerAndItCostsNoMore(int seed) {
        var national =
                new NationalLoad(SIDE_BY_SIDE, "", Simulation.withSeed(seed).bystanders(Roster.FEW_BANKS));
        Consortium consortium = national.consortium;
        Traffic traffic = load(national, 100);
        long view = consortium.view();
        long height = consortium.height();
        consortium.runFor(ofMillis(500));
        long blocks = consortium.height() - height;
        assertTrue(blocks < 55, () -> blocks + " blocks in half a second");

        national.darken(national.siteOf(consortium.leader().name()));
        Duration until = consortium.now().plusMillis(400);
        consortium.runFor(ofMillis(700));

        assertEquals(1, consortium.view() - view);
        Duration longest = longestWait(national, traffic, until);
        assertTrue(longest.toMillis() < 300, () -> "a transfer waited " + longest);
    }

    @ParameterizedTest(name = "after {0} ms")
    @ValueSource(ints = {200, 700})
    void itCostsOneViewChangeInAYoungViewToo(int ageMillis) {
        var national = new NationalLoad(SIDE_BY_SIDE);
        Consortium consortium = national.consortium;
        load(national, 20);
        long opened = consortium.view() + 1;
        var doubts = consortium.network().spreadDoubt(_ -> true);
        consortium.await("another view", () -> consortium.view() == opened);
        doubts.end();
        consortium.runFor(ofMillis(ageMillis));
        assertEquals(opened, consortium.view());

        national.darken(national.siteOf(consortium.leader().name()));
        consortium.runFor(ofMillis(700));

        assertEquals(1, consortium.view() - opened, "view changes");
    }

    enum Lie {
        WITHHOLDS,
        CENSORS,
        LETS_BLOCKS_PILE_UP,
        RATIONS;

        Adversary against(int largeBank) {
            return switch (this) {
                case WITHHOLDS -> new Withholder();
                case CENSORS -> new Censor(1);
                case LETS_BLOCKS_PILE_UP -> new Congester(VICTIMS);
                case RATIONS -> new Rationer(largeBank);
            };
        }
    }

    /// The leader's site goes dark, and whoever leads once the backlog has drained begins to lie.
    @ParameterizedTest(name = "{0}, and its bank congests: {1}")
    @CsvSource({
        "WITHHOLDS, false",
        "CENSORS, false",
        "LETS_BLOCKS_PILE_UP, false",
        "LETS_BLOCKS_PILE_UP, true",
        "RATIONS, true"
    })
    void noWaitPassesASecondIfALaterLeaderLies(Lie lie, boolean congests) {
        var national = new NationalLoad(SIDE_BY_SIDE);
        Consortium consortium = national.consortium;
        Traffic traffic = load(national, 20);
        long view = consortium.view();
        national.darken(national.siteOf(consortium.leader().name()));
        consortium.runFor(ofMillis(800));
        assertEquals(view + 1, consortium.view());

        consortium.leader().corrupt(lie.against(national.giant.bank()));
        if (congests) congestDuringTheTurnOf(consortium.leader(), national);

        assertNoWaitPassesASecond(national, traffic);
    }

    /// The view after the liar's falls to the dark site.
    @ParameterizedTest
    @EnumSource(names = {"LETS_BLOCKS_PILE_UP", "RATIONS"})
    void norIfTheLiarOpensTheNextViewAndCongestsIt(Lie lie) {
        var national = new NationalLoad("abacabcbcdede");
        Consortium consortium = national.consortium;
        Traffic traffic = load(national, 20);
        SimNode liar = consortium.voters().getFirst();
        liar.corrupt(lie.against(national.giant.bank()));

        national.darken(0);
        consortium.await("the liar's view", () -> liar.equals(consortium.leader()));
        congestDuringTheTurnOf(liar, national);

        assertNoWaitPassesASecond(national, traffic);
        assertEquals(4, consortium.view());
    }

    /// Its blocks come as late as they may: at 225 ms its view ends before the first. The next falls to the dark site.
    @Test
    void norIfItAlsoUsesEachDeadlineToItsEnd() {
        var national = new NationalLoad("abacabcbcdede");
        Consortium consortium = national.consortium;
        Traffic traffic = load(national, 20);
        SimNode liar = consortium.voters().getFirst();
        rationLate(liar, national, ofMillis(200));

        national.darken(0);
        consortium.await("the liar's view", () -> liar.equals(consortium.leader()));
        congestDuringTheTurnOf(liar, national);

        assertNoWaitPassesASecond(national, traffic);
        assertEquals(4, consortium.view());
    }

    /// The site goes dark just as its member should replace the liar, who would open the view after that.
    @Test
    void norIfTheLiarWouldLeadBothBeforeAndAfterTheDarkSite() {
        var national = new NationalLoad("abcabcabcdede");
        Consortium consortium = national.consortium;
        SimNode liar = consortium.members().get(2);
        consortium.await("the liar's turn", () -> liar.equals(consortium.leader()));
        Traffic traffic = load(national, 20);
        congestDuringTheTurnOf(liar, national);
        consortium.runFor(ofMillis(100));

        rationLate(liar, national, ofMillis(100));
        consortium.await("the next view", () -> consortium.view() == 2);
        national.darken(1);
        consortium.await("the liar's view", () -> consortium.view() == 3);
        congestDuringTheTurnOf(liar, national);

        assertNoWaitPassesASecond(national, traffic);
    }

    private static void rationLate(SimNode liar, NationalLoad national, Duration delay) {
        int bank = national.giant.bank();
        liar.corrupt(new Rationer(bank));
        var network = national.consortium.network();
        network.drop(sent -> sent.isTo(liar) && sent.message() instanceof Submit(var batch) && batch.bank() == bank);
        network.delay(sent -> sent.isFrom(liar) && sent.carries(Proposal.class), delay);
    }

    /// Otherwise a liar could hold up its own turn, and then the view that replaces it.
    @Test
    void theFirstOpenerOutsideTheDarkSiteTakesNoTurn() {
        var national = new NationalLoad(SIDE_BY_SIDE);
        List<SimNode> openers = national.consortium.voters();
        national.darken(national.siteOf(openers.getFirst().name()));

        Set<SimNode> leaders = leadersOfARound(national.consortium);

        assertFalse(leaders.contains(openers.get(1)));
        assertEquals(9, leaders.size());
    }

    /// Its echoes make every member take it for a neighbour.
    @Test
    void theNextOpenerCannotHaveAMemberSkippedByFeigningNearness() {
        var national = new NationalLoad(SIDE_BY_SIDE);
        SimNode opener = national.consortium.voters().getFirst();
        opener.corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                if (to instanceof Peer.Node(var name) && message instanceof Heartbeat beat && beat.echoNanos() != 0) {
                    long tripNanos = ofMillis(national.roundTripMillis(hands.name(), name))
                            .toNanos();
                    hands.send(to, restated(beat, beat.windowBytes(), beat.echoNanos() + tripNanos));
                } else hands.send(to, message);
            }
        });
        var elsewhere = new HashSet<>(national.consortium.members());
        national.membersAt(national.siteOf(opener.name())).forEach(elsewhere::remove);

        assertEquals(elsewhere, leadersOfARound(national.consortium));
    }

    private static Set<SimNode> leadersOfARound(Consortium consortium) {
        var leaders = new HashSet<SimNode>();
        for (int second = 0; second < 18; second++) {
            leaders.add(consortium.leader());
            consortium.runFor(ofSeconds(1));
        }
        assertEquals(1, consortium.view());
        return leaders;
    }

    private static Traffic load(NationalLoad national, int perSmallBank) {
        national.consortium.runFor(ofMillis(600));
        var traffic =
                new Traffic(national.consortium, Traffic.Mix.TRANSFERS).start(national.smallBanks(), perSmallBank);
        national.giant.keepSending();
        national.consortium.runFor(ofMillis(300));
        return traffic;
    }

    private static void congestDuringTheTurnOf(SimNode liar, NationalLoad national) {
        if (!liar.equals(national.consortium.leader())) return;
        national.accomplice.sendAtOnce(CONGESTING_BYTES);
        national.consortium.after(ofMillis(300), () -> congestDuringTheTurnOf(liar, national));
    }

    private static void assertNoWaitPassesASecond(NationalLoad national, Traffic traffic) {
        Duration until = national.consortium.now().plusMillis(300);
        national.consortium.runFor(ofMillis(1310));

        Duration longest =
                Collections.max(List.of(longestWait(national, traffic, until), national.giant.longestWait()));
        assertTrue(longest.toMillis() <= 1000, () -> "a transfer waited " + longest);
    }

    private static Duration longestWait(NationalLoad national, Traffic traffic, Duration until) {
        return Collections.max(national.smallBanks().stream()
                .map(bank -> traffic.waitAt(1, bank, Duration.ZERO, until))
                .toList());
    }

    /// Casts no vote and keeps its blocks from a few members, too few to end the view. It states a tiny window, so the
    /// rest soon take what is in flight for congestion.
    private record Congester(Set<String> victims) implements Adversary {
        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Heartbeat beat) hands.send(to, restated(beat, 1, beat.echoNanos()));
            else if (!(message instanceof Voted) && !(to instanceof Peer.Node(var name) && victims.contains(name)))
                hands.send(to, message);
        }
    }

    /// Leaves a large bank waiting, as a leader with a full window would, and listens to no urging.
    private record Rationer(Censor censor) implements Adversary {
        Rationer(int bank) {
            this(new Censor(bank));
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            censor.outgoing(to, message, hands);
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            return !(message instanceof Urge) && censor.admits(from, message, hands);
        }
    }

    private static Heartbeat restated(Heartbeat beat, int windowBytes, long echoNanos) {
        return new Heartbeat(
                beat.epoch(),
                beat.view(),
                beat.doubt(),
                beat.skips(),
                beat.unheard(),
                windowBytes,
                beat.certifiedHeight(),
                beat.sentNanos(),
                echoNanos,
                beat.wallMillis(),
                beat.syncNanos(),
                beat.reading());
    }
}
