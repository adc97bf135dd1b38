package meridian.replica.stopwatch;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageTotals;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Vote;
import meridian.replica.pool.Pooled;
import org.jspecify.annotations.Nullable;

/// Hears what happens to each block at one member. It takes signatures unchecked, so a liar can look prompt. It
/// outlives epochs, and is thread-safe because votes leave from the journal's loop.
public final class Stopwatch {
    private final Laps laps = new Laps();
    private List<Delay> votes = List.of();
    private List<Delay> commits = List.of();

    public synchronized void enteredEpoch(int seats) {
        laps.clear();
        votes = Stream.generate(Delay::new).limit(seats).toList();
        commits = Stream.generate(Delay::new).limit(seats).toList();
    }

    /// A batch that is not in the pool yet has spent no time there.
    public synchronized void proposed(BlockHeader block, Function<Hash, @Nullable Pooled> pool, long arrivedNanos) {
        double waitedNanos = 0;
        long operations = 0;
        for (Hash hash : block.batches()) {
            Pooled pooled = pool.apply(hash);
            if (pooled == null) continue;
            waitedNanos += (double) Math.max(0, arrivedNanos - pooled.arrivedNanos())
                    * pooled.batch().count();
            operations += pooled.batch().count();
        }
        laps.proposed(block.height(), arrivedNanos - Math.round(waitedNanos / Math.max(1, operations)), arrivedNanos);
    }

    /// Only for the leader's blocks, or any member could make the others look late with one that nobody may back.
    public synchronized void votesDue(Rank block, long arrivedNanos) {
        for (Delay delay : votes) delay.due(block, arrivedNanos);
    }

    /// This member has sent the message to all others.
    public synchronized void sent(int seat, ConsensusMessage message, long nowNanos) {
        heard(seat, message, nowNanos);
        if (!(message instanceof Voted(var signed))) return;
        Vote vote = signed.statement();
        laps.ended(vote.kind() == Vote.Kind.NOTARIZE ? Stage.VOTE : Stage.LOCK, vote.height(), nowNanos);
    }

    public synchronized void heard(int seat, ConsensusMessage message, long arrivedNanos) {
        if (seat >= votes.size()) return; // A vote of the last epoch may leave the journal late.
        switch (message) {
            case Voted(var vote)
            when vote.statement().kind() == Vote.Kind.NOTARIZE ->
                votes.get(seat).signed(vote.statement().rank(), arrivedNanos);
            case Committed(var commit) ->
                commits.get(seat).signed(finalAt(commit.statement().height()), arrivedNanos);
            case Nullified left ->
                votes.get(seat).excuse(left.vote().statement().view());
            default -> {}
        }
    }

    public synchronized void finalized(Block block, long nowNanos) {
        int operations = 0;
        for (Batch batch : block.batches()) operations += batch.count();
        laps.holds(block.height(), operations);
        laps.ended(Stage.FINALIZE, block.height(), nowNanos);
        for (Delay delay : commits) delay.due(finalAt(block.height()), nowNanos);
    }

    public synchronized void ended(Stage stage, long height, long nowNanos) {
        laps.ended(stage, height, nowNanos);
    }

    /// This member has sent its voted OUTCOME.
    public synchronized void vouched(long height, long nowNanos) {
        laps.vouched(height, nowNanos);
    }

    public synchronized void committed(int seat, long height, long nowNanos) {
        laps.ended(Stage.COMMIT, height, nowNanos);
        commits.get(seat).signed(finalAt(height), nowNanos);
    }

    public synchronized void certified(long height, long nowNanos) {
        laps.certified(height, nowNanos);
    }

    /// A COMMIT names no view.
    private static Rank finalAt(long height) {
        return new Rank(0, height);
    }

    public synchronized StageTotals stages() {
        return laps.totals();
    }

    /// A member learns of a block at most one trip after this node does, and its signature needs one trip back. So
    /// whatever exceeds the round trip was spent at the member.
    public synchronized Lateness latenessOf(int seat, String member, long roundTripNanos, long nowNanos) {
        return new Lateness(
                member,
                Math.max(0, votes.get(seat).nanos(nowNanos) - roundTripNanos) / 1000,
                Math.max(0, commits.get(seat).nanos(nowNanos) - roundTripNanos) / 1000,
                roundTripNanos / 1000);
    }
}
