package meridian.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.Stream;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.Loop;
import meridian.replica.follower.FollowerListener;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.rules.StateBound;
import meridian.replica.port.Disk;
import meridian.transport.process.StartupException;

/// An empty file whose name gives the heap, in MiB, that the ledger's [StateBound] asks for. The launcher sizes the
/// next start by it, and the node checks it, before any state has been loaded.
public final class HeapLabel implements FollowerListener {
    private static final String PREFIX = "heap-";

    private final Disk disk;
    private final Loop diskLoop;
    private long written;

    HeapLabel(Disk disk, Loop diskLoop) {
        this.disk = disk;
        this.diskLoop = diskLoop;
    }

    /// What a data folder's node needs, which for a new one follows from the genesis.
    public static long neededMebibytes(Path data, Genesis genesis) {
        return labelled(data).orElseGet(() -> StateBound.of(genesis).heapMebibytes());
    }

    /// Empty until the node has executed a block.
    public static OptionalLong labelled(Path data) {
        if (!Files.isDirectory(data)) return OptionalLong.empty();
        try (Stream<Path> files = Files.list(data)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(HeapLabel::isLabel)
                    .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
                    .max();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// A node that ran out of memory would do so again at every start, since the state is certified.
    static void requireRoom(Path data, Genesis genesis, long heapMebibytes) {
        long needed = neededMebibytes(data, genesis);
        if (heapMebibytes >= needed) return;
        throw new StartupException(
                "heap_too_small",
                "the banks may grow the state until it needs a heap of " + needed + " MiB, and this JVM has "
                        + heapMebibytes + "; leave -Xmx to the launcher, or raise it");
    }

    @Override
    public void executed(ExecutedBlock block) {
        long needed = block.bound().heapMebibytes();
        if (needed == written) return;
        written = needed;
        diskLoop.post(() -> {
            disk.open(PREFIX + needed).close();
            for (String name : disk.list()) {
                if (isLabel(name) && !name.equals(PREFIX + needed)) disk.delete(name);
            }
        });
    }

    private static boolean isLabel(String name) {
        return name.matches(PREFIX + "[0-9]{1,9}");
    }
}
