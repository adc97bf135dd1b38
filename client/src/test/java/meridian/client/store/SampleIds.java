package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.client.core.port.GatewayStore.Entry;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Outcome;
import org.jspecify.annotations.Nullable;

/// A chain whose batch `n` is at height `n`, and has the [#BATCH] ids from `n * BATCH` on.
final class SampleIds {
    static final Hash LEDGER = new Hash(1, 2, 3, 4);
    static final int BANK = 3;
    static final int BATCH = 1000;

    private SampleIds() {}

    static void assertKnown(RocksStore store, long id) {
        assertEquals(
                new Entry(Outcome.APPLIED, Kind.TRANSFER, id / BATCH, (int) (id % BATCH), true), find(store, id, 1));
    }

    static void fill(RocksStore store, int first, int last) {
        for (int batch = first; batch <= last; batch++) store.add(batch(batch)).join();
    }

    static Addition batch(int number) {
        var operations = new OperationsBuilder(BANK, BATCH);
        for (int i = 0; i < BATCH; i++) operations.transfer(0, (long) number * BATCH + i, 1, 2, 1);
        var outcomes = new byte[BATCH];
        Arrays.fill(outcomes, Outcome.APPLIED.code());
        return new Addition(marker(number, number), operations.bytes(), outcomes, 0, number % 40 < 20);
    }

    static byte[] transfer(long id, long amount) {
        return new OperationsBuilder(BANK).transfer(0, id, 1, 2, amount).bytes();
    }

    static @Nullable Entry find(RocksStore store, long id, long amount) {
        byte[] attempt = transfer(id, amount);
        return store.find(0, id, attempt, 0, attempt.length);
    }

    static Marker marker(long sequence, long height) {
        return new Marker(new ChainHead(sequence, LEDGER, LEDGER), height, LEDGER);
    }
}
