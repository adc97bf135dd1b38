package meridian.client.store;

import static meridian.client.store.SampleIds.BANK;
import static meridian.client.store.SampleIds.LEDGER;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.protocol.operation.OperationsBuilder;
import org.rocksdb.RocksDBException;

/// The Java half of `testkit/drills/old-gateway`: `age INDEX IDS` adds made-up ids to an index, and `measure INDEX IDS`
/// prints what its start and each of so many new ids cost. It reads Linux's counters.
final class IndexCosts {
    private static final int BATCH = 500;

    private IndexCosts() {}

    static void main(String[] words) throws Exception {
        Path index = Path.of(words[1]);
        long ids = Long.parseLong(words[2]);
        try (var resources = new RocksResources()) {
            if (words[0].equals("measure")) measure(resources, index, ids);
            else MadeUpHistory.add(resources, index, ids, new IndexSummary(LEDGER, BANK, 1, 0, Marker.START));
        }
    }

    private static void measure(RocksResources resources, Path index, long ids) throws Exception {
        Map<String, Long> atStart = counters();
        long began = System.nanoTime();
        try (var table = IdTable.open(resources, index, LEDGER, BANK)) {
            System.out.println("start,ids," + table.summary().ids());
            System.out.println("start,open_ms," + (System.nanoTime() - began) / 1_000_000);
            while (table.filter() == null) Thread.sleep(5);
            System.out.println("start,filter_ms," + (System.nanoTime() - began) / 1_000_000);
            Map<String, Long> started = counters();
            for (String name : List.of("process_cpu_ns", "bytes_read")) {
                long used = started.getOrDefault(name, 0L) - atStart.getOrDefault(name, 0L);
                System.out.println("start," + name + "," + used);
            }
            while (table.isBusyWithFilter()) Thread.sleep(5);
            pay(table, 500_000);
            Map<String, Long> before = counters();
            before.put("lookups", table.lookups());
            long finding = pay(table, ids);
            Map<String, Long> after = counters();
            after.putAll(Map.of("lookups", table.lookups(), "finding_cpu_ns", finding));
            after.forEach((name, value) -> System.out.printf(
                    "each_id,%s,%.6f%n", name, (value - before.getOrDefault(name, 0L)) / (double) ids));
        }
    }

    /// Returns the CPU time of the part that a gateway's loop does.
    private static long pay(IdTable table, long count) throws RocksDBException {
        var random = new SplittableRandom();
        var clock = ManagementFactory.getThreadMXBean();
        long finding = 0;
        for (long done = 0; done < count; done += BATCH) {
            long[] ids = random.longs(2 * BATCH).toArray();
            var operations = new OperationsBuilder(table.summary().bank(), BATCH);
            for (int i = 0; i < ids.length; i += 2) operations.transfer(ids[i], ids[i + 1], 1, 2, 1);
            byte[] packed = operations.bytes();
            table.foresee(packed);
            finding -= clock.getCurrentThreadCpuTime();
            table.expect(ids, BATCH);
            for (int i = 0; i < ids.length; i += 2) {
                if (table.find(ids[i], ids[i + 1], packed, 0, 0) != null) throw new AssertionError("a new id is known");
            }
            finding += clock.getCurrentThreadCpuTime();
            table.write(List.of(new Addition(table.summary().marker(), packed, new byte[BATCH], 0, true)));
        }
        return finding;
    }

    private static Map<String, Long> counters() throws IOException {
        var counters = new TreeMap<String, Long>();
        var names = Map.of("rchar", "bytes_read", "wchar", "bytes_written", "syscr", "reads");
        for (String line : Files.readAllLines(Path.of("/proc/self/io"))) {
            String[] parts = line.split(": ", 2);
            String name = names.get(parts[0]);
            if (name != null) counters.put(name, Long.parseLong(parts[1]));
        }
        counters.put(
                "process_cpu_ns",
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
        return counters;
    }
}
