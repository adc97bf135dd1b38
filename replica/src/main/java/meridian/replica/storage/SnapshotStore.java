package meridian.replica.storage;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.SnapshotOffer;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.Manifest;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// The node's snapshots, whole and of changes, on the snapshot loop. Other threads may call only what says so. A file
/// is written under a draft's name, and gets its own only when it is complete and synced.
///
/// The changes run on past each whole snapshot, so the one before it can stand in for it with no more to replay.
public final class SnapshotStore {
    /// Within a node's data.
    public static final String FOLDER = "snapshots";

    /// Of the whole snapshots' names, which sort by height.
    public static final String PREFIX = "state-";

    public static final String CHANGES_PREFIX = "changes-";

    private static final String CHANGES_DRAFT = "changing";
    private static final System.Logger LOG = System.getLogger(SnapshotStore.class.getName());
    /// An old snapshot stays while a peer is fetching it, so that a transfer can outlast the next snapshots.
    private static final long IN_USE_NANOS = Duration.ofSeconds(5).toNanos();

    /// About 2 MB.
    private static final int CHUNKS_CHECKED_AT_ONCE = 8;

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

    /// What the newest snapshot is made of: so many files of changes, on top of a whole one.
    public record Pile(long height, int files, long changedBytes, long wholeBytes) {
        private static final Pile NONE = new Pile(0, 0, 0, 0);
    }

    private final Platform platform;
    private final Loop loop;
    private final Function<FollowMessage.Manifest, Manifest> reader;
    private final ToLongFunction<Manifest> workOf;
    private final NavigableMap<Long, StoredState> wholes = new TreeMap<>();
    private final NavigableMap<Long, ChangesFile> changes = new TreeMap<>();
    private final NavigableMap<Long, StoredState> offered = new TreeMap<>();
    private final Map<Peer.Node, Use> uses = new HashMap<>();
    private @Nullable Disk folder;
    private int nextChecked;
    private volatile List<SnapshotOffer> offers = List.of();
    private volatile Pile pile = Pile.NONE;
    private volatile long oldestHeight;
    private volatile boolean hasMetDamage;

    /// Makes a store that is not open yet.
    ///
    /// @param reader throws [MalformedException] unless the manifest follows from its certificate's statement
    /// @param workOf gives [SnapshotOffer#work]
    public SnapshotStore(
            Platform platform, Function<FollowMessage.Manifest, Manifest> reader, ToLongFunction<Manifest> workOf) {
        this.platform = platform;
        this.loop = new DiskLoop(platform, "snapshot");
        this.reader = reader;
        this.workOf = workOf;
    }

    /// Of the folder's names, those that a restart reads: the newest whole snapshot, and then the later changes.
    public static List<String> newestAmong(List<String> names) {
        String whole = names.stream()
                .filter(name -> name.startsWith(PREFIX))
                .max(Comparator.naturalOrder())
                .orElse(null);
        if (whole == null) return List.of();
        String covered = CHANGES_PREFIX + whole.substring(PREFIX.length());
        var later = names.stream().filter(name -> name.startsWith(CHANGES_PREFIX) && name.compareTo(covered) > 0);
        return Stream.concat(Stream.of(whole), later.sorted()).toList();
    }

    /// Any thread.
    public Loop loop() {
        return loop;
    }

    /// The newest snapshots and those in use, the oldest first. Any thread.
    public List<SnapshotOffer> offers() {
        return offers;
    }

    /// Any thread.
    public Pile pile() {
        return pile;
    }

    /// That of the oldest whole snapshot, or 0. After damage, a restart may replay from there. Any thread.
    public long oldestHeight() {
        return oldestHeight;
    }

    /// Whether a file has been dropped as damaged. Any thread.
    public boolean hasMetDamage() {
        return hasMetDamage;
    }

    /// Must be the loop's first task.
    public void open() {
        folder().delete(Draft.OWN.fileName);
        folder().delete(CHANGES_DRAFT);
        for (String name : folder().list()) {
            if (name.startsWith(PREFIX)) read(name, SnapshotFile::open).ifPresent(file -> adopt(name, file));
            if (name.startsWith(CHANGES_PREFIX))
                read(name, file -> openChanges(name, file)).ifPresent(file -> changes.put(file.height(), file));
        }
        offerNewest(Math.min(wholes.size(), FollowMessage.MAX_SNAPSHOTS));
        announce();
    }

    public Optional<StoredState> newest() {
        return Optional.ofNullable(offered.lastEntry()).map(Map.Entry::getValue);
    }

    /// A snapshot that a peer asks for.
    ///
    /// @param comesFirst whether it is one of the peers among which at most f lie
    public Optional<StoredState> serve(long height, Peer.Node peer, boolean comesFirst) {
        if (offered.containsKey(height)) uses.put(peer, new Use(height, loop.nanoTime(), comesFirst));
        return Optional.ofNullable(offered.get(height));
    }

    public SnapshotFile begin(Draft draft, FollowMessage.Manifest manifest) {
        SnapshotFile file = SnapshotFile.create(folder().open(draft.fileName), manifest);
        folder().sync();
        return file;
    }

    /// The draft that an earlier life of the process left.
    public Optional<SnapshotFile> resume(Draft draft) {
        return folder().list().contains(draft.fileName) ? read(draft.fileName, SnapshotFile::open) : Optional.empty();
    }

    public void abandon(Draft draft, SnapshotFile file) {
        file.close();
        folder().delete(draft.fileName);
    }

    /// Makes a complete draft a snapshot, durably, and then drops all but the newest `keep` and those in use.
    public void publish(Draft draft, SnapshotFile file, int keep) {
        file.sync();
        dropWhole(file.height());
        folder().rename(draft.fileName, nameOf(file.height()));
        folder().sync();
        adopt(nameOf(file.height()), file);
        keepOnly(keep);
    }

    public ChangesFile beginChanges(
            long fromHeight, FollowMessage.Manifest head, Manifest manifest, List<byte[]> patches) {
        return ChangesFile.create(folder().open(CHANGES_DRAFT), fromHeight, head, manifest, patches);
    }

    public void abandonChanges(ChangesFile file) {
        file.close();
        folder().delete(CHANGES_DRAFT);
    }

    /// Like [#publish], once every patch has been appended.
    public void publishChanges(ChangesFile file, int keep) {
        dropChanges(file.height());
        folder().rename(CHANGES_DRAFT, changesNameOf(file.height()));
        folder().sync();
        changes.put(file.height(), file);
        keepOnly(keep);
        newest().ifPresent(this::checkNextChunksOf);
    }

    /// Changes pile up on a file for hours, during which its damage would spoil every backup and transfer.
    private void checkNextChunksOf(StoredState state) {
        int count = state.manifest().chunkCount();
        if (nextChecked >= count) nextChecked = 0;
        for (byte[] chunk : state.chunks(nextChecked, Math.min(CHUNKS_CHECKED_AT_ONCE, count - nextChecked))) {
            if (!state.manifest().isChunk(nextChecked, chunk)) {
                LOG.log(WARNING, "dropping a damaged file of the snapshot of height {0,number,#}", state.height());
                discardCauseOf(state, nextChecked);
                return;
            }
            nextChecked++;
        }
    }

    /// Takes the newest whole snapshot, if there is one, out of the store, and leaves it in the folder under another
    /// name.
    public void setAsideNewest(String name) {
        if (wholes.isEmpty()) return;
        folder().rename(nameOf(wholes.lastKey()), name);
        folder().sync();
        dropWhole(wholes.lastKey());
        offerNewest(1);
        announce();
    }

    /// Drops the last of the files that make up this snapshot.
    public void discard(StoredState state) {
        discard(state, state.changesCount());
    }

    /// Drops the whole snapshot for 0, and otherwise that one of the changes, counted from 1.
    private void discard(StoredState state, int file) {
        hasMetDamage = true;
        if (file == 0) dropWhole(state.whole().height());
        else dropChanges(state.changes().get(file - 1).height());
        offerNewest(1);
        announce();
    }

    /// Drops the file that has made this chunk wrong: the one after the last height at which it is right.
    public void discardCauseOf(StoredState state, int wrongChunk) {
        Manifest.Place place = state.manifest().placeOf(wrongChunk);
        int file = state.changesCount();
        while (file > 0 && !isRight(state, file - 1, place)) file--;
        discard(state, file);
    }

    private boolean isRight(StoredState state, int changesCount, Manifest.Place place) {
        try {
            StoredState earlier = onTopOf(
                    requireNonNull(wholes.get(state.whole().height())),
                    state.changes().subList(0, changesCount));
            Manifest manifest = earlier.manifest();
            int index = manifest.firstChunkOf(place.table()) + place.chunk();
            return place.chunk() >= manifest.chunking(place.table()).chunks()
                    || manifest.isChunk(index, earlier.chunks(index, 1).getFirst());
        } catch (MalformedException _) {
            return false;
        }
    }

    /// One offer must hold them all, so the transfers that began last may have to begin again. A peer holds on
    /// to one snapshot only, so f liars leave room for an honest core or standby node.
    private void keepOnly(int keep) {
        offerNewest(keep);
        List<Long> surplus = offered.descendingKeySet().stream().skip(keep).toList();
        uses.values().removeIf(use -> loop.nanoTime() - use.nanos() >= IN_USE_NANOS);
        List<Long> spared = uses.values().stream()
                .sorted(Comparator.comparing((Use use) -> !use.comesFirst()).thenComparingLong(Use::height))
                .map(Use::height)
                .filter(surplus::contains)
                .distinct()
                .limit(FollowMessage.MAX_SNAPSHOTS - keep)
                .toList();
        surplus.stream().filter(height -> !spared.contains(height)).forEach(offered::remove);
        dropUnusedBelow(
                wholes.descendingKeySet().stream().limit(keep).reduce(Math::min).orElse(0L));
        announce();
    }

    private void dropUnusedBelow(long wholeHeight) {
        var oldWholes = new TreeSet<>(wholes.headMap(wholeHeight, false).keySet());
        var oldChanges = new TreeSet<>(changes.headMap(wholeHeight, true).keySet());
        for (StoredState state : offered.values()) {
            oldWholes.remove(state.whole().height());
            state.changes().forEach(file -> oldChanges.remove(file.height()));
        }
        oldWholes.forEach(this::dropWhole);
        oldChanges.forEach(this::dropChanges);
    }

    /// Adds to the offers the highest so many heights that the files lead to.
    private void offerNewest(int count) {
        var heights = new TreeSet<>(changes.keySet());
        heights.addAll(wholes.keySet());
        int found = 0;
        for (long height : heights.descendingSet()) {
            if (found == count) return;
            StoredState state = wholes.getOrDefault(height, offered.get(height));
            if (state == null) state = leadingTo(height);
            if (state == null) continue;
            offered.put(height, state);
            found++;
        }
    }

    /// Null unless the changes run without a gap from a whole snapshot up to this height.
    private @Nullable StoredState leadingTo(long height) {
        var chain = new ArrayList<ChangesFile>();
        for (ChangesFile file = changes.get(height); file != null; file = changes.get(file.fromHeight())) {
            chain.add(file);
            Map.Entry<Long, StoredState> base = wholes.floorEntry(file.height());
            if (base == null || base.getKey() < file.fromHeight()) continue;
            try {
                return onTopOf(base.getValue(), chain.reversed());
            } catch (MalformedException e) {
                dropChanges(height);
                dropDamaged(changesNameOf(height), e);
                break;
            }
        }
        return null;
    }

    private StoredState onTopOf(StoredState whole, List<ChangesFile> chain) {
        if (chain.isEmpty()) return whole;
        MalformedException.require(
                chain.stream()
                        .allMatch(file -> file.chunkLevel() == whole.manifest().chunkLevel()),
                "it rests on chunks of another size");
        FollowMessage.Manifest head = chain.getLast().head();
        return new StoredState(whole, chain, head, reader.apply(head));
    }

    private void dropWhole(long height) {
        StoredState whole = wholes.remove(height);
        if (whole == null) return;
        offered.values().removeIf(state -> state.whole().height() == height);
        whole.whole().close();
        folder().discard(nameOf(height));
    }

    private void dropChanges(long height) {
        ChangesFile file = changes.remove(height);
        if (file == null) return;
        offered.values().removeIf(state -> state.changes().contains(file));
        file.close();
        folder().discard(changesNameOf(height));
    }

    private void adopt(String name, SnapshotFile file) {
        try {
            MalformedException.require(name.equals(nameOf(file.height())), "it holds another height");
            wholes.put(file.height(), new StoredState(file, reader.apply(file.manifest())));
        } catch (MalformedException e) {
            file.close();
            dropDamaged(name, e);
        }
    }

    private static ChangesFile openChanges(String name, Disk.File opened) {
        var file = new ChangesFile(opened);
        MalformedException.require(name.equals(changesNameOf(file.height())), "it holds another height");
        return file;
    }

    private void announce() {
        offers = offered.values().stream()
                .map(state -> new SnapshotOffer(state.height(), workOf.applyAsLong(state.manifest())))
                .toList();
        oldestHeight = wholes.isEmpty() ? 0 : wholes.firstKey();
        pile = newest().map(SnapshotStore::pileOf).orElse(Pile.NONE);
    }

    private static Pile pileOf(StoredState state) {
        long changedBytes =
                state.changes().stream().mapToLong(ChangesFile::sizeBytes).sum();
        return new Pile(
                state.height(),
                state.changesCount(),
                changedBytes,
                state.whole().fileBytes());
    }

    private <T> Optional<T> read(String name, Function<Disk.File, T> opener) {
        Disk.File file = folder().open(name);
        try {
            return Optional.of(opener.apply(file));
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
        hasMetDamage = true;
        folder().delete(name);
    }

    private Disk folder() {
        if (folder == null) folder = new RepairableFolder(platform.disk(), FOLDER);
        return folder;
    }

    private static String changesNameOf(long height) {
        return CHANGES_PREFIX + HexFormat.of().toHexDigits(height);
    }

    private static String nameOf(long height) {
        return PREFIX + HexFormat.of().toHexDigits(height);
    }
}
