package meridian.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.BankSecrets;
import org.junit.jupiter.api.Test;

class QuietStartTest {
    private static final long START_MILLIS = 1_000_000;
    private static final Peer.Node A = new Peer.Node("a");
    private static final Peer.Node B = new Peer.Node("b");
    private static final Peer.Node C = new Peer.Node("c");
    private static final Peer.Node STANDBY = new Peer.Node("standby");

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Committee> committees = new ArrayList<>(List.of(committee("a", "b", "c", "d")));
    private final Set<Peer.Node> callers = new HashSet<>();
    private int wanted;

    @Test
    void aMemberDialsOnlyMembersUntilTheLedgerHasRunForAsLongAsItTookToStart() {
        QuietStart member = started(A);
        assertEquals(1, wanted);
        member.certified(START_MILLIS - 1, ofSeconds(1));
        member.certified(START_MILLIS + 3000, ofSeconds(3));
        callers.addAll(Set.of(B, C, STANDBY));
        member.look(ofMillis(5900));
        assertTrue(member.mayDial(B));
        assertFalse(member.mayDial(STANDBY));

        member.look(ofSeconds(6));
        assertTrue(member.mayDial(STANDBY));
        assertEquals(1, wanted);
    }

    @Test
    void aStandbyWaitsUntilMoreThanFNodesHaveDialledIt() {
        QuietStart standby = started(STANDBY);
        callers.add(A);
        standby.look(ofSeconds(10));
        assertFalse(standby.mayDial(B));
        assertEquals(0, wanted);

        callers.add(B);
        standby.look(ofSeconds(10));
        assertTrue(standby.mayDial(B));
        assertEquals(1, wanted);
    }

    @Test
    void aStandbyThatLearnsOfItsSeatLoadsAndDialsBothCommittees() {
        QuietStart standby = started(STANDBY);
        committees.add(committee("standby", "b", "c", "d"));
        standby.look(ofSeconds(1));

        assertEquals(1, wanted);
        assertTrue(standby.mayDial(A) && standby.mayDial(B));
    }

    @Test
    void aMemberThatHasMissedAnothersNewKeyDialsEveryoneAtOnce() {
        QuietStart member = started(A);
        member.heed(() -> Map.of("b", "unreachable: nothing accepts the connection"));
        member.look(ofSeconds(1));
        assertFalse(member.mayDial(STANDBY));

        member.heed(() -> Map.of("b", "wrong_key: that is not the key of b"));
        member.look(ofSeconds(1));
        assertTrue(member.mayDial(STANDBY));
    }

    @Test
    void aMemberThatHasMissedTheMovesOfOthersDialsEveryoneInTimeForService() {
        QuietStart member = started(A);
        callers.addAll(Set.of(B, C));
        member.heed(() -> Map.of("b", "unreachable: refused", "c", "unreachable: refused"));
        member.look(ofSeconds(4));
        assertFalse(member.mayDial(STANDBY));

        member.look(ofSeconds(5));
        assertTrue(member.mayDial(STANDBY));
    }

    @Test
    void soDoesOneThatHasMissedAHandoverAndWaitsForAFormerMember() {
        QuietStart member = started(A);
        callers.addAll(Set.of(B, STANDBY));
        member.look(ofSeconds(5));

        assertTrue(member.mayDial(STANDBY));
    }

    @Test
    void aMemberThatFetchesAStateDialsTheArchivesAtOnce() {
        QuietStart member = started(A);
        member.needsOldBlocks();
        member.look(ofSeconds(1));

        assertTrue(member.mayDial(STANDBY));
    }

    @Test
    void itEndsThoughTheLedgerStaysDown() {
        QuietStart standby = started(STANDBY);
        standby.look(QuietStart.LONGEST);

        assertEquals(1, wanted);
        assertTrue(standby.mayDial(A));
    }

    private QuietStart started(Peer.Node self) {
        var quiet = new QuietStart(self, START_MILLIS, () -> committees, () -> callers, () -> wanted++);
        quiet.look(Duration.ZERO);
        return quiet;
    }

    private Committee committee(String... names) {
        return new Committee(
                1,
                1,
                IntStream.range(0, names.length)
                        .mapToObj(i -> new Member(
                                names[i],
                                i,
                                "B0" + i,
                                Ed25519.SCHEME
                                        .signer(BankSecrets.newSeed(random))
                                        .key()))
                        .toList());
    }
}
