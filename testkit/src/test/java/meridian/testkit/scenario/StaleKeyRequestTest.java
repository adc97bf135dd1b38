package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.wire.Bytes;
import meridian.replica.signing.SigningRecord;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.disk.Volume;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/// A member of a bare quorum starts once without its volume, and asks for a new key that nobody can order. It then
/// returns with its whole disk.
class StaleKeyRequestTest {
    private final List<OfferAct> requests = new ArrayList<>();

    @ParameterizedTest(name = "{0} members, back after {1} ms")
    @CsvSource({"4, 15000", "7, 15000", "4, 0"})
    void aMemberThatReturnsWithItsDiskKeepsItsKey(int size, int awayMillis) {
        Consortium consortium = Simulation.withSeed(1).cores(size).banks(2).start();

        SimNode member = missItsVolumeOnce(consortium, awayMillis);

        consortium.runFor(ofSeconds(3));
        assertTrue(member.holdsKeyInForce(), "it lost its key");
        consortium.within(Plots.PROMISED).awaitService();
    }

    @Test
    void nobodyCanUseTheRequestLater() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        SimNode member = missItsVolumeOnce(consortium, 5000);
        consortium.runFor(ofSeconds(3));
        long epoch = consortium.committee().epoch();

        consortium.members().get(1).corrupt(new Adversary() {
            @Override
            public void start(Hands hands) {
                List.copyOf(requests).forEach(request -> Plots.tellMembers(request, hands));
            }
        });

        consortium.runFor(ofSeconds(3));
        assertEquals(epoch, consortium.committee().epoch());
        assertTrue(member.holdsKeyInForce(), "it lost its key");
    }

    /// The next view must keep that block, and in it the request is fresh for ever.
    @Test
    void norDoesItLoseItsKeyToARequestThatWasProposedJustAsTheQuorumWent() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        assertServesOnceStarted(consortium, loseTheQuorumAt(consortium, _ -> true, SimNode::restore));
    }

    /// A leader goes on proposing for a moment after its quorum has gone, so no request must exist then.
    @Test
    void withNoQuorumOfTheOthersItOnlyGivesNoticeThoughAnEarlierStartsNoticeTookEffect() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        SimNode member = consortium.members().get(1);
        consortium.network().alter(sent -> {
            if (!(sent.message() instanceof OfferAct offer)) return List.of(sent.message());
            requests.add(offer);
            return isNotice(offer.act()) ? List.of(offer) : List.of();
        });
        member.wipe();
        member.start();
        consortium.await("it asks in earnest", () -> !requests.stream().allMatch(offer -> isNotice(offer.act())));
        consortium.runFor(ofSeconds(1));
        member.kill();
        consortium.members().getLast().kill();
        consortium.runFor(ofSeconds(1));
        requests.clear();

        member.start();
        consortium.runFor(ofSeconds(10));

        assertFalse(requests.isEmpty());
        assertTrue(requests.stream().allMatch(offer -> isNotice(offer.act())));
    }

    /// Its own vote then completes the grant, and it goes on with the key of the start without its volume.
    @ParameterizedTest(name = "version {0}, seed {1}")
    @MethodSource("versionsAndSeeds")
    void norToOneThatAQuorumOfTheOthersHadBegunToGrant(int rules, int seed) {
        Consortium consortium =
                Simulation.withSeed(seed).rules(rules).cores(4).banks(2).start();
        assertServesOnceStarted(consortium, loseTheQuorumAt(consortium, act -> !isNotice(act), SimNode::mount));
    }

    static Stream<Arguments> versionsAndSeeds() {
        return Stream.of(4, 5)
                .flatMap(rules -> IntStream.rangeClosed(1, 30).mapToObj(seed -> Arguments.of(rules, seed)));
    }

    /// The grant needs the old key's COMMIT, so to have signed that once is not enough.
    @ParameterizedTest(name = "version {0}, power cut: {1}")
    @CsvSource({"4, false", "4, true", "5, false", "5, true"})
    void theOldKeyStaysUntilTheGrantIsCertified(int rules, boolean cutsPower) {
        Consortium consortium =
                Simulation.withSeed(1).rules(rules).cores(4).banks(2).start();
        SimNode member = loseTheQuorumAt(consortium, act -> !isNotice(act), SimNode::mount);
        var losesCommits = new AtomicBoolean(true);
        consortium.network().drop(sent -> losesCommits.get() && sent.message() instanceof Committed);
        member.start();
        consortium.runFor(ofSeconds(3));
        assertFalse(member.holdsKeyInForce(), "it gave up the old key");
        if (cutsPower) member.cutPower();
        losesCommits.set(false);
        if (cutsPower) member.start();

        consortium.within(Plots.PROMISED).awaitService();
        Plots.assertServes(consortium);
        consortium.runFor(ofMillis(100)); // Its report can be that old.
        assertTrue(member.holdsKeyInForce());
        assertTrue(member.isVoting());
    }

    @ParameterizedTest(name = "{0} members, seed {1}")
    @CsvSource({"4, 1", "4, 2", "4, 3", "7, 1"})
    void aBareQuorumServesWhenTheVolumeReturnsAfterTheNewKeyHasVoted(int size, int seed) {
        Consortium consortium = Simulation.withSeed(seed).cores(size).banks(2).start();
        SimNode member = loseFOthersOnceItsNewKeyVotes(consortium, SimNode::mount);

        consortium.within(Plots.PROMISED).awaitService();
        assertTrue(member.holdsKeyInForce());
        assertEquals(2, consortium.committee().epoch());
    }

    /// As when a ceremony has replaced the volume's key. No key of the old ledger may then come back.
    @Test
    void aKeyThatTheLedgerHasNotRetiredGivesWayToNone() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        var offered = new ArrayList<PublicKey>();
        SimNode member = loseFOthersOnceItsNewKeyVotes(consortium, (node, volume) -> {
            offered.add(SigningRecord.create(volume.disk(), consortium.domain().scheme(), consortium.newDice()));
            node.mount(volume);
        });

        consortium.runFor(Plots.PROMISED);
        assertEquals(offered.getFirst(), member.replica().orderingReport().votingKey());
    }

    /// The record of the key in force is lost, so the member counts as down.
    @Test
    void ifTheOtherFolderIsGoneItWaitsOnlyUntilOneMoreMemberReturns() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        SimNode member = loseFOthersOnceItsNewKeyVotes(consortium, SimNode::restore);
        consortium.runFor(Plots.PROMISED);
        assertFalse(member.isVoting());

        consortium.startAll();
        consortium.within(Plots.PROMISED).awaitService();
    }

    /// The other folder is whole, but on another file system, so the volume is offered nothing.
    @Test
    @KnownBug("the ledger waits")
    void aBareQuorumServesThoughTheNewKeyCouldNotBeLinked() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        loseFOthersOnceItsNewKeyVotes(consortium, SimNode::restore);
        long height = consortium.height();

        boolean goesOn = consortium.runUntil(Plots.PROMISED, () -> consortium.height() > height);

        ExpectedFailure.promise(() -> assertTrue(goesOn, "the ledger waits"));
    }

    private static SimNode loseFOthersOnceItsNewKeyVotes(
            Consortium consortium, BiConsumer<SimNode, Volume> volumeReturns) {
        List<SimNode> members = consortium.members();
        SimNode member = members.get(1);
        consortium.startTraffic(20);
        member.kill();
        var volume = member.disk().copy();
        member.wipe();
        member.start();
        consortium.await("its new key votes", member::isVoting);
        members.reversed().subList(0, consortium.committee().faults()).forEach(SimNode::kill);
        consortium.runFor(ofSeconds(3));
        Plots.assertServes(consortium);
        member.cutPower();
        volumeReturns.accept(member, volume);
        consortium.runFor(ofSeconds(5));
        member.start();
        return member;
    }

    private static boolean isNotice(Bytes act) {
        return Act.fromBytes(act) instanceof Act.DatedVotingKey key
                && key.dated().isNotice();
    }

    private static SimNode loseTheQuorumAt(
            Consortium consortium, Predicate<Bytes> act, BiConsumer<SimNode, Volume> volumeReturns) {
        SimNode member = consortium.members().get(1);
        SimNode last = consortium.members().getLast();
        var proposed = new ArrayList<Proposal>();
        consortium.network().drop(sent -> sent.isFrom(last) && !proposed.isEmpty());
        consortium.network().tap((_, message) -> {
            if (message instanceof Proposal it && it.header().acts().stream().anyMatch(act)) proposed.add(it);
        });
        member.kill();
        var volume = member.disk().copy();
        member.wipe();
        member.start();
        consortium.await("the request in a block", () -> !proposed.isEmpty());
        consortium.runFor(ofMillis(5));
        last.kill();
        consortium.runFor(ofSeconds(1));
        volumeReturns.accept(member, volume);
        consortium.runFor(ofSeconds(15));
        return member;
    }

    private static void assertServesOnceStarted(Consortium consortium, SimNode member) {
        member.start();

        consortium.runFor(ofSeconds(3));
        assertTrue(member.holdsKeyInForce(), "it lost its key");
        consortium.within(Plots.PROMISED).awaitService();
    }

    private SimNode missItsVolumeOnce(Consortium consortium, int awayMillis) {
        List<SimNode> members = consortium.members();
        members.reversed().subList(0, consortium.committee().faults()).forEach(SimNode::kill);
        consortium.runFor(ofSeconds(1));
        SimNode member = members.getFirst();
        consortium.network().watch(envelope -> {
            if (envelope.isFrom(member) && envelope.message() instanceof OfferAct offer) requests.add(offer);
        });
        member.kill();
        var volume = member.disk().copy();
        member.wipe();
        member.start();
        consortium.await("it asks for a new key", () -> !requests.isEmpty());
        consortium.runFor(ofMillis(100));
        member.kill();
        member.restore(volume);
        consortium.runFor(ofMillis(awayMillis));
        member.start();
        return member;
    }
}
