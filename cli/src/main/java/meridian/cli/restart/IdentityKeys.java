package meridian.cli.restart;

import java.io.IOException;
import java.nio.file.Path;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.consortium.OwnBank;
import meridian.node.FormerKeyFiles;
import meridian.node.NodeSettings;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Node;
import meridian.replica.restart.Plan;
import meridian.transport.process.KeyFile;

/// A node is heard only under the identity key that the restarted ledger names. It may have replaced that one in
/// blocks that are lost.
record IdentityKeys(OwnBank bank, Plan plan) {
    /// Refuses a seat for a node that could never connect.
    void requireSeatsReachable() {
        for (Entry node : bank.nodes()) {
            Node listed = plan.banks().roster().node(node.name());
            boolean isSeated =
                    plan.members().stream().anyMatch(member -> member.name().equals(node.name()));
            if (isSeated && listed != null && !keeps(node, listed.identityKey())) {
                throw new CommandFailure(node.name() + " lacks the identity key that the plan names: append its old"
                        + " key file to " + fileOf(node) + ", or plan again with other members");
            }
        }
    }

    /// Gives each node the plan's key, unless it has later blocks of its own, which may hold its present one.
    void restore(StoppedNodes stopped) throws IOException, InterruptedException {
        for (Entry node : bank.nodes()) {
            Node listed = plan.banks().roster().node(node.name());
            if (listed == null || !keeps(node, listed.identityKey())) continue;
            PublicKey present = KeyFile.read(fileOf(node)).key();
            if (present.equals(listed.identityKey())) continue;
            var newest = stopped.stop(node).replica().newestCertificate();
            long planned = plan.banks().certificate().statement().height();
            if (newest != null && newest.statement().height() > planned) continue;
            new FormerKeyFiles(fileOf(node)).add(present);
            KeyFile.goBackTo(listed.identityKey(), fileOf(node));
            Terminal.note(node.name() + " has gone back to an identity key that it had replaced: run"
                    + " 'meridian bank rotate-node-key' as soon as the ledger runs");
        }
    }

    private boolean keeps(Entry node, PublicKey key) {
        return KeyFile.readAll(fileOf(node)).stream()
                .anyMatch(kept -> kept.key().equals(key));
    }

    private Path fileOf(Entry node) {
        return NodeSettings.read(bank.cluster().settingsOf(node)).identityKey();
    }
}
