package meridian.replica.catchup;

import java.util.List;
import java.util.OptionalLong;
import meridian.replica.port.Disk;

/// An empty file whose name has a height that enough archives have once pledged. A node that prunes needs no block up
/// to there, even when it has just started and heard no pledge, or a pledge has fallen for a while.
/// On the storage loop.
public final class ArchivedMark {
    private static final String PREFIX = "archived-";

    private final Disk disk;
    private long height;

    /// @param unmarkedHeight what to assume of a folder that has no mark
    ArchivedMark(Disk disk, long unmarkedHeight) {
        this.disk = disk;
        OptionalLong marked = names().stream()
                .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
                .max();
        if (marked.isPresent()) height = marked.getAsLong();
        else write(unmarkedHeight);
    }

    /// Gives a folder that has no mark one that assumes nothing.
    public static void ensureIn(Disk disk) {
        var _ = new ArchivedMark(disk, 0);
    }

    long height() {
        return height;
    }

    /// Call before blocks up to that height are dropped.
    void raiseTo(long pledged) {
        if (pledged > height) write(pledged);
    }

    private void write(long pledged) {
        List<String> older = names();
        disk.open(PREFIX + pledged).close();
        disk.sync();
        older.forEach(disk::delete);
        height = pledged;
    }

    private List<String> names() {
        return disk.list().stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{1,18}"))
                .toList();
    }
}
