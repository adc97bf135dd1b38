package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Snapshot;
import meridian.replica.ledger.tree.Patch;

/// The chunks of a ledger, kept up to date by its changes alone.
final class PatchedCopy {
    private final Map<Manifest.Place, byte[]> chunks = new HashMap<>();
    private Snapshot changes;
    private Snapshot expected;

    PatchedCopy(Ledger ledger) {
        try (Snapshot whole = ledger.snapshot(1)) {
            Manifest manifest = whole.manifest();
            for (int i = 0; i < manifest.chunkCount(); i++) chunks.put(manifest.placeOf(i), whole.takeChunk(i));
        }
        changes = ledger.changes(1);
        expected = ledger.snapshot(1);
    }

    /// Applies and checks the changes that the last call froze, which the ledger has since left behind.
    void follow(Ledger ledger, Ledger reference) {
        Manifest manifest = changes.manifest();
        for (int i = 0; i < manifest.chunkCount(); i++) {
            Manifest.Place place = manifest.placeOf(i);
            byte[] chunk = Arrays.copyOf(chunks.getOrDefault(place, new byte[0]), manifest.chunkBytes(i));
            byte[] patch = changes.takePatch(i);
            Patch.apply(patch, 0, patch.length, chunk, place.table().recordBytes());
            assertArrayEquals(expected.takeChunk(i), chunk, place::toString);
            chunks.put(place, chunk);
        }
        changes.close();
        expected.close();
        changes = ledger.changes(1);
        expected = reference.snapshot(1);
    }
}
