package meridian.node;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.transport.process.DurableFiles;

/// Notes each governance key that the node sees replaced, as an empty file beside its identity key. A restart ceremony
/// follows the loss of data folders, and must not then take a thief's word for a bank's.
public final class ReplacedKeys implements FollowerListener {
    private static final System.Logger LOG = System.getLogger(ReplacedKeys.class.getName());

    private final NodeSettings node;
    private Roster known;

    ReplacedKeys(NodeSettings node, Roster founding) {
        this.node = node;
        known = founding;
    }

    public static boolean includes(NodeSettings node, PublicKey key) {
        return Files.exists(fileOf(node, key));
    }

    @Override
    public void restored(Restored state) {
        see(state.roster());
    }

    @Override
    public void executed(ExecutedBlock block) {
        see(block.roster());
    }

    private synchronized void see(Roster roster) {
        if (!roster.banks().equals(known.banks())) {
            for (Bank bank : known.banks()) {
                if (roster.hasBank(bank.index())
                        && !roster.bank(bank.index()).governanceKey().equals(bank.governanceKey()))
                    note(bank.governanceKey());
            }
        }
        known = roster;
    }

    private void note(PublicKey key) {
        try {
            if (!includes(node, key)) DurableFiles.replace(fileOf(node, key), new byte[0]);
        } catch (IOException e) {
            LOG.log(WARNING, "create the empty file " + fileOf(node, key) + ", which this node cannot: " + e);
        }
    }

    private static Path fileOf(NodeSettings node, PublicKey key) {
        return node.identityKey().resolveSibling("replaced-governance-" + key);
    }
}
