package meridian.protocol.evidence;

import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.protocol.vote.Vote.Kind.PROPOSE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;

class ForkTest {
    private static final ChainEnd START = new ChainEnd(1, 1, 10, Hash.ZERO, Peaks.EMPTY, Hash.ZERO, 0);
    private static final int LENGTH = 13;

    private final List<BlockHeader> chain = grow(START, 1);
    private final List<BlockHeader> rival = grow(START, 2);

    @Test
    void aRivalBranchIsShownByAPathOrByHeadersAtAnyDistance() {
        for (int high = 1; high < LENGTH; high++) {
            for (int low = 0; low < high; low++) {
                for (Fork fork : List.of(byPath(low, high), byHeaders(low, high))) {
                    assertEquals(
                            Offence.TWO_BRANCHES,
                            fork.offence(
                                    rival.get(low).vote(NOTARIZE),
                                    chain.get(high).vote(FINALIZE)));
                    assertEquals(fork, Reader.decode(fork.encoded(), Fork::read));
                }
            }
        }
    }

    @Test
    void noExhibitSeparatesBlocksOfOneChain() {
        for (int high = 1; high < LENGTH; high++) {
            for (int shown = 0; shown < high; shown++) {
                for (BlockHeader lower : chain) {
                    assertNull(byPath(shown, high)
                            .offence(lower.vote(PROPOSE), chain.get(high).vote(PROPOSE)));
                    assertNull(byHeaders(shown, high)
                            .offence(lower.vote(PROPOSE), chain.get(high).vote(PROPOSE)));
                }
            }
        }
    }

    @Test
    void aViewThatBeginsTwiceIsAFork() {
        BlockHeader again = new ChainEnd(1, 1, 20, Hash.ZERO, Peaks.EMPTY, Hash.ZERO, 0).child(0, List.of(), List.of());
        var fork = new Fork(List.of(again.compact()), null);
        assertEquals(Offence.TWO_BRANCHES, fork.offence(chain.getFirst().vote(PROPOSE), again.vote(PROPOSE)));
    }

    @Test
    void onlyTheSignedBlocksOwnHeadersCount() {
        assertNull(
                byHeaders(0, 1).offence(rival.get(0).vote(PROPOSE), rival.get(1).vote(PROPOSE)));
        var spliced = new Fork(List.of(rival.get(2).compact(), chain.get(1).compact()), null);
        assertNull(spliced.offence(rival.get(0).vote(PROPOSE), rival.get(2).vote(PROPOSE)));
    }

    @Test
    void votesOfVersionOneAndOfOtherViewsMayLieOnRivalBranches() {
        Vote lower = rival.getFirst().vote(NOTARIZE);
        Vote higher = chain.get(1).vote(FINALIZE);
        assertNull(byHeaders(0, 1).offence(new Vote(NOTARIZE, 1, 1, lower.height(), lower.block(), null), higher));
        assertNull(byHeaders(0, 1).offence(new Vote(NOTARIZE, 1, 2, lower.height(), lower.block()), higher));
        assertNull(byHeaders(0, 1).offence(new Vote(NOTARIZE, 2, 1, lower.height(), lower.block()), higher));
    }

    private Fork byPath(int low, int high) {
        List<Hash> leaves = chain.subList(0, high).stream()
                .map(header -> Descent.leaf(header.hash()))
                .toList();
        return new Fork(
                List.of(chain.get(high).compact()),
                new Misbehaviour.Divergence(leaves.get(low), Merkle.of(leaves).path(low)));
    }

    private Fork byHeaders(int low, int high) {
        return new Fork(
                chain.subList(low + 1, high + 1).reversed().stream()
                        .map(BlockHeader::compact)
                        .toList(),
                null);
    }

    private static List<BlockHeader> grow(ChainEnd start, long timeMillis) {
        return Stream.iterate(
                        start.child(timeMillis, List.of(), List.of()),
                        parent -> ChainEnd.at(parent).child(timeMillis, List.of(), List.of()))
                .limit(LENGTH)
                .toList();
    }
}
