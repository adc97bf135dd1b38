package meridian.gateway.store;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import meridian.gateway.letter.Note;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.transport.process.Disks;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// The disk of a gateway's data folder, and what else is lost with it. Any thread may call it, and may have to wait for
/// the disk.
public final class OwnDisk implements Spool.Disk {
    private static final System.Logger LOG = System.getLogger(OwnDisk.class.getName());

    /// It is random, and the same for all processes and containers of a machine.
    private static final Path BOOT = Path.of("/proc/sys/kernel/random/boot_id");

    private static final Duration LOOK = Duration.ofSeconds(1);

    /// How much older than the last message a member's last block may be. Even an idle ledger has one each second.
    private static final Duration LAG = Duration.ofSeconds(3);

    private static final long NEVER = 0;

    /// @param alike those that another process may give to the same disk
    private record Names(long own, Set<Long> alike) {
        static final Names NONE = new Names(Note.UNNAMED_DISK, Set.of());
    }

    private final Path data;
    private final Path paymentKey;
    private final Hash ledger;
    private final Supplier<List<String>> members;
    private long nextLookNanos = System.nanoTime();
    private long quorumWroteMs = NEVER;
    private boolean hasWarned;
    private @Nullable Names names;

    /// @param members gives the names of the present ones
    public OwnDisk(Path data, Path paymentKey, Hash ledger, Supplier<List<String>> members) {
        this.data = data.toAbsolutePath().normalize();
        this.paymentKey = paymentKey.toAbsolutePath().normalize();
        this.ledger = ledger;
        this.members = members;
    }

    /// Whether it is set to be a [sandbox][SandboxFile]'s, and a quorum still writes its blocks to it. Its loss
    /// then takes a payment along with its message, so no second disk is owed.
    public synchronized boolean holdsLedger() {
        if (System.nanoTime() - nextLookNanos >= 0) {
            Map<String, Path> folders = sandboxNodes();
            List<String> all = members.get();
            quorumWroteMs = all.stream()
                    .map(name -> lastBlockMs(folders.get(name)))
                    .sorted(Comparator.reverseOrder())
                    .skip(Committee.quorumOf(all.size()) - 1)
                    .findFirst()
                    .orElse(NEVER);
            nextLookNanos = System.nanoTime() + LOOK.toNanos();
        }
        try {
            // A folder that a member has left behind, or a copy of one, takes no more blocks.
            return quorumWroteMs != NEVER && quorumWroteMs >= lastMessageMs() - LAG.toMillis();
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public long name() {
        return names().own;
    }

    @Override
    public boolean mayBe(long named) {
        return names().alike.contains(named);
    }

    private synchronized Names names() {
        if (holdsLedger()) return Names.NONE;
        if (names != null) return names;
        try {
            String machine = Files.readString(BOOT);
            LongUnaryOperator naming =
                    device -> Sha256.of("disk-name/1", out -> out.text(machine).i64(device))
                            .a();
            names = new Names(
                    naming.applyAsLong(Disks.deviceOf(data)),
                    Disks.devicesThatMayHold(data).stream()
                            .map(naming::applyAsLong)
                            .collect(Collectors.toSet()));
            return names;
        } catch (IOException _) {
            // Only Linux has that file.
            return Names.NONE;
        }
    }

    private Map<String, Path> sandboxNodes() {
        try {
            return SandboxFile.nodesBeside(paymentKey);
        } catch (StartupException e) {
            if (!hasWarned) LOG.log(Level.WARNING, "this does not count as a sandbox: " + e.getMessage());
            hasWarned = true;
            return Map.of();
        }
    }

    /// A message is first written to the log of the bank's store.
    private long lastMessageMs() throws IOException {
        long last = NEVER;
        try (DirectoryStream<Path> stores = Files.newDirectoryStream(data, "store.*")) {
            for (Path store : stores) last = Math.max(last, lastChangeMs(store, "*.log"));
        }
        return last;
    }

    /// When a member with this data folder last wrote a block to this disk.
    private long lastBlockMs(@Nullable Path folder) {
        if (folder == null || !Files.exists(folder.resolve("ledger-" + ledger))) return NEVER;
        Path blocks = folder.resolve("blocks");
        try {
            if (Disks.numberOf(blocks) != Disks.numberOf(data)) return NEVER;
            return Math.max(blocks.toFile().lastModified(), lastChangeMs(blocks, "*"));
        } catch (IOException _) {
            return NEVER;
        }
    }

    /// By the disk's clock, so that no process's own can mislead.
    private static long lastChangeMs(Path folder, String glob) throws IOException {
        long last = NEVER;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            for (Path file : files) last = Math.max(last, file.toFile().lastModified());
        }
        return last;
    }
}
