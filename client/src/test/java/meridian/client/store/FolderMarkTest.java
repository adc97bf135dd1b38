package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderMarkTest {
    @Test
    void aGatewaysFolderKeepsTheEarlierReleaseOutFromTheSwitchAndNotBefore(@TempDir Path data) {
        Path mark = data.resolve(NewForms.FOLDER_MARK);
        try (var resources = new RocksResources()) {
            RocksStore.open(resources, data, Hash.ZERO, 0).close();
            assertFalse(Files.exists(mark));

            try (var store = RocksStore.open(resources, data, Hash.ZERO, 0)) {
                store.markSwitched();
            }
            assertTrue(Files.exists(mark));
            RocksStore.open(resources, data, Hash.ZERO, 0).close();
        }
    }

    @Test
    void soItDoesAtTheSwitchToTheFourthRules(@TempDir Path data) {
        try (var resources = new RocksResources()) {
            for (boolean hasSwitched : new boolean[] {false, true, true}) {
                try (var store = RocksStore.open(resources, data, Hash.ZERO, 0)) {
                    store.markSwitched();
                    if (hasSwitched) store.markRules(FourthRules.FOLDER_MARK);
                }
                assertEquals(hasSwitched, Files.exists(data.resolve(FourthRules.FOLDER_MARK)));
            }
        }
    }
}
