package meridian.gateway.exchange;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.transport.process.Disks;

/// The disk of a gateway's data folder, and what else is lost with it. Any thread may call it, and may have to wait for
/// the disk.
final class OwnDisk {
    /// It is random, and the same for all processes and containers of a machine.
    private static final Path BOOT = Path.of("/proc/sys/kernel/random/boot_id");

    private static final Duration LOOK = Duration.ofSeconds(1);

    private final Path data;
    private final Path paymentKey;
    private final Hash ledger;
    private final Supplier<List<String>> members;
    private long nextLookNanos = System.nanoTime();
    private boolean holdsLedger;
    private long name = Spool.UNNAMED;

    /// @param members gives the names of the present ones
    OwnDisk(Path data, Path paymentKey, Hash ledger, Supplier<List<String>> members) {
        this.data = data.toAbsolutePath().normalize();
        this.paymentKey = paymentKey.toAbsolutePath().normalize();
        this.ledger = ledger;
        this.members = members;
    }

    /// Whether a quorum is seen to keep its blocks on it, as in a sandbox. Its loss then takes a payment along with its
    /// message, so no second disk is owed.
    synchronized boolean holdsLedger() {
        if (System.nanoTime() - nextLookNanos >= 0) {
            List<String> all = members.get();
            holdsLedger = all.stream().filter(this::holdsBlocksOf).count() >= Committee.quorumOf(all.size());
            nextLookNanos = System.nanoTime() + LOOK.toNanos();
        }
        return holdsLedger;
    }

    /// See [Spool#disk].
    synchronized long name() {
        if (holdsLedger()) return Spool.UNNAMED;
        if (name != Spool.UNNAMED) return name;
        try {
            String machine = Files.readString(BOOT);
            long number = Disks.numberOf(data);
            name = Sha256.of("disk-name/1", out -> out.text(machine).i64(number))
                    .a();
        } catch (IOException _) {
            // Only Linux has that file.
        }
        return name;
    }

    /// A process's folder is named for it, so the member's differs from this one in one name. A program that
    /// embeds a gateway has its data anywhere, but takes its key from the cluster's folder.
    private boolean holdsBlocksOf(String member) {
        for (Path above = paymentKey.getParent(); above != null; above = above.getParent()) {
            if (hasBlocks(above.resolve(member, "data"))) return true;
            if (Files.exists(above.resolve("genesis.json")) && isInAFolderBeside(above, member)) return true;
        }
        Path own = data.getParent();
        for (Path named = own; own != null && named != null && named.getParent() != null; named = named.getParent()) {
            if (hasBlocks(named.resolveSibling(member).resolve(named.relativize(own)))) return true;
        }
        return false;
    }

    /// As where each bank of a trial has a folder of its own on one machine.
    private boolean isInAFolderBeside(Path cluster, String member) {
        try (Stream<Path> banks = Files.list(cluster.resolve(".."))) {
            return banks.anyMatch(bank -> hasBlocks(bank.resolve(member, "data")));
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }

    private boolean hasBlocks(Path folder) {
        try {
            return Files.exists(folder.resolve("ledger-" + ledger))
                    && Disks.numberOf(folder.resolve("blocks")) == Disks.numberOf(data);
        } catch (IOException _) {
            return false;
        }
    }
}
