package meridian.testkit.simulation.search.fork;

import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.testkit.simulation.network.Interference;

/// A fork within one view. The leader offers each side a branch of its own. The two certificates are for different
/// heights, so the proofs need a path under the higher block.
record Split(Scene scene, Reach lower, Reach higher) {
    private static final int EMPTY_BLOCKS_BELOW = 2;

    void play() {
        BlockHeader root = scene.overheard().newest();
        List<Puppet> puppets = scene.takeOverLiars();
        int voters = 5 - puppets.size();
        var low = new Side(scene, puppets, scene.honest().subList(0, voters), scene.low(), lower);
        var high = new Side(scene, puppets, scene.honest().subList(2, 2 + voters), scene.high(), higher);
        low.offerBranch(root, 0);
        high.offerBranch(root, EMPTY_BLOCKS_BELOW);
        Interference split = scene.consortium().network().drop(sent -> {
            boolean lowTakes = low.takes(sent);
            return !high.takes(sent) && !lowTakes;
        });
        scene.low().start();
        scene.high().start();
        scene.await("both certificates", () -> low.isCertifiedAbove(root) && high.isCertifiedAbove(root));
        scene.end();
        split.end();
    }
}
