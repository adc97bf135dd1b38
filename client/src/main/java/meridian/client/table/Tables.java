package meridian.client.table;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One opening of a bank's store. Any thread may call it, and may have to wait for the disk. A table that was never
/// written is empty, and keys are in the order of their unsigned bytes.
///
/// The next opening may lack the latest writes to the views, or all of them, but never an earlier one alone. So a call
/// that fails with an [UnavailableException] may have ended this opening, and then every later call fails too.
public interface Tables {
    /// Where the tables are kept.
    @FunctionalInterface
    interface Source {
        /// The present opening, or else a new one. It fails with an [UnavailableException] while there can be none.
        Tables open();
    }

    @FunctionalInterface
    interface Visitor {
        /// Says whether it wants the next row. It may read and write, but not [drop][#drop] or [open][Source#open].
        boolean visit(byte[] key, byte[] value);
    }

    byte @Nullable [] get(Table table, byte[] key);

    /// From this key upwards.
    void scan(Table table, byte[] from, Visitor visitor);

    /// From this key downwards.
    void scanBack(Table table, byte[] from, Visitor visitor);

    /// The rows whose keys begin with these bytes.
    default void scanUnder(Table table, byte[] prefix, Visitor visitor) {
        scan(table, prefix, (key, value) -> beginsWith(key, prefix) && visitor.visit(key, value));
    }

    /// Logged rows then survive the death of the process, and after a [#sync] a power cut.
    void write(TableChanges changes);

    /// Completes on any thread, with whether all logged rows so far would survive a power cut.
    CompletableFuture<Boolean> sync();

    /// Puts the views on the disk too.
    void save();

    /// The same in the background.
    void beginToSave();

    /// Those that exist.
    Set<Table> all();

    void create(Table table);

    /// A view goes at once, so first [#save] what says that it is no longer counted on.
    void drop(Table view);

    /// Deletes the rows from one key up to before another, at a cost that does not grow with their number. Some go at
    /// once, so first [#save] what says that they are no longer counted on. After a crash any of them may be back.
    void erase(Table table, byte[] from, byte[] until);

    static boolean beginsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
