package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Censor;
import meridian.testkit.adversary.Hands;
import meridian.testkit.adversary.Withholder;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Thirteen members in five sites that are 12 to 65 ms apart order the bytes of 200,000 transfers a second, and all the
/// members of one site go dark. Neighbouring seats share a site, which is the worst order.
class DarkSiteTest {
    private static final int[][] ROUND_TRIP_MILLIS = {
        {0, 12, 25, 55, 65}, {12, 0, 30, 50, 64}, {25, 30, 0, 30, 40}, {55, 50, 30, 0, 25}, {65, 64, 40, 25, 0}
    };
    private static final int SITES = ROUND_TRIP_MILLIS.length;
    private static final long BYTES_PER_SECOND = 8_000_000;

    private final Consortium consortium =
            Simulation.withSeed(1).cores(13).banks(SITES + 1).found();
    private final Map<String, Integer> sites = new HashMap<>();

    @ParameterizedTest(name = "{0}, site {1}")
    @CsvSource({"aaabbbcccddee, a, 0", "aaabbbcccddee, b, 1", "eecccaaabbbdd, c, 1"})
    void itCostsOneViewChangeIfItLeadsAndOtherwiseNone(String siteBySeat, char dark, int viewChanges) {
        start(siteBySeat);
        RogueGateway giant = consortium.turnRogue(consortium.bank(SITES));
        consortium.runFor(ofMillis(600));
        var small = consortium.banks().subList(0, SITES);
        var traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS).start(small, 100);
        keepSending(giant, consortium.chain().headOf(giant.bank()));
        consortium.runFor(ofMillis(300));
        long view = consortium.view();

        consortium
                .network()
                .isolate(consortium.members().stream()
                        .filter(member -> siteOf(member.name()) == dark - 'a')
                        .toList());
        Duration until = consortium.now().plusMillis(400);
        consortium.runFor(ofMillis(700));

        assertTrue(consortium.chain().headOf(giant.bank()).sequence() > 100, "the load was not ordered");
        assertEquals(viewChanges, consortium.view() - view);
        for (SimBank bank : small) {
            Duration longest = traffic.waitAt(1, bank, Duration.ZERO, until);
            assertTrue(longest.toMillis() < 300, () -> "a transfer waited " + longest);
        }
    }

    /// An opener leads for a moment even if the next opener is in its site.
    @Test
    @KnownBug("view changes ==> expected: <1> but was: <2>")
    void itCostsOneViewChangeAtTheStartOfAViewToo() {
        assertOneViewChangeInAViewAged(ofMillis(200));
    }

    @Test
    void andOnceTheOpenerHasGivenWay() {
        assertOneViewChangeInAViewAged(ofMillis(700));
    }

    private void assertOneViewChangeInAViewAged(Duration age) {
        startUnderLoad();
        long opened = consortium.view() + 1;
        var doubts = consortium.network().spreadDoubt(_ -> true);
        consortium.await("another view", () -> consortium.view() == opened);
        doubts.end();
        consortium.runFor(age);
        assertEquals(opened, consortium.view());

        darken(siteOf(consortium.leader().name()));
        consortium.runFor(ofMillis(700));

        ExpectedFailure.promise(() -> assertEquals(1, consortium.view() - opened, "view changes"));
    }

    @Test
    void noWaitPassesASecondIfALaterLeaderWithholds() {
        assertNoWaitPassesASecondUnder(new Withholder());
    }

    @Test
    void norIfItCensorsABank() {
        assertNoWaitPassesASecondUnder(new Censor(1));
    }

    @Test
    @KnownBug("a transfer waited")
    void norIfItLetsItsBlocksPileUp() {
        assertNoWaitPassesASecondUnder(new Congester(Set.of("core-11", "core-12")));
    }

    /// The leader's site goes dark, and whoever leads once the backlog has drained begins to lie.
    private void assertNoWaitPassesASecondUnder(Adversary liar) {
        Traffic traffic = startUnderLoad();
        long view = consortium.view();
        darken(siteOf(consortium.leader().name()));
        consortium.runFor(ofMillis(800));
        assertEquals(view + 1, consortium.view());

        consortium.leader().corrupt(liar);
        Duration until = consortium.now().plusMillis(300);
        consortium.runFor(ofMillis(1310));

        Duration longest = Collections.max(consortium.banks().stream()
                .map(bank -> traffic.waitAt(1, bank, Duration.ZERO, until))
                .toList());
        ExpectedFailure.promise(() -> assertTrue(longest.toMillis() <= 1000, "a transfer waited over a second"));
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

    /// Its echoes make a member of another site take it for a neighbour, and so ask to be skipped.
    @Test
    @KnownBug("an honest member got no turn")
    void theNextOpenerCannotHaveAMemberSkippedByFeigningNearness() {
        start("aaabbbcccddee");
        var victim = consortium.members().get(5);
        long tripNanos = ofMillis(ROUND_TRIP_MILLIS[0][1]).toNanos();
        consortium.members().get(1).corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                if (to.equals(victim.peer()) && message instanceof Heartbeat beat && beat.echoNanos() != 0)
                    hands.send(to, restated(beat, beat.windowBytes(), beat.echoNanos() + tripNanos));
                else hands.send(to, message);
            }
        });

        boolean led = consortium.runUntil(ofSeconds(6), () -> victim.equals(consortium.leader()));

        ExpectedFailure.promise(() -> assertTrue(led, "an honest member got no turn"));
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

    private Traffic startUnderLoad() {
        start("aaabbbcccddee");
        RogueGateway giant = consortium.turnRogue(consortium.bank(SITES));
        consortium.runFor(ofMillis(600));
        var traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks(), 20);
        keepSending(giant, consortium.chain().headOf(giant.bank()));
        consortium.runFor(ofMillis(300));
        return traffic;
    }

    private void darken(int site) {
        consortium
                .network()
                .isolate(consortium.members().stream()
                        .filter(member -> siteOf(member.name()) == site)
                        .toList());
    }

    private void start(String siteBySeat) {
        for (int seat = 0; seat < siteBySeat.length(); seat++)
            sites.put(consortium.members().get(seat).name(), siteBySeat.charAt(seat) - 'a');
        for (SimBank bank : consortium.banks())
            bank.gateways().forEach(gateway -> sites.put(gateway.name(), bank.index() % SITES));
        Arrays.stream(ROUND_TRIP_MILLIS)
                .flatMapToInt(Arrays::stream)
                .filter(millis -> millis > 0)
                .distinct()
                .forEach(millis -> consortium
                        .network()
                        .delay(
                                envelope -> ROUND_TRIP_MILLIS[siteOf(envelope.from())][siteOf(envelope.to())] == millis,
                                ofMillis(millis).dividedBy(2)));
        consortium.startAll();
        consortium.awaitService();
    }

    /// The large bank's machine comes later, and is in the first.
    private int siteOf(String host) {
        return sites.getOrDefault(host, 0);
    }

    /// Its transfers are large, and cheap to decline.
    private void keepSending(RogueGateway giant, ChainHead head) {
        var account = new AccountId(giant.bank(), 1);
        var reference = Reference.of(new byte[Reference.MAX_BYTES]);
        var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, reference, false);
        Batch batch = giant.sign(head, Collections.nCopies(500, transfer));
        giant.submit(batch, consortium.members());
        consortium.after(
                ofNanos(batch.sizeBytes() * 1_000_000_000L / BYTES_PER_SECOND),
                () -> keepSending(giant, requireNonNull(head.after(batch))));
    }
}
