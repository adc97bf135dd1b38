package meridian.replica.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.replica.membership.Consortium;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Batches;
import org.junit.jupiter.api.Test;

class CandidatesTest {
    private static final Signature UNSIGNED = Signature.of(new byte[Signature.BYTES]);

    /// The first f seats lie, and seat 0 has proposed every block. Honest members hold only the trails of their tips.
    @Test
    void onceEveryHonestVoteIsHereSomeCandidateHasABaseThatAnHonestMemberHolds() {
        var random = new Random(24);
        var committees = List.of(Batches.committee(4), Batches.committee(7), Batches.committee(10));
        for (int round = 0; round < 1500; round++) {
            Committee committee = committees.get(round % 3);
            BlockHeader anchor = ChainEnd.ofEpoch(committee, Hash.ZERO).child(0, List.of(), List.of());
            var ends = new ArrayList<>(List.of(anchor));
            var trails = new ArrayList<>(List.of(Trail.from(anchor)));
            for (int i = 1; i < 6; i++) {
                int parent = random.nextInt(ends.size());
                ends.add(ChainEnd.at(ends.get(parent)).child(i, List.of(), List.of()));
                trails.add(trails.get(parent).with(ends.getLast(), UNSIGNED));
            }
            var votes = new ArrayList<Nullified>();
            var held = new HashSet<CompactHeader>();
            Trail agreed = trails.get(random.nextInt(trails.size()));
            for (int seat = 0; seat < committee.size(); seat++) {
                boolean lies = seat < committee.faults();
                Trail trail = lies ? agreed : trails.get(random.nextInt(trails.size()));
                if (!lies) held.addAll(trail.headers());
                votes.add(nullified(seat, anchor, trail));
            }
            Collections.shuffle(votes, random);

            List<Opening> found = Candidates.among(votes, committee.quorum());

            assertTrue(found.size() <= committee.faults() + 1);
            assertTrue(found.stream()
                    .map(opening -> opening.support().base())
                    .anyMatch(base -> base == null || held.contains(base)));
            for (Opening opening : found) {
                assertEquals(committee.quorum(), opening.votes().size());
                assertTrue(opening.votes().stream()
                        .noneMatch(vote -> opening.support().splitters().contains(vote.seat())));
            }
        }
    }

    /// An honest opener never offers such a base, so this check stops only one that lies.
    @Test
    void votersRefuseABaseThatMovesTimeOnWithNoClocksToShow() {
        Committee committee = Batches.committee(4);
        var root = new Executed(0, Hash.ZERO, 0, Batches.headsAfter(1, List.of()), Consortium.anyRoster(), _ -> true);
        var inheritance = new Inheritance(committee, new BlockTree(new BatchPool(), root, 2000));
        var path = new Path(root, List.of(), true, List.of(), null);

        assertTrue(inheritance.isAcceptable(path, openingWithABaseAt(0, committee)));
        assertFalse(inheritance.isAcceptable(path, openingWithABaseAt(86_400_000, committee)));
    }

    private static Opening openingWithABaseAt(long timeMillis, Committee committee) {
        BlockHeader anchor = ChainEnd.ofEpoch(committee, Hash.ZERO).child(0, List.of(), List.of());
        Trail trail = Trail.from(anchor).with(ChainEnd.at(anchor).child(timeMillis, List.of(), List.of()), UNSIGNED);
        var votes = IntStream.range(0, committee.quorum()).mapToObj(seat -> nullified(seat, anchor, trail));
        return Candidates.among(votes.toList(), committee.quorum()).getFirst();
    }

    private static Nullified nullified(int seat, BlockHeader lock, Trail trail) {
        return new Nullified(
                new Signed<>(new Nullify(1, 1, lock.rank(), trail.tip()), seat, UNSIGNED),
                new Certificate<>(lock.vote(Vote.Kind.NOTARIZE), List.of()),
                trail.steps().isEmpty() ? null : trail);
    }
}
