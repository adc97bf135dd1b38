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
import java.util.function.LongPredicate;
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

    /// It is random, and the same for all processes of a machine. But LXC and systemd-nspawn mount a file of each
    /// container's own over it.
    private static final Path BOOT = Path.of("/proc/sys/kernel/random/boot_id");

    private static final Duration LOOK = Duration.ofSeconds(1);

    /// How much older than the last message a member's last block may be. Even an idle ledger has one each second.
    private static final Duration LAG = Duration.ofSeconds(3);

    private static final long NEVER = 0;

    /// The name of a disk whose machine is not known. No other process can be shown not to share it.
    private static final long OF_ANY_MACHINE = 1;

    /// @param alike tests for those that another process may give to the same disk
    private record Names(long own, LongPredicate alike) {
        static final Names NONE = new Names(Note.UNNAMED_DISK, _ -> false);
        static final Names ANY = new Names(OF_ANY_MACHINE, named -> named != Note.UNNAMED_DISK);
    }

    private final Path boot;
    private final Path data;
    private final Path paymentKey;
    private final Hash ledger;
    private final Supplier<List<String>> members;
    private long nextLookNanos = System.nanoTime();
    private long quorumWroteMs = NEVER;
    private boolean hasWarned;
    private @Nullable Names names;
    private long namedNanos;

    /// @param members gives the names of the present ones
    public OwnDisk(Path data, Path paymentKey, Hash ledger, Supplier<List<String>> members) {
        this(data, paymentKey, ledger, members, BOOT);
    }

    OwnDisk(Path data, Path paymentKey, Hash ledger, Supplier<List<String>> members, Path boot) {
        this.boot = boot;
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
    public synchronized long name() {
        // It is told to twins all the time, and only what is alike can change.
        Names known = names;
        return known != null && known.own != OF_ANY_MACHINE && !holdsLedger() ? known.own : names().own;
    }

    @Override
    public boolean mayBe(long named) {
        return names().alike.test(named);
    }

    private synchronized Names names() {
        if (holdsLedger()) return Names.NONE;
        // A twin may be on a volume that is newer than this process.
        if (names != null && System.nanoTime() - namedNanos < LOOK.toNanos()) return names;
        Names now = readNames();
        if (now.own == OF_ANY_MACHINE && (names == null || names.own != OF_ANY_MACHINE))
            LOG.log(
                    Level.WARNING,
                    "this gateway cannot tell which machine it is on, so only a backup store counts as a second disk");
        names = now;
        namedNanos = System.nanoTime();
        return now;
    }

    private Names readNames() {
        try {
            if (Disks.numberOf(boot) != Disks.numberOf(BOOT.resolveSibling("."))) return Names.ANY;
            String machine = Files.readString(boot);
            LongUnaryOperator naming =
                    device -> Sha256.of("disk-name/1", out -> out.text(machine).i64(device))
                            .a();
            Set<Long> alike = Disks.devicesThatMayHold(data).stream()
                    .map(naming::applyAsLong)
                    .collect(Collectors.toSet());
            return new Names(
                    naming.applyAsLong(Disks.deviceOf(data)),
                    named -> named == OF_ANY_MACHINE || alike.contains(named));
        } catch (IOException _) {
            // Only Linux has that file.
            return Names.ANY;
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
