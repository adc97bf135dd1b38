package meridian.replica.archive;

import meridian.replica.port.Disk;

/// A node that abandons a branch must not take its sealed blocks back from its list in the object store. An empty file
/// in its data folder has it empty that list first. The segments themselves stay in the store.
public final class Disowning {
    public static final String FILE = "disown-stored-list";

    private final Disk data;

    Disowning(Disk data) {
        this.data = data;
    }

    boolean isDue() {
        return data.list().contains(FILE);
    }

    void done() {
        data.delete(FILE);
        data.sync();
    }
}
