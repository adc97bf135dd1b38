package meridian.replica.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.packing.PackedBlocks;

/// Gathers a second copy of each small bank's batches while a segment is written. A bank that pays little but often is
/// in every frame, and its gateway's rebuild would otherwise read every bank's history. For a larger bank, reading the
/// frames costs no more than its own batches do.
final class Extracts {
    /// An extract may be this part of its segment's frames, and all together twice that.
    private static final int PART_OF_FRAMES = 32;

    /// Keeps a few batches in the first frames from ruling a bank out.
    private static final int SLACK_BYTES = 16 << 10;

    private final SortedMap<Integer, Writer> small = new TreeMap<>();
    private final Set<Integer> large = new HashSet<>();
    private long frameBytes;

    static List<Link> batchesIn(byte[] extract) {
        var links = new ArrayList<Link>();
        for (var in = new Reader(extract); in.remaining() > 0; ) links.add(Link.read(in));
        return links;
    }

    void add(byte[] frame) {
        frameBytes += frame.length;
        for (Link link : PackedBlocks.batchesOf(bank -> !large.contains(bank), frame)) {
            if (link.result().isApplied())
                small.computeIfAbsent(link.batch().bank(), _ -> new Writer()).put(link);
        }
        small.forEach((bank, extract) -> {
            if (extract.size() > frameBytes / PART_OF_FRAMES + SLACK_BYTES) large.add(bank);
        });
        small.keySet().removeAll(large);
    }

    /// Those that are worth their room, by bank.
    SortedMap<Integer, byte[]> finish() {
        var kept = new TreeMap<Integer, byte[]>();
        long mostBytes = frameBytes / PART_OF_FRAMES;
        long roomBytes = 2 * mostBytes;
        var smallestFirst = small.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingInt(Writer::size)))
                .toList();
        for (var extract : smallestFirst) {
            int bytes = extract.getValue().size();
            if (bytes > Math.min(mostBytes, roomBytes)) break;
            kept.put(extract.getKey(), extract.getValue().toBytes());
            roomBytes -= bytes;
        }
        return kept;
    }
}
