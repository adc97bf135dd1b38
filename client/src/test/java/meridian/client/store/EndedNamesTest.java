package meridian.client.store;

import static meridian.client.store.SampleIds.BANK;
import static meridian.client.store.SampleIds.LEDGER;
import static meridian.client.store.SampleIds.marker;
import static meridian.client.store.SampleIds.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.client.core.port.GatewayStore.Entry;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/// An index that an earlier release has written to says so until it has been given the names of rejections.
class EndedNamesTest {
    private static final long NAME = 0x4711;
    private static final long AMOUNT = 50;

    private final RocksResources resources = new RocksResources();
    private final Path data;

    EndedNamesTest(@TempDir Path folder) {
        data = folder;
    }

    @AfterEach
    void release() {
        resources.close();
    }

    @Test
    void theMarkComesWithTheLastOfThemAndStays() throws RocksDBException {
        try (var store = open()) {
            add(store, 1);
        }
        try (var store = open()) {
            assertFalse(store.lacksEndedNames());
        }
        try (var index =
                RocksDB.open(resources.options(), data.resolve(RocksStore.INDEX).toString())) {
            index.delete(StoredIds.NAMED);
        }
        try (var store = open()) {
            add(store, 2);
            store.addEndedNames(List.of(), false).join();
        }
        try (var store = open()) {
            assertTrue(store.lacksEndedNames());
            assertNull(findName(store));
            store.addEndedNames(List.of(declined()), true).join();
            assertFalse(store.lacksEndedNames());
        }
        try (var store = open()) {
            assertEquals(marker(2, 20), store.marker());
            add(store, 3);
        }
        try (var store = open()) {
            assertFalse(store.lacksEndedNames());
            assertNotNull(findName(store));
        }
    }

    private static Addition declined() {
        var seal = new Reference("0801" + "00".repeat(30) + "a1" + "00".repeat(8) + "%016x".formatted(NAME));
        var transfer = new Operation.Transfer(
                new UUID(0, 1),
                new AccountId(BANK, 0),
                new AccountId(BANK, 1),
                AMOUNT,
                Operation.NO_DEADLINE,
                seal,
                false);
        byte[] outcomes = {Outcome.INSUFFICIENT_FUNDS.code()};
        return new Addition(
                marker(1, 10), new OperationsBuilder(BANK).addSealed(transfer).bytes(), outcomes, 0, false);
    }

    private static @Nullable Entry findName(RocksStore store) {
        UUID ended = SealNames.ended(SealNames.idOf(NAME, AMOUNT));
        return store.find(ended.getMostSignificantBits(), ended.getLeastSignificantBits(), new byte[0], 0, 0);
    }

    private static void add(RocksStore store, int batch) {
        store.add(new Addition(marker(batch, 10L * batch), transfer(batch, AMOUNT), new byte[1], 0, false))
                .join();
    }

    private RocksStore open() {
        return RocksStore.open(resources, data, LEDGER, BANK);
    }
}
