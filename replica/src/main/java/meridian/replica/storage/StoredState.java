package meridian.replica.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.protocol.message.FollowMessage;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.tree.Chunking;

/// The snapshot of one height as the disk has it: a whole one, and the changes that lead on from there. Its chunks are
/// the same however it is stored. They are unchecked, and several threads may read them at once.
public final class StoredState {
    private final SnapshotFile whole;
    private final Manifest wholeManifest;
    private final List<ChangesFile> changes;
    private final FollowMessage.Manifest head;
    private final Manifest manifest;

    StoredState(SnapshotFile whole, Manifest manifest) {
        this.whole = whole;
        this.wholeManifest = manifest;
        this.changes = List.of();
        this.head = whole.manifest();
        this.manifest = manifest;
    }

    /// @param changes the oldest first
    /// @param head that of the last of them
    StoredState(StoredState base, List<ChangesFile> changes, FollowMessage.Manifest head, Manifest manifest) {
        this.whole = base.whole;
        this.wholeManifest = base.wholeManifest;
        this.changes = List.copyOf(changes);
        this.head = head;
        this.manifest = manifest;
    }

    public long height() {
        return manifest.height();
    }

    public FollowMessage.Manifest head() {
        return head;
    }

    /// It agrees with the certificate in [#head], which nobody may have checked yet.
    public Manifest manifest() {
        return manifest;
    }

    public int changesCount() {
        return changes.size();
    }

    public Optional<byte[]> chunk(int index) {
        if (changes.isEmpty()) return whole.chunk(index);
        return index < 0 || index >= manifest.chunkCount()
                ? Optional.empty()
                : Optional.of(chunks(index, 1).getFirst());
    }

    /// Neighbours take no more reads of the changes than a single chunk does.
    public List<byte[]> chunks(int first, int count) {
        var chunks = new ArrayList<byte[]>();
        while (chunks.size() < count)
            chunks.addAll(inOneTable(manifest.placeOf(first + chunks.size()), count - chunks.size()));
        return chunks;
    }

    SnapshotFile whole() {
        return whole;
    }

    List<ChangesFile> changes() {
        return changes;
    }

    /// A table may have grown or shrunk since the whole snapshot. A new record is in the changes in full.
    private List<byte[]> inOneTable(Manifest.Place first, int most) {
        Chunking now = manifest.chunking(first.table());
        int storedFrom = wholeManifest.firstChunkOf(first.table());
        int storedCount = wholeManifest.chunking(first.table()).chunks();
        var chunks = new ArrayList<byte[]>();
        for (int chunk = first.chunk(); chunk < now.chunks() && chunks.size() < most; chunk++) {
            byte[] old = chunk < storedCount ? whole.chunk(storedFrom + chunk).orElse(new byte[0]) : new byte[0];
            chunks.add(old.length == now.bytesIn(chunk) ? old : Arrays.copyOf(old, now.bytesIn(chunk)));
        }
        for (ChangesFile file : changes) file.patch(first, chunks);
        return chunks;
    }
}
