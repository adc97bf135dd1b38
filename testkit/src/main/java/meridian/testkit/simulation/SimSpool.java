package meridian.testkit.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.mirror.ChunkVault;
import meridian.gateway.mirror.Mirror;
import meridian.gateway.store.CreditFloor;
import meridian.gateway.store.CreditRows;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Fates;
import meridian.gateway.store.KeptRows;
import meridian.gateway.store.Spool;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.StoreUpkeep;
import meridian.gateway.store.StoredSpool;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;

/// The disk under a gateway's messages. It outlives a process. Its backup store is on the same disk, and so of no use.
public final class SimSpool implements StoreUpkeep {
    private static final long OWNER = 0;

    final SimTables tables = new SimTables();
    private final KeptRows kept = new KeptRows(tables, OWNER);
    private int processes;
    private int runOut;
    private int secondCredits;
    private int neighbour = -1;
    private long disk = Note.UNNAMED_DISK;

    /// Every other process finds only the messages, the mark and the mirror's rows, since all else may be lost with
    /// any.
    StoredSpool newProcess(Loop storeLoop) {
        if (processes++ % 2 == 0) tables.lose(table -> !table.equals(Table.KEPT) && !table.equals(Table.MIRROR));
        return new StoredSpool(storeLoop, () -> tables, OWNER, this);
    }

    Mirror newMirror(Loop loop, LongSupplier random) {
        return new Mirror(new Mirror.Footing(
                loop, () -> tables, () -> true, OWNER, this, ChunkVault.NONE, loop::wallMillis, random));
    }

    /// Meanwhile it can neither write nor read a message.
    public void setFailing(boolean fails) {
        tables.failsKept = fails;
    }

    /// Damages every message that has this text.
    public void replace(String text, String damaged) {
        for (Item item : all()) {
            String sound = new String(read(item), ISO_8859_1);
            put(item, sound.replace(text, damaged).getBytes(ISO_8859_1));
        }
    }

    /// Meanwhile the index of credits cannot be written, as on a full disk.
    public void setIndexFailing(boolean fails) {
        tables.failsViews = fails;
    }

    /// Leaves the store as the migration does of an index in which release 5.0.0 has kept the rejection of another
    /// offer in the place of this id's credit. The next process finds it so.
    public void forgetCreditsOf(UUID id) {
        var rows = new CreditRows(tables);
        Fate paid = rows.fatesOf(List.of(id)).getFirst().getFirst();
        var changes = new TableChanges();
        rows.put(id, List.of(), changes);
        tables.write(CreditRows.doubt(paid.height(), true, changes));
        rows.remember(List.of(new Fate(
                paid.payer(),
                id,
                new Ticket.Ref(1, 1),
                1,
                Fates.ID_REUSED,
                null,
                0,
                true,
                paid.height(),
                paid.index(),
                Reference.NONE)));
        processes = 1;
    }

    /// What its store has forgotten.
    public CreditFloor floor() {
        return new CreditRows(tables).floor();
    }

    /// How many credits, names, rejections and parties it has.
    public int rowsOfCredits() {
        return Stream.of(Table.CREDITS, Table.NAMES, Table.UNPAID, Table.PARTIES)
                .mapToInt(table -> tables.rowsOf(table).size())
                .sum();
    }

    /// The next process finds the credits, or else only the messages and the mark.
    public void keepsCredits(boolean keeps) {
        processes = keeps ? 1 : 0;
    }

    /// How often the index of credits has been asked for an id.
    public long lookUps() {
        return tables.creditLookUps;
    }

    public int size() {
        return all().size();
    }

    public List<Item> items(Spool.Side side) {
        return all().stream().filter(item -> item.side() == side).toList();
    }

    public byte[] read(Item item) {
        return requireNonNull(kept.letterOf(item));
    }

    /// Behind the back of its gateway.
    public void put(Item item, byte[] letter) {
        kept.put(item, letter);
    }

    /// Likewise.
    public void remove(Item item) {
        kept.discard(item);
    }

    public int runOut() {
        return runOut;
    }

    public int secondCredits() {
        return secondCredits;
    }

    @Override
    public void creditedTwice() {
        secondCredits++;
    }

    public void moveTo(long named) {
        disk = named;
    }

    public void shareWith(int bank) {
        neighbour = bank;
    }

    @Override
    public long name() {
        return disk;
    }

    @Override
    public boolean isSharedWith(int bank) {
        return bank == neighbour;
    }

    @Override
    public void setAside(Item item, byte[] letter) {
        runOut++;
    }

    @Override
    public CompletableFuture<?> prepareCredits() {
        return CompletableFuture.allOf();
    }

    @Override
    public boolean hasRestoredCredits() {
        return false;
    }

    @Override
    public CompletableFuture<Boolean> backUpLetters() {
        return CompletableFuture.completedFuture(false);
    }

    @Override
    public void keptChanged() {}

    @Override
    public void letterEnded() {}

    @Override
    public void discardLetter(Runnable deletion) {
        deletion.run();
    }

    private List<Item> all() {
        boolean fails = tables.failsKept;
        tables.failsKept = false;
        List<Item> items = kept.items();
        tables.failsKept = fails;
        return items;
    }
}
