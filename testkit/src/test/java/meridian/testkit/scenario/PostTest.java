package meridian.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import meridian.client.post.Letter;
import meridian.client.post.Post;
import meridian.protocol.message.PostMessage;
import meridian.protocol.message.PostMessage.Carry;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Letters between two banks' gateways, through relays that fail and lie.
class PostTest {
    private static final String SECRET = "Ada Lovelace pays her rent";

    /// The tag of a parcel with letters. While standbys serve, members only answer and pass greetings on.
    private static final byte FRAME = 2;

    /// Answers each letter that ends with a question mark.
    private static final class Clerk {
        final Set<String> heard = new LinkedHashSet<>();
        final Map<Integer, Letter> questions = new HashMap<>();
        final Loop loop;
        final Post post;

        Clerk(Consortium consortium, SimGateway gateway) {
            loop = gateway.loop("post");
            post = new Post(gateway.core(), loop, consortium.newDice(), (line, letter) -> {
                String text = new String(letter, UTF_8);
                heard.add(line.bank() + ": " + text);
                if (text.endsWith("?")) line.reply(gateway.name().getBytes(UTF_8));
            });
            post.start();
        }

        void send(int bank, String text) {
            loop.post(() -> assertNotNull(post.send(bank, text.getBytes(UTF_8))));
        }

        /// Withdraws the last question to that bank.
        void ask(int bank) {
            loop.post(() -> {
                Letter last = questions.put(bank, requireNonNull(post.ask(bank, "well?".getBytes(UTF_8))));
                if (last != null) post.withdraw(bank, last);
            });
        }
    }

    private static Simulation small(int standbys) {
        return Simulation.withSeed(1).cores(4).standbys(standbys).watchers(1).banks(7);
    }

    private static Clerk clerk(Consortium consortium, int bank) {
        return new Clerk(consortium, consortium.bank(bank).gateway());
    }

    @Test
    void aLetterReachesEachGatewayOfItsBankThatListensAndNoNodeCanReadIt() {
        var consortium = small(2).start();
        var senders = new TreeSet<String>();
        consortium.network().tap((machine, message) -> {
            boolean isFrame = message instanceof Carry any && any.parcel().array()[0] == FRAME;
            if (machine.startsWith("core") ? isFrame : message instanceof PostMessage) senders.add(machine);
            if (message instanceof Carry carry)
                assertFalse(new String(carry.parcel().array(), UTF_8).contains("Lovelace"));
        });
        Clerk payer = clerk(consortium, 0);
        Clerk payee = clerk(consortium, 1);
        Clerk third = clerk(consortium, 2);
        payer.send(1, SECRET + "?");
        consortium.await("a reply", () -> payer.heard.contains("1: gateway-2"));
        var late = new Clerk(consortium, consortium.bank(1).addSpare());
        consortium.await("the spare's reply", () -> payer.heard.contains("1: gateway-2b"));

        assertEquals(Set.of("0: " + SECRET + "?"), payee.heard);
        assertEquals(payee.heard, late.heard);
        assertEquals(Set.of(), third.heard);
        assertEquals(Set.of("gateway-1", "gateway-2", "gateway-2b", "gateway-3", "standby-1", "standby-2"), senders);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRelayThatLiesOnlyCostsTime(int which) {
        var consortium = small(2).start();
        var standbys = consortium.nodes(Role.STANDBY);
        SimNode liar = standbys.get(which);
        // Letters take one relay, so the other is away until the liar has been chosen.
        var away = consortium.network().isolate(List.of(standbys.get(1 - which)));
        consortium.runFor(Duration.ofSeconds(4));
        Clerk payer = clerk(consortium, 0);
        Clerk payee = clerk(consortium, 1);
        Clerk third = clerk(consortium, 2);
        payer.send(1, "first");
        third.send(1, "third");
        consortium.await("both lines", () -> payee.heard.size() == 2);
        away.end();
        consortium.runFor(Duration.ofMillis(600));
        var _ = consortium.network().alter(envelope -> {
            if (!envelope.isFrom(liar) || !(envelope.message() instanceof Carry real))
                return List.of(envelope.message());
            byte[] changed = real.parcel().array().clone();
            changed[changed.length / 2] ^= 1;
            return List.of(
                    new Carry(real.bank(), real.fromBox(), real.toBox(), new Bytes(changed)),
                    new Carry(2, real.fromBox(), real.toBox(), real.parcel()),
                    new Carry(real.bank(), real.fromBox(), real.toBox(), new Bytes(new byte[] {2})));
        });
        payer.send(1, SECRET + "?");

        consortium.within(Duration.ofSeconds(2)).await("a reply", () -> !payer.heard.isEmpty());
        assertEquals(Set.of("0: first", "2: third", "0: " + SECRET + "?"), payee.heard);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void membersRelayWhereNoStandbyAnswers(int deadStandbys) {
        var consortium = small(deadStandbys).start();
        consortium.nodes(Role.STANDBY).forEach(SimNode::kill);
        Clerk payee = clerk(consortium, 1);
        clerk(consortium, 0).send(1, SECRET);

        consortium.within(Duration.ofSeconds(3)).await("the letter", () -> payee.heard.contains("0: " + SECRET));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void membersRelayForOneBankThatReachesNoStandbyAndOnlyForAsLong(int cutOff) {
        var consortium = small(2).start();
        String gateway = consortium.bank(cutOff).gateway().name();
        var cut = consortium
                .network()
                .drop(sent -> (sent.from().equals(gateway) && sent.to().startsWith("standby"))
                        || (sent.to().equals(gateway) && sent.from().startsWith("standby")));
        Clerk payer = clerk(consortium, 0);
        var _ = clerk(consortium, 1);
        payer.send(1, SECRET + "?");
        consortium.within(Duration.ofSeconds(3)).await("a reply", () -> !payer.heard.isEmpty());

        cut.end();
        var carriers = new TreeSet<String>();
        consortium.network().tap((machine, message) -> {
            if (message instanceof Carry carry && carry.parcel().size() > SECRET.length() * 20)
                carriers.add(machine.replaceAll("-.*", ""));
        });
        for (int i = 0; i < 100; i++) {
            carriers.clear();
            payer.send(1, SECRET.repeat(20) + "?");
            consortium.runFor(Duration.ofMillis(100));
        }
        assertEquals(Set.of("gateway", "standby"), carriers);
    }

    @Test
    void strainedMembersRelayIfTheLedgerHasNoStandby() {
        assertTrue(strainedMembersRelay(0));
    }

    @Test
    @KnownBug("the letter waits")
    void andIfAllItsStandbysAreDown() {
        boolean isRelayed = strainedMembersRelay(1);
        ExpectedFailure.promise(() -> assertTrue(isRelayed, "the letter waits"));
    }

    private boolean strainedMembersRelay(int standbys) {
        var consortium = small(standbys).start();
        Clerk payer = clerk(consortium, 0);
        Clerk payee = clerk(consortium, 1);
        payer.send(1, "first");
        consortium.await("a line", () -> !payee.heard.isEmpty());
        consortium.nodes(Role.STANDBY).forEach(SimNode::kill);

        for (int turn = 0; turn < 10; turn++) {
            if (turn == 5) payer.send(1, SECRET);
            consortium.members().forEach(member -> member.holdUp("ordering", Duration.ofMillis(400)));
            consortium.runFor(Duration.ofMillis(500));
        }

        return payee.heard.contains("0: " + SECRET);
    }

    /// Members carry nothing while they are strained, which a process that starts beside them can cause.
    @Test
    void theOnlyStandbyRelaysBeforeItHasItsState() {
        var consortium = small(1).start();
        consortium.runFor(Duration.ofSeconds(2));
        var _ = consortium
                .network()
                .drop(sent -> sent.from().startsWith("core") && sent.message() instanceof PostMessage);
        SimNode standby = consortium.nodes(Role.STANDBY).getFirst();
        standby.kill();
        standby.start();
        standby.holdUp("snapshot", Duration.ofMinutes(1));

        Clerk payee = clerk(consortium, 1);
        clerk(consortium, 0).send(1, "first");

        consortium.within(Duration.ofSeconds(3)).await("the letter", () -> payee.heard.contains("0: first"));
        assertFalse(standby.replica().catchup().isCurrent());
    }

    @Test
    void membersRelayIfEveryStandbyLies() {
        var consortium = small(2).start();
        Clerk payer = clerk(consortium, 0);
        Clerk payee = clerk(consortium, 1);
        payer.send(1, "first");
        consortium.await("a line", () -> !payee.heard.isEmpty());
        var _ = consortium.network().drop(sent -> sent.from().startsWith("standby") && sent.carries(Carry.class));
        payer.send(1, SECRET + "?");

        consortium.within(Duration.ofSeconds(2)).await("a reply", () -> !payer.heard.isEmpty());
    }

    /// The line begins at the standby of a third site. In the first two cases, only one of the banks has its own.
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void lettersComeToTakeAStandbyInTheSiteOfEitherBank(int siteWithoutStandby) {
        var consortium = small(3).sites(3).start();
        Clerk payer = clerk(consortium, 0);
        var _ = clerk(consortium, 1);
        SimNode far = standbyIn(consortium, 2);
        var away = consortium.network().isolate(List.of(standbyIn(consortium, 0), standbyIn(consortium, 1)));
        consortium.runFor(Duration.ofSeconds(4));
        assertEquals(Set.of(far.name()), carriers(consortium, payer, 20));
        away.end();
        if (siteWithoutStandby < 2) standbyIn(consortium, siteWithoutStandby).kill();
        ask(consortium, payer, 60);

        assertFalse(carriers(consortium, payer, 120).contains(far.name()));
    }

    @Test
    void aNearStandbyThatLosesLettersIsTriedLessAndLessOften() {
        var consortium = small(3).sites(3).start();
        Clerk payer = clerk(consortium, 0);
        var _ = clerk(consortium, 1);
        SimNode liar = standbyIn(consortium, 0);
        var _ = consortium.network().drop(sent -> sent.isFrom(liar) && sent.carries(Carry.class));
        ask(consortium, payer, 240);

        long late = IntStream.range(0, 160)
                .filter(_ -> {
                    payer.heard.clear();
                    ask(consortium, payer, 2);
                    return payer.heard.isEmpty();
                })
                .count();
        assertEquals(0, late);
    }

    /// Each pair of sites is 10 ms apart, so a question that takes 100 ms has been sent twice.
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noLetterWaitsWhenItsRelayTakesASeat(int victim) {
        var consortium = small(3).sites(3).start();
        List<Clerk> clerks =
                IntStream.range(0, 6).mapToObj(bank -> clerk(consortium, bank)).toList();
        var _ = slowestRound(consortium, clerks, Duration.ofSeconds(6));
        var before = consortium.committee();

        consortium.members().get(victim).kill();
        Duration slowest = slowestRound(consortium, clerks, Duration.ofSeconds(15));

        assertNotEquals(before, consortium.committee());
        assertTrue(slowest.toMillis() < 100, "a question took " + slowest);
    }

    /// In a round, every bank asks every other one a question.
    private static Duration slowestRound(Consortium consortium, List<Clerk> clerks, Duration span) {
        Duration slowest = Duration.ZERO;
        for (Duration end = consortium.now().plus(span); consortium.now().compareTo(end) < 0; ) {
            Duration began = consortium.now();
            for (Clerk clerk : clerks) {
                clerk.heard.clear();
                for (int bank = 0; bank < clerks.size(); bank++) {
                    if (!clerks.get(bank).equals(clerk)) clerk.ask(bank);
                }
            }
            int lines = 2 * (clerks.size() - 1);
            consortium.await("the replies", () -> clerks.stream().allMatch(clerk -> clerk.heard.size() == lines));
            slowest = Collections.max(List.of(slowest, consortium.now().minus(began)));
        }
        return slowest;
    }

    private static SimNode standbyIn(Consortium consortium, int site) {
        return consortium.nodes(Role.STANDBY).stream()
                .filter(node -> node.site() == site)
                .findFirst()
                .orElseThrow();
    }

    /// The standbys that pass frames on while so many questions are asked.
    private static Set<String> carriers(Consortium consortium, Clerk payer, int questions) {
        var carriers = new TreeSet<String>();
        consortium.network().watch(sent -> {
            if (sent.from().startsWith("standby")
                    && sent.message() instanceof Carry carry
                    && carry.parcel().array()[0] == FRAME) carriers.add(sent.from());
        });
        ask(consortium, payer, questions);
        return Set.copyOf(carriers);
    }

    private static void ask(Consortium consortium, Clerk payer, int questions) {
        for (int i = 0; i < questions; i++) {
            payer.send(1, SECRET + "?");
            consortium.runFor(Duration.ofMillis(50));
        }
    }

    @Test
    void whatIsSentJustBeforeADepartureSharesItsFrame() {
        var consortium = small(1).start();
        Clerk payer = clerk(consortium, 0);
        Clerk payee = clerk(consortium, 1);
        payer.send(1, "first");
        consortium.await("a line", () -> !payee.heard.isEmpty());
        var frames = new AtomicInteger();
        consortium.network().tap((machine, message) -> {
            if (machine.equals("gateway-1")
                    && message instanceof Carry carry
                    && carry.parcel().array()[0] == FRAME) frames.incrementAndGet();
        });
        payer.loop.post(() -> {
            payer.post.tell(1, "early".getBytes(UTF_8));
            payer.post.beforeDeparture(() -> payer.post.tell(1, "late".getBytes(UTF_8)));
        });
        consortium.await("both", () -> payee.heard.containsAll(Set.of("0: early", "0: late")));

        assertEquals(1, frames.get());
    }

    @Test
    void receiptsRideWithLettersThatComeWithinATick() {
        var consortium = small(1).start();
        Clerk payer = clerk(consortium, 0);
        var _ = clerk(consortium, 1);
        ask(consortium, payer, 20);
        var frames = new AtomicInteger();
        consortium.network().tap((machine, message) -> {
            if (machine.startsWith("gateway")
                    && message instanceof Carry carry
                    && carry.parcel().array()[0] == FRAME) frames.incrementAndGet();
        });
        ask(consortium, payer, 20);
        consortium.runFor(Duration.ofSeconds(1));

        assertEquals(20 + 20 + 1, frames.get(), "the questions, the replies and the last one's receipt");
    }

    @Test
    void aBankThatNeverListensFillsOnlyItsOwnShare() {
        var consortium = small(1).start();
        Clerk payer = clerk(consortium, 0);
        Clerk payee = clerk(consortium, 1);
        payer.loop.post(() -> {
            var large = new byte[Letter.MAX_BYTES];
            for (int i = 0; i < 128; i++) assertNotNull(payer.post.send(2, large));
            assertNull(payer.post.send(2, large));
        });
        payer.send(1, SECRET);

        consortium.await("the letter", () -> !payee.heard.isEmpty());
    }

    @Test
    void nothingIsSentBeforeTheSwitchOfTheRules() {
        var consortium = small(1).rules(2).start();
        consortium.network().tap((_, message) -> assertFalse(message instanceof PostMessage));
        Clerk payee = clerk(consortium, 1);
        clerk(consortium, 0).send(1, SECRET);
        consortium.runFor(Duration.ofSeconds(2));

        assertEquals(Set.of(), payee.heard);
    }
}
