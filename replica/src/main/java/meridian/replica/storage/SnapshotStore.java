package meridian.replica.storage;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Manifest;
import meridian.protocol.message.FollowMessage.SnapshotOffer;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.MalformedException;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// The node's snapshots, on the snapshot loop. Only [#loop] and [#offers] may be called from elsewhere. A snapshot is
/// written under a draft's name, and gets its own only when it is complete and synced.
public final class SnapshotStore {
    /// Within a node's data.
    public static final String FOLDER = "snapshots";

    /// Of the complete snapshots' names, which sort by height.
    public static final String PREFIX = "state-";

    private static final System.Logger LOG = System.getLogger(SnapshotStore.class.getName());
    /// An old snapshot stays while a peer is fetching it, so that a transfer can outlast the next snapshots.
    private static final long IN_USE_NANOS = Duration.ofSeconds(5).toNanos();

    /// The files that are being filled.
    public enum Draft {
        OWN("writing"),
        FETCHED("fetching");

        private final String fileName;

        Draft(String fileName) {
            this.fileName = fileName;
        }
    }

    /// What one peer has last asked for.
    private record Use(long height, long nanos, boolean comesFirst) {}

    private final Platform platform;
    private final Loop loop;
    private final ToLongFunction<Manifest> workOf;
    private final NavigableMap<Long, SnapshotFile> complete = new TreeMap<>();
    private final Map<Peer.Node, Use> uses = new HashMap<>();
    private final NavigableMap<Long, SnapshotOffer> offered = new TreeMap<>();
    private @Nullable Disk folder;
    private volatile List<SnapshotOffer> offers = List.of();

    /// Makes a store that is not open yet.
    ///
    /// @param workOf reads [SnapshotOffer#work] from a manifest, or throws [MalformedException]
    public SnapshotStore(Platform platform, ToLongFunction<Manifest> workOf) {
        this.platform = platform;
        this.loop = new DiskLoop(platform, "snapshot");
        this.workOf = workOf;
    }

    public Loop loop() {
        return loop;
    }

    /// The complete snapshots, the oldest first.
    public List<SnapshotOffer> offers() {
        return offers;
    }

    /// Must be the loop's first task.
    public void open() {
        folder().delete(Draft.OWN.fileName);
        for (String name : folder().list()) {
            if (name.startsWith(PREFIX)) read(name).ifPresent(file -> adopt(name, file));
        }
    }

    public Optional<SnapshotFile> newest() {
        return Optional.ofNullable(complete.lastEntry()).map(Map.Entry::getValue);
    }

    /// A snapshot that a peer asks for.
    ///
    /// @param comesFirst whether it is one of the peers among which at most f lie
    public Optional<SnapshotFile> serve(long height, Peer.Node peer, boolean comesFirst) {
        if (complete.containsKey(height)) uses.put(peer, new Use(height, loop.nanoTime(), comesFirst));
        return Optional.ofNullable(complete.get(height));
    }

    public SnapshotFile begin(Draft draft, Manifest manifest) {
        SnapshotFile file = SnapshotFile.create(folder().open(draft.fileName), manifest);
        folder().sync();
        return file;
    }

    /// The draft that an earlier life of the process left.
    public Optional<SnapshotFile> resume(Draft draft) {
        return folder().list().contains(draft.fileName) ? read(draft.fileName) : Optional.empty();
    }

    public void abandon(Draft draft, SnapshotFile file) {
        file.close();
        folder().delete(draft.fileName);
    }

    /// Makes a complete draft a snapshot, durably, and then drops all but the newest `keep` and those in use.
    /// One offer must hold them all, so the transfers that began last may have to begin again. A peer holds on
    /// to one snapshot only, so f liars leave room for an honest core or standby node.
    public void publish(Draft draft, SnapshotFile file, int keep) {
        file.sync();
        discard(file.height());
        folder().rename(draft.fileName, nameOf(file.height()));
        folder().sync();
        adopt(nameOf(file.height()), file);
        List<Long> surplus = complete.descendingKeySet().stream().skip(keep).toList();
        uses.values().removeIf(use -> loop.nanoTime() - use.nanos() >= IN_USE_NANOS);
        List<Long> spared = uses.values().stream()
                .sorted(Comparator.comparing((Use use) -> !use.comesFirst()).thenComparingLong(Use::height))
                .map(Use::height)
                .filter(surplus::contains)
                .distinct()
                .limit(FollowMessage.MAX_SNAPSHOTS - keep)
                .toList();
        surplus.stream().filter(height -> !spared.contains(height)).forEach(this::discard);
    }

    /// Takes the newest snapshot, if there is one, out of the store, and leaves it in the folder under another name.
    public void setAsideNewest(String name) {
        if (complete.isEmpty()) return;
        folder().rename(nameOf(complete.lastKey()), name);
        folder().sync();
        discard(complete.lastKey());
    }

    public void discard(long height) {
        SnapshotFile file = complete.remove(height);
        if (file == null) return;
        file.close();
        folder().delete(nameOf(height));
        offered.remove(height);
        refreshOffers();
    }

    private void adopt(String name, SnapshotFile file) {
        try {
            MalformedException.require(name.equals(nameOf(file.height())), "it holds another height");
            offered.put(file.height(), new SnapshotOffer(file.height(), workOf.applyAsLong(file.manifest())));
            complete.put(file.height(), file);
            refreshOffers();
        } catch (MalformedException e) {
            file.close();
            dropDamaged(name, e);
        }
    }

    private void refreshOffers() {
        List<SnapshotOffer> all = List.copyOf(offered.values());
        offers = all.subList(Math.max(0, all.size() - FollowMessage.MAX_SNAPSHOTS), all.size());
    }

    private Optional<SnapshotFile> read(String name) {
        Disk.File file = folder().open(name);
        try {
            return Optional.of(SnapshotFile.open(file));
        } catch (MalformedException e) {
            file.close();
            dropDamaged(name, e);
            return Optional.empty();
        }
    }

    private void dropDamaged(String name, MalformedException cause) {
        // A draft is not synced until it is whole, so a power loss may leave any part of it.
        if (name.equals(Draft.FETCHED.fileName)) LOG.log(INFO, "the state transfer that was cut short begins anew");
        else LOG.log(WARNING, "dropping the damaged snapshot {0}: {1}", name, cause.getMessage());
        folder().delete(name);
    }

    private Disk folder() {
        if (folder == null) folder = platform.disk().folder(FOLDER);
        return folder;
    }

    private static String nameOf(long height) {
        return PREFIX + HexFormat.of().toHexDigits(height);
    }
}
