package meridian.replica.catchup;

import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.NoBlocks;
import meridian.protocol.message.FollowMessage.WantBlocks;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// Has a node that prunes ask each archive now and then for a block that it has pledged, at random. A pledge counts
/// only while the archive passes, so none is relied on that is broken or gone. One that fails is asked for the same
/// block until it has it again. On the catch-up loop.
final class Challenges {
    private static final System.Logger LOG = System.getLogger(Challenges.class.getName());
    private static final Duration PERIOD = Duration.ofSeconds(10);
    private static final Duration RETRY = Duration.ofSeconds(2);
    private static final Duration LIFETIME = Duration.ofSeconds(30);

    private static final class Standing {
        /// The block that it owes, or 0.
        long height;

        long dueNanos;
        boolean isAsked;

        @Nullable
        Long passedNanos;

        Standing(long dueNanos) {
            this.dueNanos = dueNanos;
        }
    }

    private final Context context;
    private final Loop loop;
    private final RunVerifier verifier;
    private final Map<Peer.Node, Standing> standings = new HashMap<>();

    Challenges(Context context, Loop loop) {
        this.context = context;
        this.loop = loop;
        this.verifier = new RunVerifier(context);
    }

    boolean isPassedBy(Peer.Node archive) {
        Standing standing = standings.get(archive);
        return standing != null
                && standing.passedNanos != null
                && loop.nanoTime() - standing.passedNanos < LIFETIME.toNanos();
    }

    void askIfDue(Peer.Node archive, long pledgedHeight) {
        if (pledgedHeight <= 0) return;
        Standing standing = standings.computeIfAbsent(archive, _ -> new Standing(loop.nanoTime()));
        if (loop.nanoTime() - standing.dueNanos < 0) return;
        if (standing.height == 0 || standing.height > pledgedHeight)
            standing.height = 1 + context.platform().random().nextLong(pledgedHeight);
        standing.dueNanos = loop.nanoTime() + RETRY.toNanos();
        standing.isAsked = true;
        context.send(archive, new WantBlocks(context.epoch(), standing.height, standing.height));
    }

    void onBlocks(Peer.Node from, Blocks message) {
        Standing standing = standings.get(from);
        if (standing == null || message.records().size() != 1 || !closes(standing, message.first())) return;
        try {
            verifier.toStore(message);
            standing.height = 0;
            standing.passedNanos = loop.nanoTime();
            standing.dueNanos = loop.nanoTime() + PERIOD.toNanos();
        } catch (MalformedException _) {
            fail(from, standing);
        }
    }

    void onDeclined(Peer.Node from, NoBlocks message) {
        Standing standing = standings.get(from);
        if (standing != null && closes(standing, message.first()) && !message.busy()) fail(from, standing);
    }

    private static boolean closes(Standing standing, long height) {
        if (!standing.isAsked || standing.height != height) return false;
        standing.isAsked = false;
        return true;
    }

    private void fail(Peer.Node archive, Standing standing) {
        if (standing.passedNanos != null)
            LOG.log(
                    WARNING,
                    "{0} did not show block {1,number,#}, which it has pledged",
                    archive.name(),
                    standing.height);
        standing.passedNanos = null;
    }
}
