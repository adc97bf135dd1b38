package meridian.protocol.evidence;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.Signature;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OmissionsTest {
    private static final int SEATS = 7;
    private static final Signature UNCHECKED = new Signature(new Bytes(new byte[Signature.BYTES]));

    /// Each NULLIFY's tip is any block of a random tree, in which any seat may have the next turn.
    @Test
    void anOpeningThatDropsAVotedBlockConvictsThreeAndNobodyWhoKeptTheRules() {
        var random = new SplittableRandom(1);
        var offences = EnumSet.noneOf(Offence.class);
        int splits = 0;
        for (int round = 0; round < 5000; round++) {
            var tree = new Tree(random);
            BlockHeader anchor = tree.blocks.get(random.nextInt(2));
            BlockHeader voted = tree.any(block -> block.height() > anchor.height());
            if (voted == null) continue;
            Opening opening = tree.opening(anchor);
            List<Integer> seats = opening.votes().stream().map(Signed::seat).toList();
            if (!Collections.disjoint(opening.support().splitters(), seats)) continue;
            CompactHeader base = opening.support().base();
            var result = new Commit(1, voted.height(), 0, voted.hash(), Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
            var certificate = certificate(new Outcome(Outcome.Grade.VOTED, 1, Hash.ZERO, result), tree.seats(6));

            List<Misbehaviour> proofs = Omissions.in(opening, certificate);

            for (Misbehaviour proof : proofs) {
                offences.add(proof.offence());
                if (proof.second().statement() instanceof Nullify nullify)
                    assertFalse(tree.descends(requireNonNull(nullify.tip()).block(), voted));
            }
            if (base != null && tree.descends(base.hash(), voted)) continue;
            if (!opening.support().splitters().isEmpty()) splits++;
            assertTrue(proofs.stream().map(Misbehaviour::seat).distinct().count() >= 3, "round " + round);
        }
        assertEquals(EnumSet.of(Offence.VOTE_AND_SKIP, Offence.TWO_BLOCKS, Offence.TWO_BRANCHES), offences);
        assertTrue(splits > 20, splits + " splits");
    }

    private static <S extends Statement> Certificate<S> certificate(S statement, List<Integer> seats) {
        return new Certificate<>(
                statement,
                seats.stream()
                        .map(seat -> new Certificate.SeatSignature(seat, UNCHECKED))
                        .toList());
    }

    /// Two rival first blocks of a view, and a few descendants.
    private static final class Tree {
        private static final ChainEnd START = new ChainEnd(1, 1, 0, Hash.ZERO, Peaks.EMPTY, Hash.ZERO, 0);

        final List<BlockHeader> blocks = new ArrayList<>();
        private final RandomGenerator random;

        Tree(RandomGenerator random) {
            this.random = random;
            for (int i = 0; i < 6; i++) {
                int parent = i < 2 ? -1 : random.nextInt(i);
                ChainEnd end = parent < 0 ? START : ChainEnd.at(blocks.get(parent));
                blocks.add(end.childBlock(i, List.of(), List.of(), random.nextInt(SEATS), null)
                        .header());
            }
        }

        Opening opening(BlockHeader anchor) {
            var votes = new ArrayList<Signed<Nullify>>();
            var trails = new ArrayList<Trail>();
            for (int seat : seats(5)) {
                Trail trail = trailTo(requireNonNull(any(block -> block.height() >= anchor.height())), anchor.height());
                trails.add(trail);
                votes.add(new Signed<>(new Nullify(1, 1, anchor.rank(), trail.tip()), seat, UNCHECKED));
            }
            return Opening.of(new Nullification(votes, certificate(anchor.vote(Vote.Kind.NOTARIZE), seats(5))), trails);
        }

        @Nullable
        BlockHeader any(Predicate<BlockHeader> fits) {
            List<BlockHeader> fitting = blocks.stream().filter(fits).toList();
            return fitting.isEmpty() ? null : fitting.get(random.nextInt(fitting.size()));
        }

        List<Integer> seats(int count) {
            return random.ints(0, SEATS).distinct().limit(count).boxed().toList();
        }

        boolean descends(Hash block, BlockHeader from) {
            return from.hash().equals(block)
                    || (!block.equals(Hash.ZERO) && descends(find(block).parent(), from));
        }

        private Trail trailTo(BlockHeader top, long lowest) {
            return top.height() == lowest
                    ? Trail.from(top)
                    : trailTo(find(top.parent()), lowest).with(top, UNCHECKED);
        }

        private BlockHeader find(Hash block) {
            return blocks.stream()
                    .filter(header -> header.hash().equals(block))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
