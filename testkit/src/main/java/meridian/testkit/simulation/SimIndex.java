package meridian.testkit.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import meridian.client.StampedIds;
import meridian.client.core.port.GatewayStore;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.SealNames;
import meridian.protocol.port.Loop;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// A gateway's disk. Additions take a while to show, and a crash loses any number of the last ones.
final class SimIndex implements GatewayStore {
    private record Row(byte[] packed, Outcome outcome, long height, int index) {}

    private final int bank;
    private final Dice dice;
    private final Loop writer;
    private final LongConsumer indexed;
    private final List<Addition> additions = new ArrayList<>();
    private final Map<UUID, Row> rows = new HashMap<>();
    private final List<byte[]> evidence = new ArrayList<>();
    private SimEarlyStore early = new SimEarlyStore();
    private long idleAtNanos;
    private boolean damaged;
    private long floorMs;
    private boolean lacksEndedNames;

    /// @param writer a loop of the gateway's process, on which writes finish
    /// @param indexed hears the height of each addition
    SimIndex(int bank, Dice dice, Loop writer, LongConsumer indexed) {
        this.indexed = indexed;
        this.bank = bank;
        this.dice = dice;
        this.writer = writer;
        this.idleAtNanos = writer.nanoTime();
    }

    /// What the next process finds.
    SimIndex reopen(Loop nextWriter) {
        var next = new SimIndex(bank, dice, nextWriter, indexed);
        int lost = (int) dice.scale(1, additions.size() + 1L) - 1;
        additions.subList(0, additions.size() - lost).forEach(next::apply);
        next.evidence.addAll(evidence);
        next.raiseFloor(floorMs, Duration.ZERO);
        next.early = early;
        if (lacksEndedNames) next.dropEndedNames();
        next.damaged = damaged;
        return next;
    }

    /// No later write ends, until the process does.
    void hang() {
        idleAtNanos = writer.nanoTime() + Duration.ofDays(1).toNanos();
    }

    void loseEarlyCertificates() {
        early = new SimEarlyStore();
    }

    /// Leaves it as an earlier release would have written it.
    void dropEndedNames() {
        rows.entrySet().removeIf(each -> SealNames.isOfAName(each.getKey()) && !hasPaid(each.getValue()));
        lacksEndedNames = !additions.isEmpty();
    }

    private boolean hasPaid(Row row) {
        return row.outcome == Outcome.APPLIED
                && Operations.unpack(bank, row.packed).getFirst().kind() == Kind.TRANSFER;
    }

    /// Makes every lookup fail until the index is replaced.
    void damage() {
        damaged = true;
    }

    @Override
    public void markSwitched() {
        // No earlier release ever opens this disk.
    }

    @Override
    public void markRules(String mark) {
        // Likewise.
    }

    @Override
    public Marker marker() {
        return additions.isEmpty() ? Marker.START : additions.getLast().marker();
    }

    @Override
    public @Nullable Entry find(long idHigh, long idLow, byte[] packed, int start, int end) {
        if (damaged) throw new DamagedIndexException("a checksum does not match", null);
        Row row = rows.get(new UUID(idHigh, idLow));
        if (row == null) return null;
        boolean same = Operations.areSame(row.packed, 0, row.packed.length, packed, start, end);
        Kind kind = Operations.unpack(bank, row.packed).getFirst().kind();
        return new Entry(row.outcome, kind, row.height, row.index, same);
    }

    @Override
    public boolean rulesOut(long[] ids, int count) {
        for (int i = 0; i < 2 * count; i += 2) {
            if (rows.containsKey(new UUID(ids[i], ids[i + 1]))) return false;
        }
        return !damaged;
    }

    @Override
    public long floorMs() {
        return floorMs;
    }

    @Override
    public void raiseFloor(long toMs, Duration horizon) {
        floorMs = Math.max(floorMs, toMs);
        rows.keySet()
                .removeIf(
                        id -> StampedIds.stampOf(id.getMostSignificantBits(), id.getLeastSignificantBits()) < floorMs);
    }

    @Override
    public CompletableFuture<Void> add(Addition addition) {
        indexed.accept(addition.marker().height());
        return write(() -> apply(addition));
    }

    @Override
    public boolean lacksEndedNames() {
        return lacksEndedNames;
    }

    @Override
    public CompletableFuture<Void> addEndedNames(List<Addition> batches, boolean areLast) {
        return write(() -> {
            batches.forEach(this::addRows);
            if (areLast) lacksEndedNames = false;
        });
    }

    @Override
    public CompletableFuture<Void> clear() {
        return write(() -> keepOnly(0));
    }

    /// A chain of even length has a backup of its first half, and any other has none.
    @Override
    public CompletableFuture<Marker> repair() {
        return write(() -> keepOnly(additions.size() % 2 == 0 ? additions.size() / 2 : 0))
                .thenApply(_ -> marker());
    }

    private void keepOnly(int batches) {
        List<Addition> kept = List.copyOf(additions.subList(0, batches));
        additions.clear();
        rows.clear();
        damaged = false;
        lacksEndedNames = false;
        floorMs = 0;
        kept.forEach(this::apply);
    }

    @Override
    public List<byte[]> evidence() {
        return List.copyOf(evidence);
    }

    @Override
    public void keepEvidence(byte[] proof) {
        evidence.add(proof);
    }

    @Override
    public SimEarlyStore early() {
        return early;
    }

    private CompletableFuture<Void> write(Runnable change) {
        var done = new CompletableFuture<Void>();
        long now = writer.nanoTime();
        idleAtNanos = Math.max(idleAtNanos, now) + dice.scale(10_000, 2_000_000);
        writer.after(idleAtNanos - now, () -> {
            change.run();
            done.complete(null);
        });
        return done;
    }

    private void apply(Addition addition) {
        additions.add(addition);
        addRows(addition);
    }

    private void addRows(Addition addition) {
        var cursor = new OperationCursor(bank, addition.operations());
        for (int i = 0; cursor.next(); i++) {
            var outcome = Outcome.of(addition.outcomes()[i]);
            var row = new Row(
                    Arrays.copyOfRange(addition.operations(), cursor.start(), cursor.end()),
                    outcome,
                    addition.marker().height(),
                    addition.firstIndex() + i);
            rows.putIfAbsent(cursor.id(), row);
            for (int name = SealNames.countIn(cursor); name-- > 0; )
                rows.putIfAbsent(
                        new UUID(SealNames.ID_HIGH, SealNames.idLow(cursor, name, outcome == Outcome.APPLIED)), row);
        }
    }
}
