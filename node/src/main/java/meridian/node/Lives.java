package meridian.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import meridian.protocol.genesis.Genesis;
import meridian.replica.follower.Departure;
import meridian.server.process.PlannedStop;
import meridian.transport.process.Fatal;
import meridian.transport.process.KeyFile;

/// Starts a node again within its process, which nobody may be supervising: when it leaves an abandoned branch, or
/// tries an [OfferedChange].
record Lives(Path settingsFile, NodeSettings settings, Genesis genesis, Ports ports) {
    private static final System.Logger LOG = System.getLogger(Lives.class.getName());
    private static final long LOOK_MILLIS = 500;

    NodeProcess begin() {
        return start(OfferedChange.NONE, false);
    }

    private NodeProcess start(OfferedChange onTrial, boolean hasDeparted) {
        AbandonedBranch.setAside(settings.data(), hasDeparted);
        var departed = new CountDownLatch(1);
        NodeProcess node = NodeProcess.start(settings, genesis, onTrial, ports, cause -> {
            if (cause.equals(Departure.CAUSE)) departed.countDown();
            else Fatal.stop(cause);
        });
        PlannedStop.does(() -> node.leave().join());
        Thread.ofPlatform().name("lives").daemon().start(() -> {
            try {
                follow(node, onTrial, departed);
            } catch (InterruptedException | IOException e) {
                Fatal.stop("cannot start again: " + e);
            }
        });
        return node;
    }

    private void follow(NodeProcess node, OfferedChange onTrial, CountDownLatch departed)
            throws InterruptedException, IOException {
        var watches = new HashMap<OfferedChange, CutOff>();
        while (!departed.await(LOOK_MILLIS, TimeUnit.MILLISECONDS)) {
            OfferedChange offered = OfferedChange.beside(settingsFile).orElse(null);
            if (offered == null || !OfferedChange.isLeftBehind(settingsFile)) {
                watches.clear();
            } else if (watches.computeIfAbsent(offered, each -> each.watch(node::overview))
                    .hasLasted()) {
                if (offered.key() != null)
                    new FormerKeyFiles(settings.identityKey())
                            .add(KeyFile.read(settings.identityKey()).key());
                end(node, "it is cut off in the midst of a change of its key or address; run that command again");
                start(offered.equals(onTrial) ? OfferedChange.NONE : stillOffered(offered), false);
                return;
            }
        }
        end(node, Departure.CAUSE);
        start(stillOffered(onTrial), true);
    }

    private OfferedChange stillOffered(OfferedChange change) {
        return OfferedChange.beside(settingsFile).filter(change::equals).orElse(OfferedChange.NONE);
    }

    private static void end(NodeProcess node, String why) {
        LOG.log(Level.WARNING, "starting again: " + why);
        PlannedStop.does(() -> {});
        node.close();
    }
}
