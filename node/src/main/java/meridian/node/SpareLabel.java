package meridian.node;

import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// An empty file that a data folder has while its node holds no seat. The next start can read it a second before it can
/// read the handovers. It only decides who goes first on a crowded host, so a wrong one costs nothing but time.
public final class SpareLabel implements FollowerListener {
    public static final String NAME = "spare";

    private final Disk disk;
    private final Loop diskLoop;
    private final String self;
    private @Nullable Boolean isSpare;

    SpareLabel(Disk disk, Loop diskLoop, String self) {
        this.disk = disk;
        this.diskLoop = diskLoop;
        this.self = self;
    }

    public static boolean isIn(Path data) {
        return Files.exists(data.resolve(NAME));
    }

    @Override
    public void restored(Restored state) {
        follow(state.roster());
    }

    @Override
    public void executed(ExecutedBlock block) {
        if (block.commit().endsEpoch()) follow(block.roster());
    }

    private void follow(Roster roster) {
        boolean now = !roster.isSeated(self);
        if (Boolean.valueOf(now).equals(isSpare)) return;
        isSpare = now;
        diskLoop.post(() -> {
            if (now) disk.open(NAME).close();
            else disk.delete(NAME);
            disk.sync();
        });
    }
}
