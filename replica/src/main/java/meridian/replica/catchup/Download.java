package meridian.replica.catchup;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.protocol.committee.Peer;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.storage.SnapshotFile;
import org.jspecify.annotations.Nullable;

/// One snapshot on its way to disk: which chunks are there, and who has been asked for which.
///
/// Each peer has a small window, so it gets as much of the work as it can do. At the end the open chunks are asked of
/// the idle peers too, so that a slow one holds nothing up.
final class Download {
    static final int WINDOW = 8;

    private record Request(Peer.Node peer, int index, long nanos) {}

    private record Arrival(Peer.Node peer, int index, byte[] bytes) {}

    private final Manifest manifest;
    private final SnapshotFile file;
    private final @Nullable StateAssembler assembler;
    private final BitSet missing = new BitSet();
    private final List<Request> open = new ArrayList<>();
    private final List<Arrival> arrivals = new ArrayList<>();

    /// What each peer was asked for and has not sent. A chunk that comes after its request was withdrawn is still good.
    private final Map<Peer.Node, BitSet> owed = new HashMap<>();

    private final Map<Peer.Node, Long> heardNanos = new HashMap<>();

    /// Keeps whichever chunks the file already has right.
    ///
    /// @param assembler takes the chunks as they come, which spares reading and hashing them a second time
    Download(Manifest manifest, SnapshotFile file, @Nullable StateAssembler assembler) {
        this.assembler = assembler;
        this.manifest = manifest;
        this.file = file;
        for (int index = 0; index < manifest.chunkCount(); index++) {
            byte[] stored = file.chunk(index).orElse(null);
            if (stored == null || !check(index, stored)) missing.set(index);
        }
    }

    Manifest manifest() {
        return manifest;
    }

    SnapshotFile file() {
        return file;
    }

    @Nullable
    StateAssembler assembler() {
        return assembler;
    }

    long height() {
        return manifest.height();
    }

    int missingCount() {
        return missing.cardinality();
    }

    /// The chunks to ask this peer for, to fill its window. The requests count as sent.
    List<Integer> assign(Peer.Node peer, long nowNanos) {
        long room = WINDOW
                - open.stream().filter(request -> request.peer().equals(peer)).count();
        IntStream unasked = missing.stream().filter(index -> !isAsked(index, _ -> true));
        IntStream askedOfOthers =
                missing.stream().filter(index -> isAsked(index, _ -> true) && !isAsked(index, peer::equals));
        List<Integer> indexes =
                IntStream.concat(unasked, askedOfOthers).limit(room).boxed().toList();
        indexes.forEach(index -> open.add(new Request(peer, index, nowNanos)));
        indexes.forEach(owedBy(peer)::set);
        return indexes;
    }

    /// Takes a chunk that was asked for, for [#checkArrivals], and says whether it is the first since that ran.
    boolean arrived(Peer.Node from, int index, byte[] bytes, long nowNanos) {
        if (!owedBy(from).get(index)) return false;
        owedBy(from).clear(index);
        heardNanos.put(from, nowNanos);
        arrivals.add(new Arrival(from, index, bytes));
        return arrivals.size() == 1;
    }

    /// Checks the arrivals together, since one core hashes slower than several peers send, and stores those that were
    /// missing. Returns the peers that sent a wrong one.
    List<Peer.Node> checkArrivals(Parallel parallel) {
        var isWrong = new boolean[arrivals.size()];
        // Copies of one chunk stay on one thread, since they go to the same place.
        var copies = new ArrayList<>(IntStream.range(0, isWrong.length)
                .boxed()
                .collect(Collectors.groupingBy(i -> arrivals.get(i).index()))
                .values());
        parallel.run(copies.size(), group -> {
            for (int i : copies.get(group)) {
                Arrival chunk = arrivals.get(i);
                isWrong[i] = missing.get(chunk.index()) && !check(chunk.index(), chunk.bytes());
            }
        });
        var liars = new LinkedHashSet<Peer.Node>();
        for (int i = 0; i < isWrong.length; i++) {
            if (isWrong[i]) liars.add(arrivals.get(i).peer());
            else store(arrivals.get(i));
        }
        arrivals.clear();
        return List.copyOf(liars);
    }

    private boolean check(int index, byte[] bytes) {
        return assembler == null ? manifest.isChunk(index, bytes) : assembler.accept(index, bytes);
    }

    private void store(Arrival chunk) {
        open.removeIf(request -> request.peer().equals(chunk.peer()) && request.index() == chunk.index());
        if (!missing.get(chunk.index())) return;
        file.addUnpacked(chunk.index(), chunk.bytes());
        missing.clear(chunk.index());
    }

    /// The peers that were asked before this time and have sent nothing since. The age of a request alone would blame
    /// them for this node's own queue.
    List<Peer.Node> silentSince(long nanos) {
        return open.stream()
                .filter(request -> request.nanos() - nanos < 0)
                .map(Request::peer)
                .filter(peer -> !heardNanos.containsKey(peer) || heardNanos.get(peer) - nanos < 0)
                .distinct()
                .toList();
    }

    /// Whether a chunk that was asked for has come since this time.
    boolean hasGainedSince(long nanos) {
        return heardNanos.values().stream().anyMatch(heard -> heard - nanos >= 0);
    }

    void withdrawFrom(Peer.Node peer) {
        open.removeIf(request -> request.peer().equals(peer));
    }

    private BitSet owedBy(Peer.Node peer) {
        return owed.computeIfAbsent(peer, _ -> new BitSet());
    }

    private boolean isAsked(int index, Predicate<Peer.Node> ofWhom) {
        return open.stream().anyMatch(request -> request.index() == index && ofWhom.test(request.peer()));
    }
}
