package meridian.client.table;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Rows to write in one step. Its tables are all logged or all views.
public final class TableChanges {
    /// One with no value is deleted.
    public record Row(Table table, byte[] key, byte @Nullable [] value) {}

    private final List<Row> rows = new ArrayList<>();

    public TableChanges put(Table table, byte[] key, byte[] value) {
        return add(new Row(table, key, value));
    }

    public TableChanges delete(Table table, byte[] key) {
        return add(new Row(table, key, null));
    }

    public List<Row> rows() {
        return rows;
    }

    public boolean isLogged() {
        return !rows.isEmpty() && rows.getFirst().table.isLogged();
    }

    private TableChanges add(Row row) {
        if (!rows.isEmpty() && row.table.isLogged() != isLogged())
            throw new IllegalArgumentException("a log would replay a view's row over rows that were lost");
        rows.add(row);
        return this;
    }
}
