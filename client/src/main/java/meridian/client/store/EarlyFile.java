package meridian.client.store;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import meridian.client.core.port.EarlyStore;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// The early certificates that a gateway answers from, in the slots of a file. A thread of its own writes and syncs
/// them in groups, so a disk that hangs does not stop the gateway's loop.
///
/// A slot has a CRC-32C, a version, a length and the certificate. One that fails its checksum is empty.
public final class EarlyFile implements EarlyStore, AutoCloseable {
    private static final System.Logger LOG = System.getLogger(EarlyFile.class.getName());
    private static final String NAME = "early";
    private static final int VERSION = 1;
    /// Most of a second of the busiest bank's blocks. Usually five are in use.
    private static final int SLOTS = 129;
    /// The first and the last slot take turns at the newest COMMIT certificate, so a torn write leaves the one before.
    private static final int LAST = SLOTS - 1;
    /// Room for the signatures of the largest committee.
    private static final int SLOT_BYTES = 4608;

    private static final int HEAD_BYTES = 3 * Integer.BYTES;
    /// A removal waits this long for a sync to share.
    private static final long REMOVING_MILLIS = 200;
    /// A restart ceremony may begin an epoch below what it voided.
    private static final Comparator<Commit> AGE =
            Comparator.comparingLong(Commit::epoch).thenComparingLong(Commit::height);

    private final FileChannel channel;
    private final ScheduledThreadPoolExecutor writer;

    // Guarded by this.
    private final Map<Integer, Certificate<Outcome>> bySlot = new HashMap<>();
    private final BitSet taken = new BitSet();
    private final BitSet added = new BitSet();
    private final BitSet removed = new BitSet();
    private CompletableFuture<Void> synced = new CompletableFuture<>();
    private @Nullable Certificate<Commit> newest;
    private boolean isWritePlanned;
    private boolean isRemovalPlanned;

    // Confined to the writer.
    private @Nullable Certificate<Commit> newestWritten;
    private boolean isNewestSynced = true;
    private int newestSlot;
    private @Nullable Exception failure;

    EarlyFile(Path folder) throws IOException {
        this(folder, UnaryOperator.identity());
    }

    /// @param disk lets a test put faults under the file
    EarlyFile(Path folder, UnaryOperator<FileChannel> disk) throws IOException {
        Path file = folder.resolve(NAME);
        byte[] content = Arrays.copyOf(contentOf(file), SLOTS * SLOT_BYTES);
        // Every block is written once, so that a sync changes no metadata and needs no space.
        if (!Files.exists(file) || Files.size(file) != content.length) DurableFiles.replace(file, content);
        for (int slot = 0; slot < SLOTS; slot++) load(slot, certificateIn(ByteBuffer.wrap(content), slot));
        channel = disk.apply(FileChannel.open(file, WRITE));
        // The last process may have died before its sync.
        channel.force(false);
        writer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("early-certificates").daemon().factory());
        writer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    private void load(int slot, @Nullable ResultCertificate stored) {
        if (stored instanceof ResultCertificate.Early(var certificate)) {
            bySlot.put(slot, certificate);
            taken.set(slot);
        } else if (stored instanceof ResultCertificate.Committed(var certificate) && isNewest(certificate)) {
            newest = newestWritten = certificate;
            newestSlot = slot;
        }
    }

    /// The early certificates in a gateway's data folder and its newest COMMIT certificate, lowest first. Their
    /// signatures are not checked. If the gateway runs, one that is just being written is left out.
    public static List<ResultCertificate> read(Path folder) throws IOException {
        return allIn(ByteBuffer.wrap(Arrays.copyOf(contentOf(folder.resolve(NAME)), SLOTS * SLOT_BYTES)));
    }

    @Override
    public synchronized List<Certificate<Outcome>> all() {
        return bySlot.values().stream()
                .sorted(Comparator.comparingLong(each -> each.statement().height()))
                .toList();
    }

    @Override
    public synchronized @Nullable CompletableFuture<Void> add(Certificate<Outcome> certificate) {
        int slot = taken.nextClearBit(1);
        if (slot >= LAST || encode(ResultCertificate.of(certificate)).remaining() > SLOT_BYTES) return null;
        taken.set(slot);
        added.set(slot);
        bySlot.put(slot, certificate);
        planWrite();
        return synced;
    }

    @Override
    public synchronized void keepIfNewest(Certificate<Commit> certificate) {
        if (!isNewest(certificate)) return;
        newest = certificate;
        planWrite();
    }

    @Override
    public synchronized void remove(long height) {
        bySlot.forEach((slot, certificate) -> {
            if (certificate.statement().height() == height) removed.set(slot);
        });
        bySlot.keySet().removeIf(removed::get);
        if (isRemovalPlanned || writer.isShutdown()) return;
        isRemovalPlanned = true;
        var _ = writer.schedule(() -> write(true), REMOVING_MILLIS, MILLISECONDS);
    }

    @Override
    public void close() throws IOException {
        try (channel;
                writer) {
            if (!writer.isShutdown())
                CompletableFuture.runAsync(() -> write(true), writer).join();
        }
    }

    private boolean isNewest(Certificate<Commit> certificate) {
        return newest == null || AGE.compare(certificate.statement(), newest.statement()) > 0;
    }

    private void planWrite() {
        if (isWritePlanned || writer.isShutdown()) return;
        isWritePlanned = true;
        writer.execute(() -> write(false));
    }

    /// An early certificate leaves the file only after a sync of the COMMIT certificate that took its place. After one
    /// failure no sync is believed, since the system may have dropped the pages that it could not write.
    private void write(boolean mustSync) {
        var slots = new HashMap<Integer, Certificate<Outcome>>();
        var freed = new BitSet();
        CompletableFuture<Void> done;
        Certificate<Commit> latest;
        boolean syncs;
        synchronized (this) {
            added.stream().filter(bySlot::containsKey).forEach(slot -> slots.put(slot, bySlot.get(slot)));
            added.clear();
            syncs = !slots.isEmpty() || (mustSync && (!removed.isEmpty() || !isNewestSynced));
            if (syncs) {
                freed.or(removed);
                removed.clear();
            }
            done = synced;
            synced = new CompletableFuture<>();
            latest = newest;
            isWritePlanned = false;
            isRemovalPlanned &= !mustSync;
        }
        try {
            if (failure != null) {
                done.completeExceptionally(failure);
                return;
            }
            for (var each : slots.entrySet()) put(each.getKey(), encode(ResultCertificate.of(each.getValue())));
            if (latest != null && !latest.equals(newestWritten)) putNewest(latest);
            if (syncs) {
                channel.force(false);
                isNewestSynced = true;
            }
            done.complete(null);
            for (int slot : freed.stream().toArray()) put(slot, ByteBuffer.allocate(HEAD_BYTES));
            synchronized (this) {
                taken.andNot(freed);
            }
        } catch (IOException | RuntimeException e) {
            LOG.log(Level.ERROR, "cannot store early certificates: " + e);
            failure = e;
            done.completeExceptionally(e);
        }
    }

    private void putNewest(Certificate<Commit> certificate) throws IOException {
        if (isNewestSynced && newestWritten != null) newestSlot = LAST - newestSlot;
        isNewestSynced = false;
        newestWritten = certificate;
        ByteBuffer encoded = encode(ResultCertificate.of(certificate));
        // One that ends an epoch names the next committee too, and may not fit.
        if (encoded.remaining() <= SLOT_BYTES) put(newestSlot, encoded);
    }

    private void put(int slot, ByteBuffer bytes) throws IOException {

        while (bytes.hasRemaining()) channel.write(bytes, (long) slot * SLOT_BYTES + bytes.position());
    }

    private static ByteBuffer encode(ResultCertificate certificate) {
        var writer = new Writer();
        ResultCertificate.VARIANTS.write(writer, certificate);
        byte[] encoded = writer.toBytes();
        ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + encoded.length);
        out.putInt(0).putInt(VERSION).putInt(encoded.length).put(encoded);
        return out.putInt(0, checksum(out, encoded.length)).flip();
    }

    private static byte[] contentOf(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }

    private static List<ResultCertificate> allIn(ByteBuffer slots) {
        var all = new ArrayList<ResultCertificate>();
        for (int slot = 0; slot < SLOTS; slot++) {
            var certificate = certificateIn(slots, slot);
            if (certificate != null) all.add(certificate);
        }
        var commits = all.stream()
                .filter(each -> !(each instanceof ResultCertificate.Early))
                .sorted(Comparator.comparing(ResultCertificate::commit, AGE))
                .toList();
        if (commits.size() > 1) all.remove(commits.getFirst());
        all.sort(Comparator.comparingLong(each -> each.commit().height()));
        return all;
    }

    private static @Nullable ResultCertificate certificateIn(ByteBuffer slots, int slot) {
        ByteBuffer in = slots.slice(slot * SLOT_BYTES, SLOT_BYTES);
        int checksum = in.getInt();
        int version = in.getInt();
        int length = in.getInt();
        if (version != VERSION || length < 0 || length > in.remaining() || checksum != checksum(in, length))
            return null;
        byte[] encoded = new byte[length];
        in.get(encoded);
        return Reader.decode(encoded, ResultCertificate.VARIANTS::read);
    }

    /// Of all that follows the checksum itself.
    private static int checksum(ByteBuffer slot, int length) {
        byte[] covered = new byte[HEAD_BYTES - Integer.BYTES + length];
        slot.get(Integer.BYTES, covered);
        var crc = new CRC32C();
        crc.update(covered);
        return (int) crc.getValue();
    }
}
