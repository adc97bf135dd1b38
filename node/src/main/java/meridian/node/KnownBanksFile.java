package meridian.node;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.restart.KnownBanks;
import meridian.transport.process.DurableFiles;

/// Keeps the latest banks and governance keys that the node has seen in a file beside its identity key. A restart
/// ceremony follows the loss of data folders, and must not then overlook a bank, or take a thief's word for one.
public final class KnownBanksFile implements FollowerListener {
    private static final System.Logger LOG = System.getLogger(KnownBanksFile.class.getName());
    private static final int VERSION = 1;

    private final Path file;
    private final Hash ledger;
    private final Supplier<EpochChain> epochs;
    private KnownBanks known;

    /// The banks of the last roster that had nothing to add.
    private List<Bank> agreed = List.of();

    KnownBanksFile(NodeSettings node, Genesis genesis, Supplier<EpochChain> epochs) {
        this.epochs = epochs;
        file = fileOf(node);
        ledger = genesis.hash();
        try {
            known = read(file, genesis);
        } catch (IOException | MalformedException e) {
            LOG.log(WARNING, "cannot read " + file + ", and will write it anew: " + e);
            known = KnownBanks.NONE;
        }
    }

    /// Named after the node, since others may keep their keys in the same folder.
    public static Path fileOf(NodeSettings node) {
        return node.identityKey().resolveSibling(node.name() + ".known-banks");
    }

    /// The founders, if the node has noted nothing else in this ledger.
    public static KnownBanks read(Path file, Genesis genesis) throws IOException {
        KnownBanks founders = KnownBanks.founders(genesis.roster());
        if (!Files.exists(file)) return founders;
        return Reader.decode(Files.readAllBytes(file), in -> {
            in.version(VERSION);
            KnownBanks noted = KnownBanks.read(in);
            return Hash.read(in).equals(genesis.hash()) ? noted : founders;
        });
    }

    @Override
    public void restored(Restored state) {
        see(state.roster(), state.commit());
    }

    @Override
    public void executed(ExecutedBlock block) {
        see(block.roster(), block.commit());
    }

    private synchronized void see(Roster roster, Commit result) {
        if (roster.banks().equals(agreed) || epochs.get().voids(result)) return;
        KnownBanks seen = KnownBanks.of(roster, result.height(), epochs.get());
        if (!seen.keys().equals(known.keys())) {
            if (!seen.isLaterThan(known)) return;
            note(seen);
        }
        agreed = roster.banks();
    }

    private void note(KnownBanks seen) {
        known = seen;
        try {
            DurableFiles.replace(
                    file, new Writer().version(VERSION).put(seen).put(ledger).toBytes());
        } catch (IOException e) {
            LOG.log(WARNING, "let this node write " + file + ", which a restart ceremony relies on: " + e);
        }
    }
}
