package meridian.testkit.simulation;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import meridian.client.UnavailableException;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import org.jspecify.annotations.Nullable;

/// A bank's store in memory.
final class SimTables implements Tables {
    private final Map<Table, NavigableMap<byte[], byte[]>> tables = new LinkedHashMap<>();

    /// How many rows of credits have been asked for.
    long creditLookUps;

    /// Meanwhile a row of [Table#KEPT] can neither be written nor got.
    boolean failsKept;

    /// Meanwhile no view can be written, as on a full disk.
    boolean failsViews;

    void lose(Predicate<Table> isLost) {
        tables.keySet().removeIf(isLost);
    }

    /// Whether or not it fails.
    NavigableMap<byte[], byte[]> rowsOf(Table table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        if (failsKept && table.equals(Table.KEPT)) throw failure();
        if (table.equals(Table.CREDITS)) creditLookUps++;
        return rowsOf(table).get(key);
    }

    @Override
    public void scan(Table table, byte[] from, Visitor visitor) {
        NavigableMap<byte[], byte[]> rows = rowsOf(table);
        walk(rows, rows.ceilingKey(from), rows::higherKey, visitor);
    }

    @Override
    public void scanBack(Table table, byte[] from, Visitor visitor) {
        NavigableMap<byte[], byte[]> rows = rowsOf(table);
        walk(rows, rows.floorKey(from), rows::lowerKey, visitor);
    }

    @Override
    public void write(TableChanges changes) {
        if (changes.rows().isEmpty()) return;
        Table first = changes.rows().getFirst().table();
        boolean isKept = first.equals(Table.KEPT) || first.equals(Table.MIRROR);
        if (isKept ? failsKept : failsViews) throw failure();
        for (TableChanges.Row row : changes.rows()) {
            if (row.value() == null) rowsOf(row.table()).remove(row.key());
            else rowsOf(row.table()).put(row.key(), row.value());
        }
    }

    @Override
    public CompletableFuture<Boolean> sync() {
        return CompletableFuture.completedFuture(!failsKept);
    }

    @Override
    public void save() {}

    @Override
    public void beginToSave() {}

    @Override
    public Set<Table> all() {
        return tables.keySet();
    }

    @Override
    public void create(Table table) {
        var _ = rowsOf(table);
    }

    @Override
    public void drop(Table view) {
        tables.remove(view);
    }

    @Override
    public void erase(Table table, byte[] from, byte[] until) {
        rowsOf(table).subMap(from, until).clear();
    }

    private static void walk(
            NavigableMap<byte[], byte[]> rows,
            byte @Nullable [] first,
            UnaryOperator<byte @Nullable []> next,
            Visitor visitor) {
        byte[] key = first;
        while (key != null && visitor.visit(key, rows.getOrDefault(key, new byte[0]))) key = next.apply(key);
    }

    private static UnavailableException failure() {
        return new UnavailableException("the gateway's store has failed");
    }
}
