package meridian.replica.port;

import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.ObjectStore;
import org.jspecify.annotations.Nullable;

/// All that a replica may ask of its process. Every method may be called from any thread.
public interface Platform {
    /// The loop with this name, made on first use.
    Loop loop(String name);

    Network network();

    /// The node's data folder.
    Disk disk();

    /// A folder with the signing record of a start that found no voting key, if that is not the data folder's record.
    /// Its key is the same file as where it was made, so destroying it here destroys it there.
    default @Nullable Disk standIn() {
        return null;
    }

    /// Where its sealed blocks go, or null if they stay in the data folder.
    default @Nullable ObjectStore objectStore() {
        return null;
    }

    /// The most that its heap may grow to.
    default long heapBytes() {
        return Long.MAX_VALUE;
    }

    /// Unpredictable in production, so fit for keys and nonces; seeded in the simulator.
    RandomGenerator random();

    /// Runs `part` for each number from 0 to `parts - 1`, perhaps on several cores, and returns when all are done.
    void parallel(int parts, IntConsumer part);

    /// Ends the process with this one line as the cause. No later task runs on any loop.
    void stop(String cause);
}
