package meridian.node;

import static meridian.protocol.wire.MalformedException.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.follower.Divergence;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.SnapshotStore;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// Decides whose keys a node accepts. That is the ledger's roster, and the newest that the node has executed is kept
/// on its disk, so that no restart lets a revoked key back in.
///
/// `roster.json` only helps a node that is behind it to find the others. It may be false, so it gives way as soon as
/// the node has executed as far as it claims, or is level with its peers. The roster of a state that is being fetched
/// helps in the same way, since the archives that must prove that state may be known only from it. Neither is kept, and
/// neither brings back a key that the node has seen revoked.
final class Pinning implements FollowerListener {

    private static final String FILE = "pinned";
    private static final String VOIDED = "pinned-voided";

    private static final System.Logger LOG = System.getLogger(Pinning.class.getName());

    private record Unproved(long height, Roster roster) {}

    private record Kept(long height, Roster roster, List<PublicKey> revoked) implements Writable {
        /// Null if the file is missing or unreadable.
        static @Nullable Kept in(Path file, Hash ledger) {
            if (!Files.exists(file)) return null;
            try {
                return Reader.decode(Files.readAllBytes(file), in -> {
                    Hash stored = Hash.read(in);
                    var kept = new Kept(in.u64(), Roster.read(in), in.list(Integer.MAX_VALUE, PublicKey::read));
                    require(stored.equals(kept.checksum(ledger)), "wrong checksum");
                    return kept;
                });
            } catch (IOException | MalformedException e) {
                LOG.log(Level.WARNING, file + " is unreadable, and is made again from the ledger: " + e);
                return null;
            }
        }

        Hash checksum(Hash ledger) {
            return Sha256.of("pinned/1", out -> out.put(ledger).put(this));
        }

        @Override
        public void write(Writer out) {
            out.u64(height).put(roster).list(revoked);
        }
    }

    private final Path file;
    private final RosterFile given;
    private final Set<PublicKey> revoked = new LinkedHashSet<>();

    /// The newest that has yet to be written. Whoever writes holds its monitor.
    private final AtomicReference<@Nullable Kept> unwritten = new AtomicReference<>();

    private Executor background = Runnable::run;
    private Consumer<Roster> network = _ -> {};
    private BooleanSupplier isLevel = () -> false;
    private volatile Roster own;
    private long ownHeight;
    private @Nullable Unproved unproved;
    private boolean needsGiven;
    private boolean isKept;
    private volatile boolean isKnown;

    Pinning(Path data, Genesis genesis, RosterFile given) {
        this.file = data.resolve(FILE);
        Kept voided = Kept.in(data.resolve(VOIDED), genesis.hash());
        this.given = voided == null || given.handovers().stream().anyMatch(Handover.Restarted.class::isInstance)
                ? given
                : new RosterFile(genesis.hash(), Long.MAX_VALUE, voided.roster(), List.of());
        own = genesis.roster();
        Kept kept = Kept.in(file, genesis.hash());
        if (kept != null) {
            own = kept.roster();
            ownHeight = kept.height();
            revoked.addAll(kept.revoked());
            isKept = true;
        }
        isKnown = isKept
                || Stream.of(BlockLog.FOLDER, SnapshotStore.FOLDER).noneMatch(name -> Files.exists(data.resolve(name)));
        needsGiven = this.given.height() > ownHeight;
    }

    /// For a stopped node that leaves its branch. The roster that it kept then only helps it to find the others, as
    /// `roster.json` does, unless that file is from after a restart ceremony.
    static void voidKept(Path data) throws IOException {
        if (Files.exists(data.resolve(FILE))) DurableFiles.move(data.resolve(FILE), data.resolve(VOIDED));
    }

    /// Call it before the node starts.
    synchronized void tell(Consumer<Roster> listener, BooleanSupplier isLevelWithPeers) {
        network = listener;
        isLevel = isLevelWithPeers;
    }

    /// A change of seats revokes no key, and every bank waits for the thread that executes it. So it is written here.
    synchronized void writeSeatsOn(Executor executor) {
        background = executor;
    }

    /// The newest that this node has executed.
    Committee committee() {
        return own.committee();
    }

    /// Whether the keys that it accepts follow from all that is on this node's disk. After an upgrade or a restore,
    /// or without the file, that is so only once the state is loaded.
    boolean isKnown() {
        return isKnown;
    }

    synchronized Roster roster() {
        if (unproved != null && !(needsGiven && given.height() > unproved.height()))
            return withoutRevoked(unproved.roster());
        return needsGiven ? withoutRevoked(given.roster()) : own;
    }

    private Roster withoutRevoked(Roster offered) {
        Roster roster = offered;
        for (Node node : offered.nodes()) {
            // Not removed, since a member cannot be. Nobody holds this key.
            if (revoked.contains(node.identityKey()))
                roster = roster.with(node.withIdentityKey(PublicKey.fromHex(
                        Sha256.of("revoked/1", node.identityKey()).toString())));
        }
        return roster;
    }

    @Override
    public void restored(Restored state) {
        reached(state.commit(), state.roster());
    }

    @Override
    public synchronized void fetching(Commit commit, Roster roster) {
        if (isBefore(commit.height(), roster, ownHeight, own) || isBeforeUnproved(commit, roster)) return;
        unproved = new Unproved(commit.height(), roster);
        network.accept(roster());
    }

    @Override
    public synchronized void diverged(Divergence divergence) {
        unproved = null;
        network.accept(roster());
    }

    @Override
    public void fetched(Commit commit, Roster roster) {
        reached(commit, roster);
    }

    @Override
    public void executed(ExecutedBlock block) {
        reached(block.commit(), block.roster());
    }

    synchronized void reached(Commit commit, Roster roster) {
        if (isBefore(commit.height(), roster, ownHeight, own)) return;
        boolean endsUnproved = unproved != null && !isBeforeUnproved(commit, roster);
        boolean endsGiven = needsGiven && (commit.height() >= given.height() || isLevel.getAsBoolean());
        boolean isNew = !roster.equals(own) || !isKept;
        if (isNew) keep(commit.height(), roster);
        if (endsGiven) dropGiven();
        if (endsUnproved) unproved = null;
        if (isNew || endsGiven || endsUnproved) network.accept(roster());
        isKnown = true;
    }

    private void dropGiven() {
        needsGiven = false;
        try {
            DurableFiles.delete(file.resolveSibling(VOIDED));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isBeforeUnproved(Commit commit, Roster roster) {
        return unproved != null && isBefore(commit.height(), roster, unproved.height(), unproved.roster());
    }

    /// A replay passes through older rosters. A restart ceremony may go on from below a later one.
    private static boolean isBefore(long height, Roster roster, long otherHeight, Roster other) {
        return height < otherHeight
                && roster.committee().epoch() <= other.committee().epoch();
    }

    private void keep(long height, Roster roster) {
        boolean isOfSeatsAlone =
                isKept && roster.nodes().equals(own.nodes()) && roster.banks().equals(own.banks());
        own.nodes().forEach(node -> revoked.add(node.identityKey()));
        roster.nodes().forEach(node -> revoked.remove(node.identityKey()));
        own = roster;
        ownHeight = height;
        isKept = true;
        unwritten.set(kept());
        if (isOfSeatsAlone) background.execute(this::write);
        else write();
    }

    private void write() {
        synchronized (unwritten) {
            Kept newest = unwritten.getAndSet(null);
            if (newest == null) return;
            try {
                DurableFiles.replace(
                        file,
                        new Writer()
                                .put(newest.checksum(given.ledger()))
                                .put(newest)
                                .toBytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private Kept kept() {
        return new Kept(ownHeight, own, List.copyOf(revoked));
    }
}
