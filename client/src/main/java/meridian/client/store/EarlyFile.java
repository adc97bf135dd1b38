package meridian.client.store;

import static java.nio.file.StandardOpenOption.WRITE;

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
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import meridian.client.core.port.Answered;
import meridian.client.core.port.EarlyStore;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// The early certificates that a gateway answers from, in the slots of a file. Another thread writes and syncs
/// them in groups, so a disk that hangs does not stop the gateway's loop. One that is added several times, as by
/// the banks that [share][EarlyShare] the file, is written once, and stays until it is removed as often.
///
/// A slot has a CRC-32C, a version, a length and the certificate. One that fails its checksum is empty. Slots 1 and 2
/// take turns at an [AnsweredMark] in their last bytes, which no early certificate reaches.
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
    private static final Comparator<Commit> PLACE =
            Comparator.comparingLong(Commit::epoch).thenComparingLong(Commit::height);

    /// It may also void whole epochs.
    private static final Comparator<Commit> AGE =
            Comparator.comparingLong(Commit::timeMillis).thenComparing(PLACE);

    private static final class Entry {
        final Certificate<Outcome> certificate;
        final int slot;
        final CompletableFuture<Void> synced;
        int holders = 1;

        Entry(Certificate<Outcome> certificate, int slot, CompletableFuture<Void> synced) {
            this.certificate = certificate;
            this.slot = slot;
            this.synced = synced;
        }
    }

    private final FileChannel channel;
    private final Chores writer = new Chores();

    // Guarded by this.
    private final SortedMap<Long, Entry> byHeight = new TreeMap<>();
    private final List<Entry> added = new ArrayList<>();
    private final BitSet taken = new BitSet();
    private final BitSet removed = new BitSet();
    private CompletableFuture<Void> synced = new CompletableFuture<>();
    private @Nullable Certificate<Commit> newest;
    private Answered answered;
    /// What the last sync that has begun covers, and its end.
    private Answered marked;

    private CompletableFuture<Void> markSynced = CompletableFuture.completedFuture(null);
    private boolean isMarkAwaited;
    private boolean isWritePlanned;
    private boolean isRemovalPlanned;
    private boolean isClosed;

    // Confined to the writer.
    private @Nullable Certificate<Commit> newestWritten;
    private boolean isNewestSynced = true;
    private int newestSlot;
    private int markSlot;
    private @Nullable Exception failure;

    EarlyFile(Path folder) throws IOException {
        this(folder, UnaryOperator.identity());
    }

    /// @param disk lets a test put faults under the file
    EarlyFile(Path folder, UnaryOperator<FileChannel> disk) throws IOException {
        Path file = in(folder);
        byte[] content = Arrays.copyOf(contentOf(file), SLOTS * SLOT_BYTES);
        // Every block is written once, so that a sync changes no metadata and needs no space.
        boolean isWhole = Files.exists(file) && Files.size(file) == content.length;
        // One with several names is still that of other banks too.
        if (!isWhole || (int) Files.getAttribute(file, "unix:nlink") > 1) DurableFiles.replace(file, content);
        for (int slot = 0; slot < SLOTS; slot++) load(slot, certificateIn(ByteBuffer.wrap(content), slot));
        answered = marked = answeredIn(ByteBuffer.wrap(content));
        markSlot = markIn(ByteBuffer.wrap(content), 1).equals(marked) ? 1 : 2;
        channel = disk.apply(FileChannel.open(file, WRITE));
        // The last process may have died before its sync.
        channel.force(false);
    }

    static Path in(Path folder) {
        return folder.resolve(NAME);
    }

    /// Gives a folder a file with only these, and without the empty slots at its end.
    static void replace(
            Path folder, List<Certificate<Outcome>> early, @Nullable Certificate<Commit> newest, Answered answered)
            throws IOException {
        var content = ByteBuffer.allocate((1 + Math.max(1, early.size())) * SLOT_BYTES);
        ByteBuffer first = newest == null ? null : encode(ResultCertificate.of(newest));
        if (first != null && first.remaining() > SLOT_BYTES) throw new IOException("the newest is too large");
        if (first != null) content.put(first);
        for (int i = 0; i < early.size(); i++)
            content.position((1 + i) * SLOT_BYTES).put(encode(ResultCertificate.of(early.get(i))));
        content.position(markOffset(1)).put(AnsweredMark.encode(answered));
        DurableFiles.replace(in(folder), content.array());
    }

    static Answered answeredIn(Path folder) throws IOException {
        return answeredIn(slotsOf(folder));
    }

    private static Answered answeredIn(ByteBuffer slots) {
        return markIn(slots, 1).max(markIn(slots, 2));
    }

    private static Answered markIn(ByteBuffer slots, int slot) {
        return AnsweredMark.decode(slots.slice(markOffset(slot), AnsweredMark.BYTES));
    }

    private static int markOffset(int slot) {
        return (slot + 1) * SLOT_BYTES - AnsweredMark.BYTES;
    }

    private void load(int slot, @Nullable ResultCertificate stored) {
        if (stored instanceof ResultCertificate.Early(var certificate)) {
            var entry = new Entry(certificate, slot, CompletableFuture.completedFuture(null));
            byHeight.merge(certificate.statement().height(), entry, (one, other) -> {
                boolean keepsOne = later(one.certificate, other.certificate).equals(one.certificate);
                removed.set(keepsOne ? other.slot : one.slot);
                return keepsOne ? one : other;
            });
            taken.set(slot);
        } else if (stored instanceof ResultCertificate.Committed(var certificate) && isNewer(certificate, newest)) {
            newest = newestWritten = certificate;
            newestSlot = slot;
        }
    }

    /// The early certificates in a gateway's data folder and its newest COMMIT certificate, lowest first. Their
    /// signatures are not checked. If the gateway runs, one that is just being written is left out.
    public static List<ResultCertificate> read(Path folder) throws IOException {
        return allIn(slotsOf(folder));
    }

    /// What to tell an operator, if a slot is neither empty nor whole. A power loss leaves such a one too, but
    /// only of a certificate from which nobody was answered.
    public static Optional<String> damageIn(Path folder) throws IOException {
        ByteBuffer slots = slotsOf(folder);
        long damaged = IntStream.range(0, SLOTS)
                .filter(slot -> !slots.slice(slot * SLOT_BYTES, HEAD_BYTES).equals(ByteBuffer.allocate(HEAD_BYTES)))
                .filter(slot -> certificateIn(slots, slot) == null)
                .count();
        return damaged == 0
                ? Optional.empty()
                : Optional.of(
                        "a power loss or the disk has spoiled " + damaged + " of the certificates in " + in(folder));
    }

    private static ByteBuffer slotsOf(Path folder) throws IOException {
        return ByteBuffer.wrap(Arrays.copyOf(contentOf(in(folder)), SLOTS * SLOT_BYTES));
    }

    @Override
    public synchronized List<Certificate<Outcome>> all() {
        return byHeight.values().stream().map(entry -> entry.certificate).toList();
    }

    @Override
    public @Nullable CompletableFuture<Void> add(Certificate<Outcome> certificate) {
        return add(certificate, 0);
    }

    /// Null also if the file has another result for that height.
    ///
    /// @param reserved how many slots it must leave free
    synchronized @Nullable CompletableFuture<Void> add(Certificate<Outcome> certificate, int reserved) {
        Commit commit = certificate.statement().commit();
        Entry entry = byHeight.get(commit.height());
        if (entry != null) {
            if (!entry.certificate.statement().commit().equals(commit)) return null;
            entry.holders++;
            return entry.synced;
        }
        int slot = taken.nextClearBit(1);
        if (slot >= LAST - reserved
                || encode(ResultCertificate.of(certificate)).remaining() > SLOT_BYTES - AnsweredMark.BYTES) return null;
        taken.set(slot);
        added.add(new Entry(certificate, slot, synced));
        byHeight.put(commit.height(), added.getLast());
        planWrite();
        return synced;
    }

    /// Adds all of these or none, and says which once they are synced. The file must be open.
    boolean takeAll(List<Certificate<Outcome>> early, @Nullable Certificate<Commit> committed, Answered highest) {
        synchronized (this) {
            for (int i = 0; i < early.size(); i++) {
                if (add(early.get(i)) != null) continue;
                early.subList(0, i).forEach(each -> remove(each.statement().height()));
                return false;
            }
            if (committed != null) keepIfNewest(committed);
            foresee(highest);
        }
        return sync();
    }

    @Override
    public synchronized void keepIfNewest(Certificate<Commit> certificate) {
        if (!isNewer(certificate, newest)) return;
        newest = certificate;
        // The early certificate stands for it until its removal, which writes this one.
        Entry early = byHeight.get(certificate.statement().height());
        if (early == null
                || !early.synced.isDone()
                || !early.certificate.statement().commit().equals(certificate.statement())) planWrite();
    }

    @Override
    public synchronized @Nullable Certificate<Commit> newest() {
        return newest;
    }

    @Override
    public synchronized CompletableFuture<Void> sync(Answered next) {
        if (marked.covers(next)) return markSynced;
        foresee(next);
        isMarkAwaited = true;
        planWrite();
        return synced;
    }

    @Override
    public synchronized void foresee(Answered next) {
        answered = answered.max(next);
    }

    @Override
    public synchronized Answered answered() {
        return answered;
    }

    @Override
    public synchronized void remove(long height) {
        Entry entry = byHeight.get(height);
        if (entry == null || --entry.holders > 0) return;
        byHeight.remove(height);
        removed.set(entry.slot);
        if (isRemovalPlanned) return;
        isRemovalPlanned = true;
        var _ = writer.after(REMOVING_MILLIS, () -> write(true));
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            if (isClosed) return;
            isClosed = true;
        }
        try (channel) {
            CompletableFuture.runAsync(() -> write(true), writer::endWith).join();
        }
    }

    /// On one chain the two orders agree. After a restart ceremony either may be the one that shows which came later.
    static boolean isNewer(Certificate<Commit> certificate, @Nullable Certificate<Commit> than) {
        return than == null
                || AGE.compare(certificate.statement(), than.statement()) > 0
                || PLACE.compare(certificate.statement(), than.statement()) > 0;
    }

    /// A crash can bring back one that a restart ceremony voided, beside the next epoch's for that height.
    static Certificate<Outcome> later(Certificate<Outcome> one, Certificate<Outcome> other) {
        return AGE.compare(other.statement().commit(), one.statement().commit()) > 0 ? other : one;
    }

    /// Says whether all is on disk.
    private boolean sync() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            write(true);
                            return failure == null;
                        },
                        writer)
                .join();
    }

    private void planWrite() {
        if (isWritePlanned || isClosed) return;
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
        Answered mark = null;
        boolean syncs;
        synchronized (this) {
            for (Entry entry : added) {
                if (entry.holders > 0) slots.put(entry.slot, entry.certificate);
            }
            added.clear();
            boolean isBehind = !isNewestSynced || !Objects.equals(newest, newestWritten) || !marked.covers(answered);
            syncs = !slots.isEmpty() || isMarkAwaited || (mustSync && (!removed.isEmpty() || isBehind));
            if (syncs) {
                freed.or(removed);
                removed.clear();
            }
            if (syncs && !marked.covers(answered)) {
                mark = marked = answered;
                markSynced = synced;
            }
            isMarkAwaited = false;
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
            if (mark != null) putMark(mark);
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

    private void putMark(Answered mark) throws IOException {
        markSlot = markSlot == 1 ? 2 : 1;
        putAt(markOffset(markSlot), AnsweredMark.encode(mark));
    }

    private void put(int slot, ByteBuffer bytes) throws IOException {
        putAt((long) slot * SLOT_BYTES, bytes);
    }

    private void putAt(long offset, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) channel.write(bytes, offset + bytes.position());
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
