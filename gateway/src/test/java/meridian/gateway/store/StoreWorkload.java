package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import meridian.client.UnavailableException;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.table.TableChanges;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.gateway.store.Spool.Side;
import meridian.gateway.store.StoreModel.Copies;
import meridian.protocol.port.ObjectStoreException;

/// Uses a store as an exchange and its [StoreKeeper] do, and tells a model what has been confirmed.
final class StoreWorkload {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    /// So that the messages of a run fill several files of a backup.
    private static final long STEP_MS = 60_000;

    private final StoreModel model;
    private final Random random;
    /// Pieces in the backup store, with their harmed bytes. A later backup may count on one for as long as it is there.
    private final Map<Path, byte[]> spoilt = new HashMap<>();

    private long height;
    private long nowMs = System.currentTimeMillis();

    StoreWorkload(StoreModel model, Random random) {
        this.model = model;
        this.random = random;
    }

    /// Says whether it has succeeded. It lets only those failures pass that a gateway expects.
    static boolean attempt(BackupRound.Step step) {
        try {
            step.run();
            return true;
        } catch (IOException | ObjectStoreException | UnavailableException | DamagedIndexException _) {
            return false;
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /// As before each life of the exchange, which goes on without a backup store.
    static void prepare(StoreOfAProcess process) {
        if (process.tables.reach() == 0) attempt(() -> process.tables.restore(0, PATIENCE));
        process.kept.restore().join();
        var _ = process.store.open();
        process.store.salvaged().join();
    }

    /// Reads the feed to its end, in one opening.
    CreditRows catchUp(StoreOfAProcess process) {
        CreditRows rows = process.credits();
        long next = Position.of(CreditRows.VIEW, rows.tables()).height();
        if (next == 0) rows.clear();
        for (long at = Math.max(1, next); at <= height; at++) write(rows, at);
        return rows;
    }

    /// One height, as the [Trimmer] and the feed's reader write it.
    static void write(CreditRows rows, long at) {
        Volumes volumes = rows.volumes();
        if (at - volumes.sinceMs() >= StoreModel.HORIZON / 2)
            rows.divide(volumes.followedBy(new Volumes.Volume(at, at)).agingFrom(at));
        var changes = new TableChanges();
        List<Fate> credits = StoreModel.creditsAt(at);
        var _ = rows.add(credits, changes);
        credits.forEach(credit -> rows.addName(StoreModel.nameOf(credit), credit, changes));
        rows.remember(List.of(StoreModel.rejectionAt(at)));
        rows.tables().write(new Position(at + 1, 0).addTo(changes, CreditRows.VIEW));
    }

    /// Drops the volumes behind the horizon, or finishes an earlier trim.
    void trim(StoreOfAProcess process) {
        CreditRows rows = catchUp(process);
        Volumes left = rows.volumes().trimmedTo(height - StoreModel.HORIZON, false);
        if (left.first() == 0) return;
        model.release(left.floor().height());
        rows.divide(left);
        rows.reclaim();
        for (byte[] from = new byte[0]; from != null; ) from = rows.sweepUnpaid(from);
    }

    /// One more block with its offers' parties, some messages that come and go, and a new mark.
    void pay(StoreOfAProcess process, boolean syncs) {
        height++;
        CreditRows credits = catchUp(process);
        var kept = new KeptRows(credits.tables(), 1);
        var written = new ArrayList<Copies>();
        for (Fate paid : StoreModel.creditsAt(height).subList(0, 10)) {
            written.add(model.add(GistKey.of(paid)));
            credits.keepGists(Map.of(GistKey.of(paid), Samples.GIST));
        }
        for (int i = 0; i < 3; i++) {
            var ref = new Ticket.Ref(random.nextLong(), random.nextLong());
            var letter = new Item(Side.values()[i], 1, ref, nowMs += STEP_MS, 100 + random.nextInt(3000));
            written.add(model.add(letter));
            kept.put(letter, StoreModel.textOf(letter));
        }
        var letters = new ArrayList<>(model.letters.keySet());
        letters.sort(Comparator.comparingLong(Item::madeMs));
        for (int i = random.nextInt(3); i > 0; i--) {
            Item taken = letters.get(random.nextInt(letters.size()));
            model.letters.remove(taken);
            kept.end(taken, nowMs);
        }
        written.add(model.addMark(height, nowMs));
        kept.putMark(new Mark(height, 0, 0), kept.mark(), nowMs);
        if (syncs && kept.tables().sync().join()) written.forEach(Copies::saved);
        if (syncs && random.nextInt(3) > 0) kept.tables().save();
        model.checkCredits(credits);
    }

    void backUp(StoreOfAProcess process) {
        if (random.nextInt(4) > 0 && process.kept.backUpNow(() -> true).join())
            backedUp(model.lettersAndMarks(), "kept");
        if (random.nextInt(4) > 0
                && attempt(() -> catchUp(process))
                && attempt(process.tables::backUp)
                && process.tables.reach() > height) backedUp(model.parties.values(), "tables");
    }

    /// @param series the first part of the object's name
    void spoil(String series, Path object) throws IOException {
        (series.equals("kept") ? model.lettersAndMarks() : model.parties.values()).forEach(Copies::lostItsBackup);
        if (Files.exists(object) && object.toString().contains("pieces"))
            spoilt.put(object, Files.readAllBytes(object));
    }

    private void backedUp(Collection<Copies> rows, String series) {
        spoilt.entrySet().removeIf(piece -> !StoreHarms.hasBytes(piece.getKey(), piece.getValue()));
        if (spoilt.keySet().stream().noneMatch(piece -> piece.toString().contains("/" + series + "/")))
            rows.stream().filter(Copies::isOnDisk).forEach(Copies::backedUp);
    }
}
