package meridian.gateway.mirror;

import java.util.List;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;

/// Makes views of the rows of one [Shelf], such as an index by key. It is called on the mirror's loop, and may wait for
/// the disk.
@FunctionalInterface
public interface ShelfFollower {
    /// Gets each row at least once for each time that the views begin anew, whichever gateway has put it. Logs come in
    /// no order.
    ///
    /// @param views are written in one step with the note that these rows have been taken
    void take(List<MirrorRow> rows, Tables tables, TableChanges views);

    /// The views of the last call have been written.
    default void taken() {}
}
