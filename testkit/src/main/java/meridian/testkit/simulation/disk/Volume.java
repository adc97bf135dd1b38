package meridian.testkit.simulation.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import meridian.replica.port.Disk;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.SimProcess;

/// A storage device with its page cache. It outlives processes: killing one loses nothing, and [#losePower] loses any
/// part of what was not synced.
public final class Volume {
    public static final Duration USUAL_SYNC = Duration.ofMillis(2);

    private static final long UNLIMITED_BYTES = 1L << 40;
    private static final List<Double> SURVIVAL_RATES = List.of(0.0, 0.0, 0.5, 0.9, 1.0);

    private final Dice dice;
    private final Folder root;
    private long longestSyncNanos = USUAL_SYNC.toNanos();
    private long shortestSyncNanos = longestSyncNanos / 8;
    private long capacityBytes = UNLIMITED_BYTES;
    private boolean syncsFail;
    private boolean readsFail;
    private long changes;
    private long interruptAt = -1;
    private Runnable interruption = () -> {};

    public Volume(Dice dice) {
        this(dice, new Folder());
    }

    private Volume(Dice dice, Folder root) {
        this.dice = dice;
        this.root = root;
    }

    /// The top folder, whose syncs take no time.
    public Disk disk() {
        return new SimDisk(this, root, null);
    }

    /// The top folder as a process has it: syncs block its task, and it can change nothing once it is dead.
    public Disk diskOf(SimProcess process) {
        return new SimDisk(this, root, process);
    }

    public void losePower() {
        root.losePower(dice, dice.pick(SURVIVAL_RATES));
    }

    public void loseAllUnsynced() {
        root.losePower(dice, 0);
    }

    /// An image of the whole device at this instant, as a snapshot of a virtual machine has it.
    public Volume copy() {
        return new Volume(dice.fork(), root.copy(false));
    }

    /// A disk with only this top-level folder, as the worst power loss would leave it. This volume is not disturbed.
    public Disk durableCopyOf(String folder) {
        var top = new Folder();
        top.attach(folder, root.folder(folder).copy(true));
        return new Volume(new Dice(0), top).disk();
    }

    /// Flips a bit in one of the files whose path, such as `blocks/0.log`, matches. Returns whether there was one.
    public boolean damage(Predicate<String> path) {
        var candidates = new ArrayList<Inode>();
        root.forEachFile("", (name, file) -> {
            if (file.visible().size() > 0 && path.test(name)) candidates.add(file);
        });
        if (!candidates.isEmpty()) dice.pick(candidates).damage(dice);
        return !candidates.isEmpty();
    }

    /// Makes reads of this file's middle fail, until that place is written again.
    public void spoilSector(String path) {
        root.forEachFile("", (name, file) -> {
            if (name.equals(path)) file.spoilMiddleSector();
        });
    }

    /// The same at the file's end.
    public void spoilLastSector(String path) {
        root.forEachFile("", (name, file) -> {
            if (name.equals(path)) file.spoilLastSector();
        });
    }

    public List<String> paths() {
        var paths = new ArrayList<String>();
        root.forEachFile("", (name, _) -> paths.add(name));
        return paths;
    }

    public long usedBytes() {
        return root.sizeBytes();
    }

    public void fillLeaving(long freeBytes) {
        capacityBytes = usedBytes() + freeBytes;
    }

    /// Ends what [#spoilSector] began, as if the fault had not been the medium's.
    public void healSectors() {
        root.forEachFile("", (_, file) -> file.healSector());
    }

    public void failReads() {
        readsFail = true;
    }

    void beginRead() {
        if (readsFail) throw failure("Input/output error");
    }

    public void failSyncs() {
        syncsFail = true;
    }

    public void slowSyncs(Duration longest) {
        longestSyncNanos = longest.toNanos();
        shortestSyncNanos = longestSyncNanos / 8;
    }

    /// Every sync takes this long.
    public void steadySyncs(Duration each) {
        shortestSyncNanos = longestSyncNanos = each.toNanos();
    }

    /// Whether the device is full or failing, which excuses a process that stops.
    public boolean isFaulty() {
        return syncsFail || readsFail || capacityBytes != UNLIMITED_BYTES;
    }

    /// Makes the device roomy, reliable and fast again. Damage stays.
    public void repair() {
        capacityBytes = UNLIMITED_BYTES;
        syncsFail = false;
        readsFail = false;
        interruptAt = -1;
        slowSyncs(USUAL_SYNC);
    }

    /// Lets `allowed` more writes, syncs and changes of names through, and runs `action` before the next one. An
    /// action that throws prevents it, which is how a process dies in the middle of its disk work.
    public void interruptAfter(int allowed, Runnable action) {
        interruptAt = changes + allowed;
        interruption = action;
    }

    void beforeChange() {
        if (changes++ == interruptAt) interruption.run();
    }

    /// Returns how long the sync takes.
    long beginSync() {
        if (syncsFail) throw failure("Input/output error");
        return dice.nextLong(shortestSyncNanos, longestSyncNanos + 1);
    }

    long freeBytes() {
        return capacityBytes == UNLIMITED_BYTES ? UNLIMITED_BYTES : Math.max(0, capacityBytes - usedBytes());
    }

    static UncheckedIOException failure(String cause) {
        return new UncheckedIOException(cause, new IOException(cause));
    }
}
