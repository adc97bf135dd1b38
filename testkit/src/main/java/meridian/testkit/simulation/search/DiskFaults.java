package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Enactment;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.ViewEnded;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.disk.Volume;

/// What befalls disks.
final class DiskFaults {
    static final Duration SEVERAL_BLOCKS = Duration.ofMillis(700);

    private DiskFaults() {}

    static void slow(Stage stage) {
        Volume disk = stage.anyNode().disk();
        disk.slowSyncs(stage.dice.millis(5, 500));
        stage.later(() -> disk.slowSyncs(Volume.USUAL_SYNC));
    }

    static void fill(Stage stage) {
        SimNode node = stage.anyNode();
        node.disk().fillLeaving(stage.dice.scale(1, 50_000));
        stage.later(() -> repair(node));
    }

    /// After a failed sync the kernel may have dropped the pages, so the machine is restarted with it.
    static void failSyncs(Stage stage) {
        SimNode node = stage.anyNode();
        node.disk().failSyncs();
        stage.later(() -> {
            node.cutPower();
            repair(node);
        });
    }

    static void wipe(Stage stage) {
        SimNode node = stage.anyUnreliable();
        node.wipe();
        if (stage.dice.nextBoolean()) node.loseOpeningBalances();
        stage.later(node::start);
    }

    /// Damage to the very last thing that was synced can pass for a torn write, which rolls the record back. So the
    /// node is killed with its page cache intact, and started before anything else can happen to it.
    static void damage(Stage stage) {
        SimNode node = stage.anyUnreliable();
        if (!node.isUp()) return;
        node.kill();
        for (long bits = stage.dice.scale(1, 10); bits > 0; bits--) node.damage(_ -> true);
        node.start();
    }

    /// Among these faults no peer may be left to reveal a rollback, which then counts as lying.
    static void rollBack(Stage stage) {
        SimNode node = stage.anyUnreliable();
        Volume image = node.disk().copy();
        stage.later(() -> {
            node.distrust();
            node.restore(image);
            node.start();
        });
    }

    /// While all is calm, every peer holds something that an honest member signed after its image was taken, so the
    /// fence must catch the rollback. It is then pressed to leave its view before it can learn of a newer lock.
    static void rollBackInPlainSight(Stage stage) {
        Consortium consortium = stage.consortium;
        SimNode node = stage.anyUnreliable();
        if (!consortium.members().contains(node)) return;
        consortium.await(
                "every member to vote", () -> consortium.members().stream().allMatch(SimNode::isVoting));
        consortium.runFor(SEVERAL_BLOCKS);
        Volume image = node.disk().copy();
        if (!letItSign(consortium, node)) return;
        node.restore(image);
        var news = List.of(Voted.class, VoteCertified.class, ViewEnded.class, Proposal.class);
        var blindfold = consortium
                .network()
                .drop(sent -> sent.isTo(node) && news.stream().anyMatch(sent::carries));
        var doubts = consortium.network().spreadDoubt(sent -> sent.isTo(node));
        node.start();
        consortium.await(node + " to be fenced", () -> node.fences() > 0);
        blindfold.end();
        doubts.end();
    }

    /// A node whose journal is held up signs nothing meanwhile, so its image would not be old at all. The first
    /// vote to leave may be one that the image holds, and the last may never arrive.
    ///
    /// Returns false if the node has given up its seat to spread the seats, and so owes no vote.
    private static boolean letItSign(Consortium consortium, SimNode node) {
        var hasSigned = new AtomicBoolean();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(node.name()) && message instanceof Voted) hasSigned.set(true);
        });
        consortium.runFor(SEVERAL_BLOCKS);
        hasSigned.set(false);
        consortium.await(node + " to vote", () -> hasSigned.get() || wasCrowdedOut(consortium, node));
        if (!hasSigned.get()) return false;
        consortium.runFor(SEVERAL_BLOCKS);
        return true;
    }

    private static boolean wasCrowdedOut(Consortium consortium, SimNode node) {
        var crowded = new Complaint(node.name(), Complaint.Reason.CROWDED);
        return !consortium.roster().isSeated(node.name())
                && consortium.chain().deeds().stream()
                        .anyMatch(deed ->
                                deed instanceof Enactment.Swapped swapped && crowded.equals(swapped.complaint()));
    }

    /// It is restarted, since it may be about to stop for a failure that it has already met.
    private static void repair(SimNode node) {
        node.kill();
        node.disk().repair();
        node.start();
    }
}
