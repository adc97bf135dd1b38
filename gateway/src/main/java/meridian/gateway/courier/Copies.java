package meridian.gateway.courier;

import java.util.function.Consumer;
import meridian.protocol.wire.Bytes;

/// The disks that have one [Consignment], and the writes to them.
final class Copies {
    private enum Copy {
        NONE,
        WANTED,
        /// Or it is being read, to see that it is sound.
        UNDER_WAY,
        SAVED
    }

    private Copy own;
    private Copy shelved = Copy.NONE;

    /// On the disk of another process, be it the receiver's or this bank's.
    private boolean isElsewhere;

    Copies(boolean isSaved) {
        own = isSaved ? Copy.SAVED : Copy.NONE;
    }

    boolean isSaved() {
        return own == Copy.SAVED;
    }

    /// Whether this gateway's disk has yet to answer.
    boolean isBusy() {
        return own == Copy.WANTED || own == Copy.UNDER_WAY;
    }

    boolean isElsewhere() {
        return isElsewhere;
    }

    boolean areTwo() {
        return (isSaved() ? 1 : 0) + (shelved == Copy.SAVED ? 1 : 0) + (isElsewhere ? 1 : 0) >= 2;
    }

    /// Unless this gateway's disk has it, or is busy with it.
    void want() {
        if (own == Copy.NONE) own = Copy.WANTED;
    }

    /// Until the answer comes, the file does not count.
    void read(Consumer<ConsignmentEffect> out) {
        if (own != Copy.SAVED) return;
        own = Copy.UNDER_WAY;
        out.accept(new ConsignmentEffect.Read());
    }

    void saved(boolean isSo) {
        own = isSo ? Copy.SAVED : Copy.NONE;
    }

    void shelved(boolean isSo) {
        shelved = isSo ? Copy.SAVED : Copy.NONE;
    }

    /// Where that gateway may share this one's disk, the backup store is to stand in for it.
    void keptByAnother(boolean sharesDisk) {
        if (!sharesDisk) isElsewhere = true;
        else if (shelved == Copy.NONE) shelved = Copy.WANTED;
    }

    void writeIfWanted(Bytes letter, Consumer<ConsignmentEffect> out) {
        if (own != Copy.WANTED) return;
        own = Copy.UNDER_WAY;
        out.accept(new ConsignmentEffect.Write(letter));
    }

    void shelveIfWanted(Consumer<ConsignmentEffect> out) {
        if (shelved != Copy.WANTED || own != Copy.SAVED) return;
        shelved = Copy.UNDER_WAY;
        out.accept(new ConsignmentEffect.Shelve());
    }
}
