package meridian.client.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import meridian.client.core.EarlyStore;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// The early certificates that a gateway has answered from, in the slots of a mapped file. So storing one costs its
/// loop no system call and no other thread, and still outlives the process.
///
/// A slot has a CRC-32C, a version, a length and the certificate. One that fails its checksum is empty.
public final class EarlyFile implements EarlyStore, AutoCloseable {
    private static final String NAME = "early";
    private static final int VERSION = 1;

    /// Most of a second of the busiest bank's blocks. Usually five are in use.
    private static final int SLOTS = 128;

    /// The slot of the newest COMMIT certificate.
    private static final int NEWEST = 0;

    /// Room for the signatures of the largest committee.
    private static final int SLOT_BYTES = 4608;

    private static final int HEAD_BYTES = 3 * Integer.BYTES;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment mapped;
    private final ByteBuffer slots;
    private final Executor syncer;

    /// What each slot holds, or 0.
    private final long[] heights = new long[SLOTS];

    /// @param syncer has run its last task before [#close]
    EarlyFile(Path folder, Executor syncer) throws IOException {
        this.syncer = syncer;
        Path file = folder.resolve(NAME);
        // Every block is written once, since a full disk cannot refuse a store into a mapping.
        if (!Files.exists(file) || Files.size(file) != SLOTS * SLOT_BYTES)
            DurableFiles.replace(file, Arrays.copyOf(contentOf(file), SLOTS * SLOT_BYTES));
        try (var channel = FileChannel.open(file, READ, WRITE)) {
            mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, SLOTS * SLOT_BYTES, arena);
        }
        slots = mapped.asByteBuffer();
        for (int slot = 0; slot < SLOTS; slot++) {
            var certificate = certificateIn(slots, slot);
            if (certificate != null) heights[slot] = certificate.commit().height();
        }
    }

    /// The early certificates in a gateway's data folder and its newest COMMIT certificate, lowest first. Their
    /// signatures are not checked. If the gateway runs, one that is just being written is left out.
    public static List<ResultCertificate> read(Path folder) throws IOException {
        return allIn(ByteBuffer.wrap(Arrays.copyOf(contentOf(folder.resolve(NAME)), SLOTS * SLOT_BYTES)));
    }

    @Override
    public List<Certificate<Outcome>> all() {
        var all = new ArrayList<Certificate<Outcome>>();
        for (ResultCertificate each : allIn(slots)) {
            if (each instanceof ResultCertificate.Early(var certificate)) all.add(certificate);
        }
        return all;
    }

    @Override
    public boolean add(Certificate<Outcome> certificate) {
        int slot = slotOf(0);
        return slot >= 0 && write(slot, ResultCertificate.of(certificate));
    }

    @Override
    public void keepIfNewest(Certificate<Commit> certificate) {
        if (certificate.statement().height() > heights[NEWEST]) write(NEWEST, ResultCertificate.of(certificate));
    }

    @Override
    public void remove(long height) {
        int slot = slotOf(height);
        if (slot < 0) return;
        slots.putLong(slot * SLOT_BYTES, 0);
        heights[slot] = 0;
    }

    @Override
    public void sync() {
        syncer.execute(mapped::force);
    }

    @Override
    public void close() {
        try (arena) {
            mapped.force();
        }
    }

    /// Says whether it fitted.
    private boolean write(int slot, ResultCertificate certificate) {
        var writer = new Writer();
        ResultCertificate.VARIANTS.write(writer, certificate);
        byte[] encoded = writer.toBytes();
        if (HEAD_BYTES + encoded.length > SLOT_BYTES) return false;
        ByteBuffer out = slots.slice(slot * SLOT_BYTES, SLOT_BYTES);
        out.putInt(0).putInt(VERSION).putInt(encoded.length).put(encoded);
        out.putInt(0, checksum(out, encoded.length));
        heights[slot] = certificate.commit().height();
        return true;
    }

    /// The lowest, so that few pages are ever dirty.
    private int slotOf(long height) {
        for (int slot = NEWEST + 1; slot < SLOTS; slot++) {
            if (heights[slot] == height) return slot;
        }
        return -1;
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
