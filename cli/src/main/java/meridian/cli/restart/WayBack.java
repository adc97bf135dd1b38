package meridian.cli.restart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.consortium.ChangingKey;
import meridian.cli.consortium.LastMove;
import meridian.node.FormerKeyFiles;
import meridian.node.NodeSettings;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Node;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;

/// Takes a node back to the identity key and the port that a plan names, and forward again if that plan is not the
/// one to be finished. Each step can be run again after a crash.
record WayBack(Cluster cluster, Entry node) {
    /// @param epoch the one that the plan restarts
    /// @param key the node's own before it went back
    private record Left(long epoch, PublicKey key) {}

    /// The key of an interrupted rotation counts, since its act may be in the plan.
    boolean keeps(PublicKey key) throws IOException {
        return KeyFile.readAll(keyFile()).stream().anyMatch(kept -> kept.key().equals(key))
                || rotation().hasNext(key);
    }

    boolean leadsTo(Node listed) throws IOException {
        return hasOtherKey(listed) || move().isAwayFrom(listed.address());
    }

    /// The node must be stopped.
    void take(Node listed, long epoch) throws IOException {
        DurableFiles.replace(file(), new Writer().u64(epoch).put(presentKey()).toBytes());
        move().goBackTo(listed.address());
        if (!hasOtherKey(listed)) return;
        use(listed.identityKey());
        if (rotation().hasNext(listed.identityKey())) return;
        Terminal.note(node.name() + " has gone back to an identity key that it had replaced: run"
                + " 'meridian bank rotate-node-key' as soon as the ledger runs");
    }

    /// Does nothing unless the node has gone back. One that has heard of a restart since stays there.
    void undo(StoppedNodes stopped) throws IOException, InterruptedException {
        if (!Files.exists(file())) return;
        Left left =
                PublicFiles.read(file(), bytes -> Reader.decode(bytes, in -> new Left(in.u64(), PublicKey.read(in))));
        if (!stopped.stop(node).storedEpochs().wasRestartedSince(left.epoch())) {
            move().redo();
            if (keeps(left.key())) use(left.key());
        }
        forget();
    }

    /// The node stays where it is. An interrupted rotation of its key is over too, or the next would undo this.
    void settle() throws IOException {
        if (Files.exists(file())) {
            rotation().confirm();
            rotation().abandon(presentKey());
        }
        forget();
    }

    private void forget() throws IOException {
        move().forgetIfUndone();
        DurableFiles.delete(file());
    }

    Path keyFile() {
        return NodeSettings.read(cluster.settingsOf(node)).identityKey();
    }

    private boolean hasOtherKey(Node listed) throws IOException {
        return !presentKey().equals(listed.identityKey()) && keeps(listed.identityKey());
    }

    private void use(PublicKey key) throws IOException {
        if (key.equals(presentKey())) return;
        new FormerKeyFiles(keyFile()).add(presentKey());
        if (rotation().hasNext(key)) rotation().keepNext();
        KeyFile.goBackTo(key, keyFile());
    }

    private ChangingKey rotation() {
        return new ChangingKey(keyFile());
    }

    private PublicKey presentKey() {
        return KeyFile.read(keyFile()).key();
    }

    private LastMove move() {
        return new LastMove(cluster, node);
    }

    private Path file() {
        return cluster.settingsOf(node).resolveSibling("gone-back");
    }
}
