package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.TwoBranches.epochsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.Departure;
import meridian.replica.port.Disk;
import meridian.replica.restart.Abstention;
import meridian.replica.restart.Salvage;
import meridian.replica.signing.SigningRecord;
import meridian.replica.storage.EpochLog;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A node stores and adopts only what joins its own chain, and below a restart only the restart's history is true.
class AbandonedBranchTest {
    private final TwoBranches branches = new TwoBranches();
    private final Consortium kept = branches.kept;
    private final Consortium other = branches.other;

    @Test
    void anAbsentNodeWithBlocksAboveARestartFollowsItAndAccusesNobody() {
        other.runFor(ofSeconds(8));
        kept.runFor(ofSeconds(1));
        branches.holdCeremony();
        SimNode absent = branches.carryOver(0);
        absent.start();
        branches.assertFollows(absent);
    }

    @Test
    void soDoesOneWhoseBranchEndsBelowTheRestart() {
        branches.part();
        advance(other, 30);
        advance(kept, 80);
        branches.holdCeremony();
        SimNode absent = branches.carryOver(0);
        absent.start();
        branches.assertFollows(absent);
        Stories.awaitWholeChain(kept, absent);
    }

    @Test
    void soDoesAMemberThatSignedAnotherResultBelowTheRestart() {
        branches.part();
        advance(other, 10);
        advance(kept, 20);
        branches.holdCeremony();
        SimNode absent = branches.carryOver(kept.node(other.members().getLast().name()));
        absent.expectFence();
        absent.start();
        branches.assertFollows(absent);
    }

    /// The kept branch will use the voided epochs' numbers again.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatLeavesABranchKeepsItsVotingKeyOnlyIfThatHasNotVoted(boolean hasVoted) {
        swapOnTheOtherBranch();
        int seated = other.roster().isSeated(branches.standby(0).name()) ? 0 : 1;
        other.runFor(ofSeconds(1));
        branches.holdCeremony();
        SimNode absent = branches.carryOver(hasVoted ? seated : 1 - seated);
        PublicKey before =
                requireNonNull(kept.roster().requireNode(absent.name()).votingKey());

        absent.expectFence();
        absent.start();
        kept.runFor(ofSeconds(3));
        branches.assertFollows(absent);

        assertEquals(!hasVoted, before.equals(absent.replica().orderingReport().votingKey()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatHasLostTheVoidedBlocksGivesUpTheKeyThatVotedForThem(boolean crashesWithOnlyTheRestartStored) {
        swapOnTheOtherBranch();
        int seated = other.roster().isSeated(branches.standby(0).name()) ? 0 : 1;
        other.runFor(ofSeconds(1));
        branches.holdCeremony();
        SimNode absent = branches.carryOver(seated);
        absent.kill();
        for (String name :
                Stream.concat(Departure.FOLDERS.stream(), Stream.of("epochs")).toList()) {
            Disk lost = absent.disk().disk().folder(name);
            lost.list().forEach(lost::delete);
        }
        PublicKey before = kept.roster().requireNode(absent.name()).votingKey();

        absent.expectFence();
        absent.start();
        if (crashesWithOnlyTheRestartStored) {
            var cut = kept.network().isolate(List.of(absent));
            kept.runFor(ofSeconds(1));
            var _ = absent.replica()
                    .follower()
                    .adopt(TwoBranches.epochsOf(kept.members().getFirst()).handoversFrom(0));
            kept.runFor(ofSeconds(1));
            absent.restart();
            cut.end();
        }
        branches.assertFollows(absent);

        kept.runFor(ofSeconds(1));
        assertNotEquals(before, absent.replica().orderingReport().votingKey());
    }

    /// Only the key in its own folder is compared with the restart, and the next life knows of no comparison to make.
    @Test
    void aVolumeThatMissedTheRestartLeavesNoOtherKeyToTakeOver() {
        swapOnTheOtherBranch();
        int seated = other.roster().isSeated(branches.standby(0).name()) ? 0 : 1;
        other.runFor(ofSeconds(1));
        branches.holdCeremony();
        SimNode absent = branches.carryOver(seated);
        absent.kill();
        Disk hidden = absent.disk().disk();
        var volume = new Volume(kept.newDice());
        SigningRecord.create(volume.disk(), kept.domain().scheme(), kept.newDice());
        absent.mount(volume);
        assertNotNull(SigningRecord.keyIn(hidden, kept.domain().scheme()));

        absent.start();
        branches.assertFollows(absent);
        kept.runFor(ofSeconds(1));

        assertNull(SigningRecord.keyIn(hidden, kept.domain().scheme()));
        assertFalse(
                absent.disk().paths().stream().anyMatch(name -> name.startsWith(Departure.KEY_UNCHECKED)),
                "the next start would fence a key for its votes on the new ledger");
    }

    @Test
    void anAbsentNodeFollowsThoughTheNewLedgerHasEndedItsVoidedEpochAtALowerHeight() {
        swapOnTheOtherBranch();
        branches.holdCeremony();
        kept.members().getLast().kill();
        kept.awaitNextCommittee();
        kept.awaitService();
        other.await("the voided branch to be the longer", () -> other.height() > kept.height() + 10);
        assertEquals(
                kept.roster().committee().epoch() - 1,
                other.roster().committee().epoch());
        SimNode absent =
                branches.carryOver(kept.roster().isSeated(branches.standby(0).name()) ? 1 : 0);

        absent.expectFence();
        absent.start();

        branches.assertFollows(absent);
    }

    /// Its bank has not signed, and its last news is a certificate of the other branch.
    @Test
    void aNodeThatVotedInVoidedEpochsFollowsPastItsOldHeight() {
        swapOnTheOtherBranch();
        other.voters().stream()
                .filter(node -> kept.roster().isSeated(node.name()))
                .findFirst()
                .orElseThrow()
                .kill();
        other.awaitNextCommittee();
        other.awaitService();
        branches.holdCeremony();
        SimNode absent = branches.carryOver(0);
        absent.abstain(Abstention.NONE);
        absent.kill();
        other.runFor(ofSeconds(2));
        var last = requireNonNull(
                other.leader().replica().follower().blocks().holdings().newest());
        kept.startTraffic(15);
        kept.runFor(other.now());
        var isPaused = new AtomicBoolean(true);
        kept.network().alter(sent -> {
            if (!sent.isTo(absent)) return List.of(sent.message());
            if (!isPaused.get()) return sent.carries(FollowMessage.class) ? List.of(sent.message()) : List.of();
            return sent.carries(Offer.class) ? List.of(new Offer(List.of(), last, List.of(), null)) : List.of();
        });

        absent.expectFence();
        absent.start();
        kept.await(
                "its target",
                () -> absent.replica().catchup().status().targetHeight()
                        == last.statement().height());
        isPaused.set(false);

        branches.assertFollows(absent);
    }

    @Test
    void aVoidedCertificateOfALaterEpochDoesNotStopTheNextCeremony() {
        swapOnTheOtherBranch();
        other.voters().getFirst().kill();
        other.awaitNextCommittee();
        other.awaitService();
        other.runFor(ofSeconds(1));
        var voided = requireNonNull(other.voters()
                .getFirst()
                .replica()
                .follower()
                .blocks()
                .holdings()
                .newest());
        kept.hosts().forEach(Host::kill);
        kept.runFor(other.now());
        branches.holdCeremony();
        kept.startTraffic(15);
        kept.await("a greater height", () -> kept.height() > voided.statement().height() + 20);

        kept.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(kept, kept.newDice())
                .reporting(report -> {
                    var held = new Salvage();
                    held.include(report);
                    held.present(List.of(ResultCertificate.of(voided)));
                    return held.report(report.bank(), report.timeMillis(), report.offers());
                })
                .hold());
        kept.awaitService();
    }

    @Test
    void soDoesOneWhoseBranchSwappedASeat() {
        swapOnTheOtherBranch();
        branches.holdCeremony();
        SimNode absent = branches.carryOver(1);
        absent.start();
        branches.assertFollows(absent);
        absent.restart();
        branches.assertFollows(absent);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArchiveDoesNotTakeTheAbandonedBranchBackFromItsObjectStore(boolean hasLostItsDisk) {
        var bucket = new SimBucket(other.newDice());
        SimNode twin = other.node(branches.standby(0).name());
        twin.useBucket(bucket);
        twin.restart();
        branches.part();
        other.await(
                "a list in the store",
                () -> bucket.objects().keySet().stream().anyMatch(name -> name.contains("/pages/")));
        advance(kept, 80);
        branches.holdCeremony();
        SimNode archive = branches.carryOver(0);
        if (hasLostItsDisk) archive.wipe();
        var carried = new SimBucket(kept.newDice());
        carried.objects().putAll(bucket.objects());
        archive.useBucket(carried);
        archive.start();
        branches.assertFollows(archive);
        kept.runFor(ofSeconds(3));
        Stories.awaitWholeChain(kept, archive);

        var read = new CompletableFuture<Hash>();
        archive.replica()
                .follower()
                .withChain(
                        30,
                        chain -> read.complete(
                                chain.block(30).orElseThrow().commit().block()));
        kept.await("its block", read::isDone);
        assertEquals(kept.chain().commitAt(30).block(), read.join());
        archive.restart();
        branches.assertFollows(archive);
    }

    @Test
    void anEmptiedArchiveOfTheKeptBranchGetsItsOldBlocksFromItsStoreAndNotFromPeers() {
        var bucket = new SimBucket(kept.newDice());
        SimNode archive = branches.standby(0);
        archive.useBucket(bucket);
        archive.restart();
        kept.startTraffic(15);
        kept.await(
                "a list in the store",
                () -> bucket.objects().keySet().stream().anyMatch(name -> name.contains("/pages/")));
        branches.holdCeremony();
        archive.wipe();
        advance(kept, 300);
        archive.loseOpeningBalances();
        kept.network()
                .alter(sent -> List.of(
                        sent.isTo(archive) && sent.message() instanceof Blocks blocks && blocks.first() < 5
                                ? new FollowMessage.NoBlocks(blocks.first(), false)
                                : sent.message()));

        archive.start();

        branches.assertFollows(archive);
        Stories.awaitWholeChain(kept, archive);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptyNodeTakesNeitherBlocksNorAStateOfTheAbandonedBranch(boolean needsState) {
        branches.part();
        advance(other, 250);
        advance(kept, 400);
        branches.holdCeremony();
        SimNode stale = branches.carryOver(0);
        kept.network().drop(sent -> sent.isTo(stale) && (sent.carries(Offer.class) || sent.carries(Blocks.class)));
        SimNode empty = branches.standby(1);
        empty.wipe();
        if (needsState) empty.loseOpeningBalances();
        var onlyHandovers = kept.network().alter(sent -> {
            if (!sent.isTo(empty) || sent.isFrom(stale) || !(sent.message() instanceof FollowMessage))
                return List.of(sent.message());
            return sent.message() instanceof Offer offer
                    ? List.of(new Offer(offer.handovers(), null, List.of(), null))
                    : List.of();
        });
        empty.start();
        kept.await("it to hear of the restart", () -> epochsOf(empty).wasRestartedSince(1));
        var offered = Stories.watch(
                kept, needsState ? FollowMessage.Manifest.class : Blocks.class, sent -> sent.isFrom(stale));
        stale.start();
        kept.runFor(ofSeconds(5));
        assertFalse(offered.isEmpty());
        assertEquals(0, empty.height());

        onlyHandovers.end();
        branches.assertFollows(empty);
        Stories.awaitWholeChain(kept, empty);
    }

    @Test
    void aNodeOnAnOverruledHandoverFollowsLongBeforeTheLedgerReachesItsHeight() {
        swapOnTheOtherBranch();
        advance(other, 400);
        kept.hosts().forEach(Host::kill);
        kept.runFor(other.now());
        kept.hosts().forEach(Host::start);
        kept.awaitService();
        branches.holdCeremony();
        SimNode absent = branches.carryOver(1);
        var apart = kept.network().isolate(List.of(absent));
        absent.start();
        kept.await("its state", () -> absent.replica().follower().status().isFollowing());
        apart.end();
        kept.await("it to leave its branch", () -> absent.height() < 400);
        assertTrue(kept.height() < 100);
        branches.assertFollows(absent);
    }

    @Test
    void aNodeThatMeetsALongerBranchStoresNoneOfIt() {
        branches.part();
        advance(other, 30);
        advance(kept, 60);
        SimNode node = branches.carryOver(0);
        var apart = kept.network().isolate(List.of(node));
        node.start();
        kept.await("its state", () -> node.replica().follower().status().isFollowing());
        var held = Stories.held(node);
        apart.end();
        kept.await("the fork", () -> node.replica().follower().status().divergence() != null);
        kept.runFor(ofSeconds(1));
        assertEquals(held, Stories.held(node));
        assertNotNull(node.replica().accountability().report().alarm());
    }

    @Test
    void aHandoverThatTheNodesOwnBlocksHavePassedIsAFork() {
        List<Handover> rival = swapOnTheOtherBranch();
        kept.startTraffic(15);
        advance(kept, (int) rival.getLast().last().height());
        kept.nodes().forEach(each -> kept.checker().distrust(each.name()));
        SimNode node = branches.standby(0);
        assertThrows(MalformedException.class, () -> node.replica().follower().adopt(rival));
        assertEquals(1, epochsOf(node).epoch());
        kept.await("the halt", () -> node.replica().accountability().report().halt() != null);
    }

    @Test
    void aRestartOverrulesAHandoverWhoseBlocksAreLost() {
        List<Handover> lost = swapOnTheOtherBranch();
        SimNode planner = branches.standby(0);
        kept.nodes().stream()
                .filter(node -> !node.equals(planner))
                .forEach(node -> kept.checker().distrust(node.name()));
        // Just before the plan, since the checker would hold the ceremony to a handover that it has seen.
        kept.after(ofMillis(2900), () -> {
            var founding = EpochChain.of(kept.genesis(), kept.domain().scheme());
            new EpochLog(planner.disk().disk(), founding, kept.newDice()).extend(founding.extend(lost));
        });
        branches.holdCeremony();
        kept.nodes().forEach(branches::assertFollows);
    }

    @Test
    void aRestartByBanksThatTheNodeDoesNotKnowOverrulesNothing() {
        swapOnTheOtherBranch();
        branches.holdCeremony();
        EpochChain swapped = epochsOf(other.members().getFirst());
        List<Handover> restart = epochsOf(kept.members().getFirst()).handoversFrom(1);
        assertTrue(swapped.overrule(restart, other.roster(), 0).wasRestartedSince(1));
        var strangers = Simulation.withSeed(2).found().roster();
        assertThrows(MalformedException.class, () -> swapped.overrule(restart, strangers, 0));
    }

    @Test
    void aRunningGatewayFollowsARestartThatOverrulesASwapWhichItHasSeen() {
        swapOnTheOtherBranch();
        branches.holdCeremony();
        var core = other.bank(0).gateway().core();
        List<Handover> restart = epochsOf(kept.members().getFirst()).handoversFrom(1);
        core.receive(other.members().getFirst().peer(), new ClientMessage.Epochs(restart));
        other.runFor(ofSeconds(1));
        var known = core.epochs(ofSeconds(1));
        other.await("its handovers", known::isDone);
        assertTrue(known.join().wasRestartedSince(1), "the gateway keeps the overruled committee");
    }

    private List<Handover> swapOnTheOtherBranch() {
        kept.runFor(ofSeconds(1));
        other.runFor(ofSeconds(2));
        other.voters().getLast().kill();
        other.awaitNextCommittee();
        other.awaitService();
        return epochsOf(other.members().getFirst()).handoversFrom(1);
    }
}
