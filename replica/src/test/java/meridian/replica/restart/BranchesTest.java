package meridian.replica.restart;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.vote.Vote;
import org.junit.jupiter.api.Test;

/// Which branch a plan follows, when members hold locks and tips that no one knows to be final.
class BranchesTest extends FourBanks {
    private final Block a1 = firstOfView(1);
    private final Block a2 = child(a1, 0);
    private final Block a3 = child(a2, 0);
    private final Block b1 = firstOfView(2);
    private final Block b2 = child(b1, 0);

    @Test
    void theLockOfTheLatestViewWinsOverAHigherBlock() {
        assertKept(List.of(b1), new Held(a1, a2, a3).lock(a3), new Held(b1).lock(b1));
        assertKept(List.of(a1, a2), new Held(a1).lock(a1), new Held(a1, a2, a3).lock(a2));
    }

    @Test
    void aGatewaysCertificateIsKeptIfAnyReportHasItsBlocks() {
        assertKept(List.of(b1, b2), new Held(a1, a2, a3).lock(a3), new Held(b1, b2), new Held().early(b2));
        assertKept(List.of(b1), new Held(a1, a2, a3).lock(a3), new Held(b1), new Held().committed(b1));
    }

    @Test
    void aLockWithoutAQuorumOrAWayToTheBaseCountsForNothing() {
        var honest = new Held(a1).lock(a1);

        assertKept(
                List.of(a1), honest, new Held(b1).vote(signedBy(2, b1.header().vote(Vote.Kind.NOTARIZE))));
        assertKept(
                List.of(a1), honest, new Held(b1).vote(signedBy(3, b1.header().vote(Vote.Kind.PROPOSE))));
        assertKept(List.of(a1), honest, new Held(b2).lock(b2));
    }

    @Test
    void aFinalizationAboveTheWholeBlocksProvesThemByItsHeaders() {
        var decided = new Held().tail(b1).header(b2).finalized(b2);

        assertKept(List.of(b1), new Held(a1, a2, a3).lock(a3), decided);
    }

    @Test
    void afterAForkALaterLockOnTheOtherBranchIsVoid() {
        assertKept(List.of(a1, a2), new Held(a1, a2).finalized(a1).lock(a2), new Held(b1, b2).lock(b2));
    }

    @Test
    void finalBlocksOfTwoBranchesAreAFork() {
        assertRefused(
                "B0 and B1 hold final blocks of different branches",
                () -> choice(new Held(a1, a2).finalized(a2), new Held(b1).early(b1)));
    }

    @Test
    void aTailWithNoProofDisplacesNoLock() {
        assertRefused(
                "B1 calls block 11 final with no proof", () -> choice(new Held(a1).lock(a1), new Held().tail(b1, b2)));
    }

    @Test
    void whatTheFirstReleaseDecidedOutweighsItsLocks() {
        Block dead = Block.of(1, 1, 11, base.block(), NOW, List.of(), List.of());
        Block decided = Block.of(1, 2, 11, base.block(), NOW, List.of(), List.of());
        var lock = signedBy(3, new Vote(Vote.Kind.NOTARIZE, 1, 1, 11, dead.hash(), null));

        assertKept(List.of(decided), new Held(dead).vote(lock), new Held().tail(decided));
    }

    @Test
    void theTipsAboveTheHighestLockAreFollowed() {
        assertKept(
                List.of(a1, a2, a3),
                new Held(a1, a2).lock(a2),
                new Held(a1, a2, a3).lock(a1).tip(0, a1, a2, a3));
        assertKept(
                List.of(b1),
                new Held(b1).lock(b1),
                new Held(a1, a2, a3).lock(a1).tip(0, a1, a2, a3));
    }

    @Test
    void whereTheTipsPartThePlanNamesBothBranches() {
        Block rival = child(a2, 1);
        Block above = child(rival, 0);

        assertEquals(
                new Branches.Choice(List.of(a1, a2), List.of(a3, rival, above)),
                choice(
                        new Held(a1, a2, a3).lock(a1).tip(0, a1, a2, a3),
                        new Held(a1, a2, rival, above).lock(a1).tip(0, a1, a2, rival, above)));
    }

    @Test
    void aPresentedCertificateSettlesWhichTipIsKept() {
        Block rival = child(a1, 1);

        assertKept(
                List.of(a1, rival),
                new Held(a1, a2, a3).lock(a1).tip(0, a1, a2, a3),
                new Held(a1, rival).lock(a1).tip(0, a1, rival),
                new Held().early(rival));
    }

    @Test
    void onlyTheProposerOfTheTurnCanPutATipInDispute() {
        Block unsigned = child(a1, 1);
        var descent = a2.header().descent();
        var outOfTurn = new Block(
                new BlockHeader(
                        1,
                        1,
                        12,
                        a1.hash(),
                        NOW,
                        List.of(),
                        List.of(),
                        new Descent(3, 3, descent.ancestors(), descent.lineage(), null)),
                List.of());
        var honest = new Held(a1, a2).lock(a1).tip(0, a1, a2);

        assertKept(List.of(a1, a2), honest, new Held(unsigned).tip(3, a1, unsigned));
        assertKept(List.of(a1, a2), honest, new Held(outOfTurn).tip(3, a1, outOfTurn));
    }

    private void assertKept(List<Block> expected, Held... held) {
        assertEquals(new Branches.Choice(expected, List.of()), choice(held));
    }

    private Branches.Choice choice(Held... held) {
        var signed = IntStream.range(0, 4)
                .mapToObj(bank -> (bank < held.length ? held[bank] : new Held()).reportOf(bank))
                .toList();
        return reports(signed).after(base, genesis.roster().committee(), NOW);
    }

    private Block firstOfView(long view) {
        var descent = new Descent(0, 0, Peaks.EMPTY, Hash.ZERO, null);
        return new Block(new BlockHeader(1, view, 11, base.block(), NOW, List.of(), List.of(), descent), List.of());
    }

    private static Block child(Block parent, long laterMillis) {
        BlockHeader header = parent.header();
        return new Block(ChainEnd.at(header).child(header.timeMillis() + laterMillis, List.of(), List.of()), List.of());
    }

    /// One bank's report in the making.
    private final class Held {
        private final List<Block> blocks;
        private final List<Block> tail = new ArrayList<>();
        private final List<Certificate<Vote>> votes = new ArrayList<>();
        private final List<ResultCertificate> results = new ArrayList<>();
        private final List<CompactHeader> headers = new ArrayList<>();
        private final List<Trail> trails = new ArrayList<>();

        Held(Block... blocks) {
            this.blocks = List.of(blocks);
        }

        Held tail(Block... decided) {
            tail.addAll(List.of(decided));
            return this;
        }

        Held header(Block block) {
            headers.add(block.header().compact());
            return this;
        }

        Held vote(Certificate<Vote> certificate) {
            votes.add(certificate);
            return this;
        }

        Held lock(Block block) {
            return vote(signedBy(3, block.header().vote(Vote.Kind.NOTARIZE)));
        }

        Held finalized(Block block) {
            return vote(signedBy(3, block.header().vote(Vote.Kind.FINALIZE)));
        }

        Held early(Block block) {
            var outcome = new Outcome(Outcome.Grade.VOTED, block.header().view(), Hash.ZERO, resultOf(block));
            results.add(ResultCertificate.of(signedBy(3, outcome)));
            return this;
        }

        Held committed(Block block) {
            results.add(ResultCertificate.of(signedBy(3, resultOf(block))));
            return this;
        }

        /// With the PROPOSEs of this seat.
        Held tip(int seat, Block lock, Block... above) {
            Trail trail = Trail.from(lock.header());
            for (BlockHeader header : Stream.of(above).map(Block::header).toList())
                trail = trail.with(header, sign(seat, header.vote(Vote.Kind.PROPOSE)));
            trails.add(trail);
            return this;
        }

        Report.Signed reportOf(int bank) {
            return report(bank, NOW, "core-" + bank, tail, new Backing(votes, results, headers, trails, blocks));
        }

        private static Commit resultOf(Block block) {
            return new Commit(1, block.height(), NOW, block.hash(), Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
        }
    }
}
