package meridian.replica.catchup;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import meridian.protocol.committee.Peer;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.SnapshotFile;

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
    private final BitSet missing = new BitSet();
    private final List<Request> open = new ArrayList<>();
    private final List<Arrival> arrivals = new ArrayList<>();

    /// What each peer was asked for and has not sent. A chunk that comes after its request was withdrawn is still good.
    private final Map<Peer.Node, BitSet> owed = new HashMap<>();

    private final Map<Peer.Node, Long> heardNanos = new HashMap<>();

    /// Keeps whichever chunks the file already has right.
    Download(Manifest manifest, SnapshotFile file) {
        this.manifest = manifest;
        this.file = file;
        for (int index = 0; index < manifest.chunkCount(); index++) {
            byte[] stored = file.chunk(index).orElse(null);
            if (stored == null || !manifest.isChunk(index, stored)) missing.set(index);
        }
    }

    Manifest manifest() {
        return manifest;
    }

    SnapshotFile file() {
        return file;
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
        parallel.run(isWrong.length, i -> {
            Arrival chunk = arrivals.get(i);
            isWrong[i] = missing.get(chunk.index()) && !manifest.isChunk(chunk.index(), chunk.bytes());
        });
        var liars = new LinkedHashSet<Peer.Node>();
        for (int i = 0; i < isWrong.length; i++) {
            if (isWrong[i]) liars.add(arrivals.get(i).peer());
            else store(arrivals.get(i));
        }
        arrivals.clear();
        return List.copyOf(liars);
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
