package meridian.replica.seat;

import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private static final Signature UNSIGNED = Signature.of(new byte[Signature.BYTES]);

    /// Messages of a later epoch wait unchecked, so only their weight bounds the heap that a liar can pin.
    @Test
    void aMessageWithTheLargestOpeningWeighsAtLeastItsSize() {
        var compact = header(null).compact();
        var trail = new Trail(compact, Peaks.EMPTY, nCopies(Tip.MAX_ABOVE_LOCK, new Trail.Step(compact, UNSIGNED)));
        var votes = List.of(new Signed<>(new Nullify(9, 1, new Rank(0, 0)), 0, UNSIGNED));
        BlockHeader first = header(new Opening(new Nullification(votes, null), nCopies(Committee.MAX_SIZE, trail)));

        for (ConsensusMessage message : List.of(
                new ConsensusMessage.Proposal(first, UNSIGNED), new ConsensusMessage.FoundBlock(first, UNSIGNED))) {
            int weight = Intake.weightOf(message);
            assertTrue(weight >= message.encoded().length, () -> "it weighs only " + weight);
        }
    }

    private static BlockHeader header(@Nullable Opening opening) {
        return new BlockHeader(
                9,
                2,
                1,
                Hash.ZERO,
                0,
                List.of(),
                List.of(),
                new Descent(0, 0, Peaks.EMPTY, opening == null ? Hash.ZERO : opening.lineage(), opening));
    }
}
