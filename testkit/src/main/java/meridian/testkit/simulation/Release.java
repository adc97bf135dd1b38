package meridian.testkit.simulation;

import static meridian.testkit.invariant.Promise.GATED;

import java.util.List;
import meridian.replica.port.Disk;
import meridian.testkit.simulation.machine.SimProcess;

/// A node's data folder as one release treats it. Up to the switch of the rules the earlier release does all that this
/// one does, and it exits at the first state with the new forms. That is just where this one marks its folder, so the
/// simulator runs the same code and exits in place of the mark.
///
/// @param isEarlier whether the process is of the earlier release
/// @param marking runs before this release marks the folder
record Release(Disk data, SimProcess process, Switch next, boolean isEarlier, Runnable marking) implements Disk {
    static final String TOO_OLD = "the ledger needs a later version of the rules";

    Release {
        GATED.require(!(isEarlier && isMarked(data, next)), () -> "the earlier release was started on a marked folder");
    }

    static boolean isMarked(Disk data, Switch next) {
        return data.list().contains(next.folderMark);
    }

    @Override
    public File open(String name) {
        if (name.equals(next.folderMark)) {
            marking.run();
            if (isEarlier) {
                process.stop(TOO_OLD);
                throw new SimProcess.Death();
            }
        }
        return data.open(name);
    }

    @Override
    public Disk folder(String name) {
        return data.folder(name);
    }

    @Override
    public List<String> list() {
        return data.list();
    }

    @Override
    public void delete(String name) {
        data.delete(name);
    }

    @Override
    public void rename(String from, String to) {
        data.rename(from, to);
    }

    @Override
    public void sync() {
        data.sync();
    }

    @Override
    public long freeBytes() {
        return data.freeBytes();
    }
}
