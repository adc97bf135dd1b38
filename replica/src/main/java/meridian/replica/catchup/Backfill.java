package meridian.replica.catchup;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.NoBlocks;
import meridian.protocol.message.FollowMessage.WantBlocks;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.Divergence;
import meridian.replica.follower.ProvenRun;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Fills the gaps that a state transfer or damage has left in the block log, at a bounded pace, and only while the
/// node has nothing more urgent to do. With no gap left, it fetches what a watcher has yet to audit. On the catch-up
/// loop.
final class Backfill {
    /// Small pages, so that storing one never holds up the live blocks for long.
    private static final int PAGE_BYTES = 2 << 20;

    private static final int FEWEST_HEIGHTS = 64;
    private static final int MOST_HEIGHTS = 1024;
    /// No bank waits for a node without a seat, so it fetches this many times as fast.
    private static final int PACE_WITHOUT_A_SEAT = 4;
    private static final int TIMEOUT_PATIENCES = 4;

    private record Request(Peer.Node peer, long first, long last, long nanos, boolean isToAudit) {}

    private final Context context;
    private final Loop loop;
    private final BlockStore store;
    private final RunVerifier verifier;
    private final Keeper keeper;
    private final BooleanSupplier mayRun;
    private final Predicate<Peer.Node> isSilent;
    private final Shunned shunned;
    private @Nullable Request request;
    private boolean pausing;
    private int pageHeights = FEWEST_HEIGHTS;
    private int failures;

    /// This node's own COMMITs on blocks that the log lacks: at most one for each state transfer. On the storage loop.
    private final Set<Commit> signed = new LinkedHashSet<>();

    Backfill(Context context, Loop loop, Keeper keeper, BooleanSupplier mayRun, Predicate<Peer.Node> isSilent) {
        this.context = context;
        this.loop = loop;
        this.store = context.follower().blocks();
        this.verifier = new RunVerifier(context);
        this.keeper = keeper;
        this.mayRun = mayRun;
        this.isSilent = isSilent;
        this.shunned = new Shunned(loop, context.patienceNanos());
    }

    /// The wanted heights that are missing below the newest stored block. Any thread.
    List<HeightRange> gaps() {
        var gaps = new ArrayList<HeightRange>();
        long next = keeper.lowestWanted();
        for (HeightRange held : store.holdings().ranges()) {
            if (held.first() > next) gaps.add(new HeightRange(next, held.first() - 1));
            next = Math.max(next, held.last() + 1);
        }
        return gaps;
    }

    /// A COMMIT that never got a certificate leaves no stored block for the skipped ones to join. Any thread.
    void requireInChain(Commit own) {
        store.loop().post(() -> {
            signed.add(own);
            checkSigned();
        });
    }

    private void checkSigned() {
        for (Commit own : signed) {
            context.follower().withChain(own.height(), chain -> {
                StoredBlock held = chain.block(own.height()).orElse(null);
                if (held == null && own.height() >= keeper.lowestWanted()) return;
                if (held != null
                        && held.commit().epoch() == own.epoch()
                        && !context.follower().epochs().wasRestartedSince(own.epoch())
                        && !held.commit().equals(own))
                    context.follower().diverge(new Divergence(own.height(), held.certificate(), own));
                store.loop().post(() -> signed.remove(own));
            });
        }
    }

    void tick() {
        if (request != null && isLost(request)) fail();
        ask();
    }

    /// A member may need these blocks to vote again, so it does not wait out a peer that has stopped.
    private boolean isLost(Request asked) {
        return isSilent.test(asked.peer())
                || loop.nanoTime() - asked.nanos() > TIMEOUT_PATIENCES * context.patienceNanos();
    }

    void onBlocks(Peer.Node from, Blocks message) {
        Request asked = request;
        if (asked == null || !answers(from, message.first())) return;
        try {
            MalformedException.require(message.last() <= asked.last(), "these blocks were not asked for");
            ProvenRun run = asked.isToAudit() ? verifier.toExecute(message, false) : null;
            List<StoredBlock> blocks = run == null ? verifier.toStore(message) : run.blocks();
            request = null;
            if (trickles(asked, message)) failures++;
            pausing = true;
            int bytes = message.sizeBytes();
            pageHeights = Math.clamp((long) PAGE_BYTES * blocks.size() / bytes, FEWEST_HEIGHTS, MOST_HEIGHTS);
            Runnable done =
                    () -> loop.after(Math.max(0, asked.nanos() + nanosFor(bytes) - loop.nanoTime()), this::resume);
            if (run != null) {
                context.skipped().check(run, done);
                return;
            }
            store.loop().post(() -> {
                // Both sides are certified, so a state transfer has hidden a fork.
                if (!store.fitsBetweenNeighbours(blocks)) {
                    context.follower().misfit(message.first(), message.anchor().certificate(), null);
                    return;
                }
                store.backfill(blocks);
                checkSigned();
                done.run();
            });
        } catch (MalformedException e) {
            shunned.forLie(from, e);
            fail();
        }
    }

    void onDeclined(Peer.Node from, NoBlocks message) {
        if (!answers(from, message.first())) return;
        // The peer may have only the upper end of the page, and one block can be enough to join the stored ones.
        if (keeper.awaitsBlocksAbove()) pageHeights = Math.max(1, pageHeights / 2);
        fail();
    }

    /// A true answer that is late or small keeps no peer in its place, or it could draw the work out for ever.
    private boolean trickles(Request asked, Blocks answer) {
        boolean isFull = answer.last() == asked.last()
                || answer.sizeBytes() >= context.settings().replyBytes() / 2;
        return !isFull || loop.nanoTime() - asked.nanos() > context.patienceNanos();
    }

    private boolean answers(Peer.Node from, long first) {
        return request != null && request.peer().equals(from) && request.first() == first;
    }

    private long nanosFor(int bytes) {
        long pace = context.settings().backfillBytesPerSecond() * (context.isMember() ? 1 : PACE_WITHOUT_A_SEAT);
        return bytes * 1_000_000_000L / pace;
    }

    private void resume() {
        pausing = false;
        ask();
    }

    /// Moves on to the next peer, and after a round of them to the next gap, so that one lost block stops nothing.
    private void fail() {
        request = null;
        failures++;
    }

    private void ask() {
        if (request != null || pausing || !mayRun.getAsBoolean()) return;
        List<HeightRange> gaps = gaps();
        HeightRange unaudited = gaps.isEmpty() ? context.skipped().wanted() : null;
        if (gaps.isEmpty() && unaudited == null) return;
        RelayTree tree = context.tree();
        List<Peer.Node> keepers = tree.sourcesFor(context.self(), true).stream()
                .filter(peer -> tree.mayVote(peer) && !shunned.contains(peer))
                .toList();
        if (keepers.isEmpty()) return;
        HeightRange page = pageOf(unaudited == null ? gaps : List.of(unaudited), failures / keepers.size());
        Peer.Node peer = keepers.get(Math.floorMod(failures, keepers.size()));
        request = new Request(peer, page.first(), page.last(), loop.nanoTime(), unaudited != null);
        context.send(peer, new WantBlocks(context.epoch(), page.first(), page.last()));
    }

    /// From the bottom of a gap. While stored segments wait for the blocks above them, every second round of the
    /// peers begins at the top.
    private HeightRange pageOf(List<HeightRange> gaps, int round) {
        boolean waits = keeper.awaitsBlocksAbove();
        if (waits && round % 2 == 0) {
            HeightRange gap = gaps.reversed().get(Math.floorMod(round / 2, gaps.size()));
            return new HeightRange(Math.max(gap.first(), gap.last() - pageHeights + 1), gap.last());
        }
        HeightRange gap = gaps.get(Math.floorMod(waits ? round / 2 : round, gaps.size()));
        return new HeightRange(gap.first(), Math.min(gap.last(), gap.first() + pageHeights - 1));
    }
}
