package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Path;
import java.util.List;
import meridian.node.FormerKeyFiles;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.port.ObjectStore;
import meridian.replica.archive.FormerKeys;
import meridian.replica.archive.Upkeep;
import meridian.replica.storage.HeightRange;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.SealingTest.Released;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// An archive's list in its store outlasts the key that signed it.
class ReplacedIdentityTest {
    private final Dice dice = new Dice(1);
    private final ObjectStore store = new SimBucket(dice.fork()).clientOf(null);

    @Test
    void aRestoredArchiveKeepsItsSegmentsWhenItsKeyIsReplaced(@TempDir Path dir) throws Exception {
        Released node = SealingTest.released("1.0.0", dice);
        ArchiveRig running =
                node.open(store).run(4, new Upkeep.Terms(node.records().size() / 2, 0, true, false, false));
        var backup = new Volume(dice.fork());
        List<HeightRange> early = heldBy(node, backup, ArchiveRig.IDENTITY, FormerKeys.NONE);
        assertNotEquals(List.of(), early);
        running.run(30);
        List<HeightRange> all = heldBy(node, backup.copy(), ArchiveRig.IDENTITY, FormerKeys.NONE);
        assertNotEquals(early, all);

        Signer fresh = Ed25519.SCHEME.signer(dice.bytes(32));
        var former = new FormerKeyFiles(dir.resolve("identity.key"));
        former.add(ArchiveRig.IDENTITY.key());
        assertEquals(all, heldBy(node, backup, fresh, former), "it lost the segments that it stored after its backup");

        assertEquals(List.of(), former.list(), "it still believes the replaced key");
        assertEquals(all, heldBy(node, new Volume(dice.fork()), fresh, former));
    }

    private List<HeightRange> heldBy(Released node, Volume volume, Signer key, FormerKeys former) {
        return new ArchiveRig(node.genesis(), volume.disk(), store, key, former)
                .run(4)
                .store
                .holdings()
                .ranges();
    }
}
