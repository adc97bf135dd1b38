package meridian.protocol.chain;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;

/// Every block here is of view 1, and seat 0 has the first turn.
class OpeningTest {
    private static final SigningDomain DOMAIN = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);
    private static final Signature UNSIGNED = Signature.of(new byte[Signature.BYTES]);
    private static final List<Signer> SIGNERS = IntStream.range(0, 10)
            .mapToObj(i -> Ed25519.SCHEME.signer(Arrays.copyOf(new byte[] {(byte) i}, 32)))
            .toList();

    private final Map<Hash, BlockHeader> headers = new HashMap<>();
    private Committee committee = committeeOf(7);
    private boolean signs = true;
    private final BlockHeader anchor = child(ChainEnd.ofEpoch(committee, Hash.ZERO), 0);
    private final BlockHeader left = child(anchor, 0);
    private final BlockHeader right = child(anchor, 0);

    @Test
    void theBaseIsWhatACountOverEveryBlockFindsOnRandomTrees() {
        signs = false;
        var random = new Random(17);
        int splits = 0;
        int raised = 0;
        for (int round = 0; round < 3000; round++) {
            committee = committeeOf(4 + 3 * random.nextInt(3));
            var tree = new ArrayList<>(List.of(anchor));
            for (int i = random.nextInt(8); i > 0; i--)
                tree.add(child(tree.get(random.nextInt(tree.size())), random.nextInt(committee.size())));
            var seats =
                    new ArrayList<>(IntStream.range(0, committee.size()).boxed().toList());
            Collections.shuffle(seats, random);
            var votes = new ArrayList<Nullified>();
            for (int seat : seats.subList(0, committee.quorum())) {
                BlockHeader tip = tree.get(random.nextInt(tree.size()));
                List<BlockHeader> chain = chainTo(tip);
                votes.add(nullified(seat, chain.get(random.nextInt(4) == 0 ? random.nextInt(chain.size()) : 0), tip));
            }
            Opening opening = openingOf(votes);
            BlockHeader highest = requireNonNull(headers.get(
                    requireNonNull(opening.notarization()).statement().block()));

            List<BlockHeader> kept = supported(tree, highest, votes, committee.faults());
            var cheats = new ArrayList<Integer>();
            for (BlockHeader one : kept) {
                for (BlockHeader other : kept) {
                    if (!one.equals(other) && one.parent().equals(other.parent())) cheats.add(turnAfter(one.parent()));
                }
            }
            if (!cheats.isEmpty()) kept = supported(tree, highest, votes, committee.faults() + 1);
            CompactHeader base = opening.support().base();
            assertEquals(
                    votes.stream().noneMatch(vote -> cheats.contains(vote.vote().seat())),
                    opening.isWellFormed(committee));
            assertEquals(
                    kept.stream()
                            .max(Comparator.comparingLong(BlockHeader::height))
                            .map(BlockHeader::compact)
                            .orElse(null),
                    base);
            if (base != null)
                assertTrue(chainTo(requireNonNull(headers.get(base.hash()))).containsAll(kept));
            splits += cheats.isEmpty() ? 0 : 1;
            raised += base == null ? 0 : 1;
        }
        assertTrue(splits > 200 && raised > 200, splits + " splits, and " + raised + " bases above the anchor");
    }

    @Test
    void twoTipsKeepABlockAndOneDoesNot() {
        Opening two = openingWith(child(left, 0), left);
        assertTrue(two.isValid(DOMAIN, committee));
        assertEquals(left.compact(), two.support().base());
        assertEquals(1, two.trails().size());
        assertEquals(two, Reader.decode(two.encoded(), Opening::read));
        assertNull(openingWith(left).support().base());
    }

    @Test
    void aSplitLeavesOutTheProposerOfThatTurnAndFollowsTheMajority() {
        BlockHeader handing = child(anchor, 1);
        BlockHeader one = child(handing, 1);
        BlockHeader other = child(handing, 1);
        assertFalse(openingWith(one, one, other, other).isValid(DOMAIN, committee));
        Opening without = openingWith(left, left, right, right, right);
        assertTrue(without.isValid(DOMAIN, committee));
        assertEquals(right.compact(), without.support().base());
        assertNull(openingWith(left, left, right, right).support().base());
    }

    @Test
    void aTipIsNeverReadAsAbsent() {
        Opening whole = openingWith(left, left);
        assertFalse(new Opening(whole.nullification(), List.of()).isValid(DOMAIN, committee));
        assertFalse(new Opening(whole.nullification(), List.of(trail(anchor, right))).isValid(DOMAIN, committee));
        Nullified vote = nullified(1, anchor, left);
        assertTrue(isValid(vote));
        assertFalse(isValid(new Nullified(vote.vote(), vote.lock())));
        assertFalse(isValid(new Nullified(vote.vote(), vote.lock(), trail(anchor, right))));
        assertFalse(isValid(new Nullified(vote.vote(), vote.lock(), trail(left, left))));
    }

    @Test
    void anUnsignedLinkCannotPassForASplitByAnHonestProposer() {
        BlockHeader forged = child(anchor, 5);
        BlockHeader tip = child(forged, 5);
        Opening honest = openingWith(left, left, tip, tip);
        Trail unsigned = Trail.from(anchor)
                .with(forged, sign(forged.vote(Vote.Kind.PROPOSE), 5).signature())
                .with(tip, propose(tip));
        assertTrue(honest.isValid(DOMAIN, committee));
        assertFalse(
                new Opening(honest.nullification(), List.of(unsigned, trail(anchor, left))).isValid(DOMAIN, committee));
        Nullified vote = nullified(5, anchor, tip);
        assertFalse(isValid(new Nullified(vote.vote(), vote.lock(), unsigned)));
    }

    @Test
    void aTrailHoldsOnlyBlocksThatAVoterWouldTakeForTheNext() {
        ChainEnd end = ChainEnd.at(anchor);
        Peaks peaks = end.ancestors();
        Stream.of(
                        child(new ChainEnd(1, 1, 1, end.block(), peaks, Hash.ZERO, 5), 5),
                        child(new ChainEnd(1, 1, 1, end.block(), Peaks.EMPTY.with(Hash.ZERO), Hash.ZERO, 0), 0),
                        child(new ChainEnd(1, 1, 1, end.block(), peaks, left.hash(), 0), 0),
                        child(new ChainEnd(1, 1, 1, left.hash(), peaks, Hash.ZERO, 0), 0),
                        child(new ChainEnd(1, 1, 2, end.block(), peaks, Hash.ZERO, 0), 0),
                        child(new ChainEnd(1, 2, 1, end.block(), peaks, Hash.ZERO, 0), 0),
                        child(new ChainEnd(2, 1, 1, end.block(), peaks, Hash.ZERO, 0), 0),
                        child(end, 7),
                        left.with(0, List.of(), List.of()))
                .forEach(step ->
                        assertFalse(Trail.from(anchor).with(step, UNSIGNED).isJoined(committee)));
        assertTrue(Trail.from(anchor).with(left, UNSIGNED).isJoined(committee));
    }

    @Test
    void aTipNeedsALockOfItsViewNearbyUnlessItsViewIsOver() {
        var lock = new Rank(2, 10);
        assertTrue(new Nullify(1, 3, lock, new Tip(new Rank(2, 42), Hash.ZERO)).canOpen());
        assertTrue(new Nullify(1, 3, lock, new Tip(new Rank(1, 99), Hash.ZERO)).canOpen());
        assertFalse(new Nullify(1, 3, lock, new Tip(new Rank(2, 43), Hash.ZERO)).canOpen());
        assertFalse(new Nullify(1, 3, lock, new Tip(new Rank(3, 11), Hash.ZERO)).canOpen());
        assertFalse(new Nullify(1, 1, 3, lock, null).canOpen());
    }

    @Test
    void anOpeningHasExactlyAQuorum() {
        List<Nullified> all = IntStream.range(0, 6)
                .mapToObj(seat -> nullified(seat, anchor, anchor))
                .toList();
        assertFalse(openingOf(all.subList(0, 4)).isValid(DOMAIN, committee));
        assertTrue(openingOf(all.subList(0, 5)).isValid(DOMAIN, committee));
        assertFalse(openingOf(all).isValid(DOMAIN, committee));
    }

    private List<BlockHeader> supported(List<BlockHeader> tree, BlockHeader from, List<Nullified> votes, int least) {
        return tree.stream()
                .filter(block -> !block.equals(from) && chainTo(block).contains(from))
                .filter(block -> votes.stream()
                                .map(vote ->
                                        requireNonNull(vote.vote().statement().tip()))
                                .filter(tip -> chainTo(requireNonNull(headers.get(tip.block())))
                                        .contains(block))
                                .count()
                        >= least)
                .toList();
    }

    @Test
    void aBaseThatIsLaterThanTheAnchorNeedsAQuorumsClocks() {
        Opening bare = openingWith(left, left);
        assertTrue(bare.isValid(DOMAIN, committee));
        assertFalse(bare.showsItsTime());
        assertTrue(openingWith(left).showsItsTime());

        long earliestMillis = left.timeMillis() - Limits.CLOCK_LEAD_MILLIS;
        Clocks late = clocks(1, earliestMillis, 0, 1, 2, 3, 4);
        assertFalse(bare.timedBy(List.of(clocks(1, earliestMillis - 1, 0, 1, 2, 3, 4)))
                .showsItsTime());
        Opening timed = bare.timedBy(List.of(late));
        assertTrue(timed.showsItsTime() && timed.isValid(DOMAIN, committee));
        assertEquals(timed, Reader.decode(timed.encoded(), Opening::read));
        assertEquals(bare, Reader.decode(bare.encoded(), Opening::read));
    }

    @Test
    void clocksAreThoseOfAQuorumInThisEpochAndDoNotLast() {
        Opening bare = openingWith(left, left);
        var forged = new ArrayList<>(clocks(1, 0, 0, 1, 2, 3).readings());
        forged.add(
                new ClockReading(forged.getFirst().said(), 4, forged.getFirst().signature()));
        for (Clocks unsound : List.of(
                clocks(1, 0),
                clocks(1, 0, 0, 1, 2, 3),
                clocks(1, 0, 0, 1, 2, 3, 3),
                clocks(2, 0, 0, 1, 2, 3, 4),
                new Clocks(forged))) {
            assertFalse(bare.timedBy(List.of(unsound)).isValid(DOMAIN, committee));
            Nullified vote = nullified(1, anchor, left);
            assertFalse(isValid(new Nullified(vote.vote(), vote.lock(), vote.trail(), unsound)));
        }
        assertTrue(forged.getFirst().allows(ClockReading.LASTS_BLOCKS, 0));
        assertFalse(forged.getFirst().allows(ClockReading.LASTS_BLOCKS + 1, 0));
    }

    private static Clocks clocks(long epoch, long wallMillis, int... seats) {
        var said = new ClockReading.Said(epoch, 0, wallMillis);
        return new Clocks(IntStream.of(seats)
                .mapToObj(seat -> new ClockReading(said, seat, DOMAIN.sign(SIGNERS.get(seat), said)))
                .toList());
    }

    private int turnAfter(Hash block) {
        return requireNonNull(headers.get(block)).descent().successor();
    }

    private boolean isValid(Nullified vote) {
        return vote.isValid(DOMAIN, committee, _ -> false);
    }

    /// Seats 1 to 5 have these tips in turn, and the anchor otherwise.
    private Opening openingWith(BlockHeader... tips) {
        return openingOf(IntStream.range(0, 5)
                .mapToObj(i -> nullified(i + 1, anchor, i < tips.length ? tips[i] : anchor))
                .toList());
    }

    private static Opening openingOf(List<Nullified> votes) {
        Nullified highest = Collections.max(
                votes, Comparator.comparing(vote -> vote.vote().statement().lock()));
        return Opening.of(
                new Nullification(votes.stream().map(Nullified::vote).toList(), highest.lock()),
                votes.stream().map(Nullified::trail).filter(Objects::nonNull).toList());
    }

    private Nullified nullified(int seat, BlockHeader lock, BlockHeader tip) {
        Vote notarized = lock.vote(Vote.Kind.NOTARIZE);
        var signatures = IntStream.range(0, committee.quorum())
                .mapToObj(
                        i -> new Certificate.SeatSignature(i, sign(notarized, i).signature()))
                .toList();
        return new Nullified(
                sign(new Nullify(1, 1, lock.rank(), new Tip(tip.rank(), tip.hash())), seat),
                new Certificate<>(notarized, signatures),
                tip.equals(lock) ? null : trail(lock, tip));
    }

    private Trail trail(BlockHeader lowest, BlockHeader tip) {
        Trail trail = Trail.from(lowest);
        for (BlockHeader step : chainTo(tip)) {
            if (step.height() > lowest.height()) trail = trail.with(step, propose(step));
        }
        return trail;
    }

    private List<BlockHeader> chainTo(BlockHeader top) {
        var chain = new ArrayList<BlockHeader>();
        for (BlockHeader header = top; header != null; header = headers.get(header.parent())) chain.addFirst(header);
        return chain;
    }

    private BlockHeader child(BlockHeader parent, int successor) {
        return child(ChainEnd.at(parent), successor);
    }

    private BlockHeader child(ChainEnd end, int successor) {
        BlockHeader header = end.childBlock(headers.size() + 1L, List.of(), List.of(), successor, null)
                .header();
        headers.put(header.hash(), header);
        return header;
    }

    private Signature propose(BlockHeader header) {
        return sign(header.vote(Vote.Kind.PROPOSE), header.descent().proposer()).signature();
    }

    private <S extends Statement> Signed<S> sign(S statement, int seat) {
        return new Signed<>(statement, seat, signs ? DOMAIN.sign(SIGNERS.get(seat), statement) : UNSIGNED);
    }

    private static Committee committeeOf(int size) {
        return new Committee(
                1,
                1,
                IntStream.range(0, size)
                        .mapToObj(i -> new Member(
                                "core-" + i, i, "B" + i, SIGNERS.get(i).key()))
                        .toList());
    }
}
