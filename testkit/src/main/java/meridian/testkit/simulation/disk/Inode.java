package meridian.testkit.simulation.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import meridian.testkit.simulation.machine.Dice;

/// One file's bytes, both as readers see them and as the device holds them.
final class Inode {
    private static final int SECTOR_BYTES = 512;

    private sealed interface Change {}

    private record Write(int offset, byte[] bytes) implements Change {}

    private record Truncation(int size) implements Change {}

    private final Content durable;
    private final List<Change> unsynced = new ArrayList<>();
    private Content visible;

    /// Negative if every sector can be read.
    private int badOffset = -1;

    Inode(Content synced) {
        durable = synced;
        visible = synced.copy();
    }

    Content visible() {
        return visible;
    }

    void read(long offset, ByteBuffer into) {
        if (offset <= badOffset && badOffset < offset + into.remaining()) throw Volume.failure("Input/output error");
        visible.read(offset, into);
    }

    void spoilMiddleSector() {
        badOffset = visible.size() / 2;
    }

    void spoilLastSector() {
        badOffset = visible.size() - 1;
    }

    void healSector() {
        badOffset = -1;
    }

    void write(int offset, ByteBuffer from) {
        var bytes = new byte[from.remaining()];
        from.get(bytes);
        if (offset <= badOffset && badOffset < offset + bytes.length) badOffset = -1;
        if (bytes.length > 0) change(new Write(offset, bytes));
    }

    void truncate(int size) {
        change(new Truncation(size));
    }

    void sync() {
        unsynced.forEach(change -> apply(change, durable));
        unsynced.clear();
    }

    Inode copyOfVisible() {
        return new Inode(visible.copy());
    }

    Inode copyOfDurable() {
        return new Inode(durable.copy());
    }

    /// Keeps each unsynced sector with this probability, in any combination.
    void losePower(Dice dice, double survival) {
        if (unsynced.isEmpty()) return;
        for (Change change : unsynced) {
            if (change instanceof Write write) tear(write, dice, survival);
            else if (dice.chance(survival)) apply(change, durable);
        }
        unsynced.clear();
        visible = durable.copy();
    }

    /// Flips one bit, in data if it finds some among the padding.
    void damage(Dice dice) {
        int offset = dice.nextInt(visible.size());
        for (int tries = 0; tries < 64 && visible.isZeroAt(offset); tries++) offset = dice.nextInt(visible.size());
        int bit = dice.nextInt(Byte.SIZE);
        visible.flipBit(offset, bit);
        durable.flipBit(offset, bit);
    }

    private void tear(Write write, Dice dice, double survival) {
        if (dice.chance(survival)) durable.growTo(write.offset + write.bytes.length);
        for (int from = 0; from < write.bytes.length; ) {
            int length = Math.min(write.bytes.length - from, SECTOR_BYTES - (write.offset + from) % SECTOR_BYTES);
            if (dice.chance(survival)) {
                int kept = dice.chance((1 - survival) / 2) ? dice.nextInt(length) : length;
                durable.write(write.offset + from, write.bytes, from, kept);
            }
            from += length;
        }
    }

    private void change(Change change) {
        apply(change, visible);
        unsynced.add(change);
    }

    private static void apply(Change change, Content content) {
        switch (change) {
            case Write(int offset, byte[] bytes) -> content.write(offset, bytes, 0, bytes.length);
            case Truncation(int size) -> content.truncate(size);
        }
    }
}
