package meridian.gateway.store;

import static meridian.gateway.store.CreditCoding.creditsIn;
import static meridian.gateway.store.CreditCoding.keyOf;
import static meridian.gateway.store.CreditCoding.keyOfName;
import static meridian.gateway.store.CreditCoding.namedIn;
import static meridian.gateway.store.CreditCoding.startOf;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.iso.Gist;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The tables of the [CreditIndex]. They have each payer's first credit under an id, the payments from and to the bank
/// by their short names, and apart from both the offers that ended unpaid and the parties of those that were paid. It
/// keeps its [Volumes] in memory, so one thread uses it, and no other changes the tables meanwhile.
public final class CreditRows {
    /// The name of its position.
    public static final String VIEW = "credits";

    private static final int ROWS_AT_ONCE = 1000;
    private static final int SWEPT_AT_ONCE = 200;
    private static final int MOST_MISSED = 8192;

    /// Followed by a height at which a credit may be missing.
    private static final byte[] DOUBT = {'?'};

    private static final byte[] VOLUMES = {'#'};

    private final Tables tables;

    /// Ids that a look-up has missed, and that have got no row since. An offer's credit then needs no second look.
    private final SequencedSet<UUID> missed = new LinkedHashSet<>();

    private @Nullable Volumes volumes;

    public CreditRows(Tables tables) {
        this.tables = tables;
    }

    public Tables tables() {
        return tables;
    }

    public CreditFloor floor() {
        return volumes().floor();
    }

    /// By position. Each id has at most one credit of each paying bank.
    public List<List<Fate>> fatesOf(List<UUID> ids) {
        var fates = new ArrayList<List<Fate>>(ids.size());
        for (UUID id : ids) {
            List<Fate> known = Fates.joined(creditsOf(id), unpaidOf(id));
            if (known.isEmpty() && missed.add(id) && missed.size() > MOST_MISSED) missed.removeFirst();
            fates.add(known);
        }
        return fates;
    }

    /// Adds the rows of those that are new, and says by position which are also the first use of their payer's id. An
    /// id's earlier credits are written again with its new one, so all are forgotten together. Write the changes
    /// before the next look-up.
    public boolean[] add(List<Fate> credits, TableChanges changes) {
        return add(credits, changes, (_, _) -> {});
    }

    /// @param beside gets each new one under whose id other banks have paid, and their credits
    boolean[] add(List<Fate> credits, TableChanges changes, BiConsumer<Fate, List<Fate>> beside) {
        Map<UUID, List<Fate>> added = HashMap.newHashMap(credits.size());
        var isFirst = new boolean[credits.size()];
        for (int i = 0; i < credits.size(); i++) {
            Fate credit = credits.get(i);
            List<Fate> known = added.get(credit.id());
            boolean isNew = known == null && missed.contains(credit.id());
            if (known == null) known = isNew ? List.of() : creditsOf(credit.id());
            if (!known.isEmpty() && known.stream().anyMatch(other -> other.payer() == credit.payer())) continue;
            if (!known.isEmpty()) beside.accept(credit, known);
            List<Fate> all = known.isEmpty()
                    ? List.of(credit)
                    : Stream.concat(known.stream(), Stream.of(credit)).toList();
            added.put(credit.id(), all);
            put(credit.id(), all, changes);
            List<Fate> unpaid = isNew ? List.of() : unpaidOf(credit.id());
            isFirst[i] = unpaid.isEmpty() || Fates.joined(all, unpaid).contains(credit);
        }
        return isFirst;
    }

    /// In the place of all credits of that id.
    public void put(UUID id, List<Fate> credits, TableChanges changes) {
        missed.remove(id);
        changes.put(Table.CREDITS, keyOf(volumes().last(), id), CreditCoding.ofCredits(credits));
    }

    void putUnpaid(UUID id, List<Fate> unpaid, TableChanges changes) {
        missed.remove(id);
        changes.put(
                Table.UNPAID, keyOf(id), CreditCoding.ofUnpaid(unpaid, volumes().last()));
    }

    public void addName(long name, Fate paid, TableChanges changes) {
        byte[] key = keyOfName(volumes().last(), name, paid.payer(), paid.height(), paid.index());
        changes.put(Table.NAMES, key, CreditCoding.ofNamed(paid));
    }

    /// The first [CreditIndex#MOST_OF_A_NAME] of each paying bank, so that none can hide another's.
    public List<Fate> fatesNamed(long name) {
        var byPayer = new TreeMap<Integer, List<Fate>>();
        for (int volume = volumes().first(); volume <= volumes().last(); volume++) {
            for (int payer = 0; payer >= 0; ) payer = gatherNamed(volume, name, payer, byPayer);
        }
        return byPayer.values().stream().flatMap(List::stream).toList();
    }

    /// Stops at the first payer that has too many, and gives the one after it, or else -1.
    private int gatherNamed(int volume, long name, int fromPayer, Map<Integer, List<Fate>> byPayer) {
        byte[] prefix = CreditCoding.prefixOfName(volume, name);
        long voidFrom = volumes().voidFrom(volume);
        int[] next = {-1};
        tables.scan(Table.NAMES, keyOfName(volume, name, fromPayer, 0, 0), (key, row) -> {
            if (!Tables.beginsWith(key, prefix)) return false;
            Fate fate = namedIn(key, row);
            List<Fate> its = byPayer.computeIfAbsent(fate.payer(), _ -> new ArrayList<>());
            if (its.size() == CreditIndex.MOST_OF_A_NAME) next[0] = fate.payer() + 1;
            else if (fate.height() < voidFrom) its.add(fate);
            return next[0] < 0;
        });
        return next[0];
    }

    /// The id of the last payment that this bank has made under a name, also among the names that stay for good.
    public @Nullable UUID lastNamed(long name, int payer) {
        var last = new ArrayList<UUID>(1);
        for (int volume = volumes().last(); volume >= 0 && last.isEmpty(); volume--) {
            if (volume < volumes().first() && volume >= volumes().keptNames()) continue;
            byte[] prefix = CreditCoding.prefixOfName(volume, name);
            long voidFrom = volumes().voidFrom(volume);
            tables.scanBack(Table.NAMES, keyOfName(volume, name, payer + 1, 0, 0), (key, row) -> {
                if (!Tables.beginsWith(key, prefix)) return false;
                Fate fate = namedIn(key, row);
                if (fate.payer() != payer) return false;
                if (fate.height() < voidFrom) last.add(fate.id());
                return last.isEmpty();
            });
        }
        return last.isEmpty() ? null : last.getFirst();
    }

    public void remember(List<Fate> unpaid) {
        for (Fate added : unpaid) {
            List<Fate> all = Fates.with(added, creditsOf(added.id()), unpaidOf(added.id()));
            if (all == null) continue;
            var changes = new TableChanges();
            putUnpaid(added.id(), all, changes);
            tables.write(changes);
        }
    }

    /// Null unless this gateway has kept it.
    public @Nullable Gist gistOf(GistKey paid) {
        byte[] row = tables.get(Table.PARTIES, keyOf(paid));
        if (row == null) row = tables.get(Table.PARTIES, CreditCoding.formerKeyOf(paid.offer()));
        return row == null ? null : Reader.decode(row, Gist::read);
    }

    public void keepGists(Map<GistKey, Gist> gists) {
        var changes = new TableChanges();
        gists.forEach((paid, gist) -> changes.put(Table.PARTIES, keyOf(paid), gist.encoded()));
        tables.write(changes);
    }

    /// Has this height read again before the index is used.
    public static TableChanges doubt(long height, boolean isInDoubt, TableChanges changes) {
        byte[] key = new Writer().raw(DOUBT).u64(height).toBytes();
        return isInDoubt ? changes.put(Table.POSITIONS, key, new byte[0]) : changes.delete(Table.POSITIONS, key);
    }

    List<Long> doubtedHeights() {
        var heights = new ArrayList<Long>();
        tables.scanUnder(
                Table.POSITIONS,
                DOUBT,
                (key, _) -> heights.add(ByteBuffer.wrap(key).getLong(DOUBT.length)));
        return heights;
    }

    /// Voids all from this height on, but for the parties. It reads no row.
    public void rewind(long height) {
        divide(volumes().rewoundTo(height));
    }

    Volumes volumes() {
        if (volumes == null) {
            byte[] row = tables.get(Table.POSITIONS, VOLUMES);
            volumes = row == null ? Volumes.ONE : Reader.decode(row, Volumes::read);
        }
        return volumes;
    }

    void divide(Volumes next) {
        tables.write(new TableChanges().put(Table.POSITIONS, VOLUMES, next.encoded()));
        volumes = next;
    }

    /// Frees the disk of the credits, names and parties below the floor. That is above all of release 5.0.0's.
    void reclaim() {
        Volumes left = volumes();
        tables.save();
        erase(Table.CREDITS, 0, left);
        erase(Table.NAMES, left.keptNames(), left);
        tables.erase(Table.PARTIES, new byte[0], CreditCoding.firstGistOf(floor().height()));
        tables.erase(Table.PARTIES, CreditCoding.FIRST_FORMER_GIST, CreditCoding.END);
    }

    /// From this volume up to the oldest that is left.
    private void erase(Table table, int from, Volumes left) {
        if (from >= left.first()) return;
        tables.erase(table, startOf(from), startOf(left.first()));
        if (from == 0) tables.erase(table, startOf(left.last() + 1), CreditCoding.END);
    }

    /// Looks through a few rejections from this key on, and deletes those below the floor. Gives the next key, or null
    /// at the end. They are too few to be worth a read of each volume in every look-up.
    byte @Nullable [] sweepUnpaid(byte[] from) {
        CreditFloor floor = floor();
        var changes = new TableChanges();
        var keys = new ArrayList<byte[]>();
        tables.scan(Table.UNPAID, from, (key, row) -> {
            if (unpaidIn(row).stream().allMatch(fate -> floor.hides(fate.height()))) changes.delete(Table.UNPAID, key);
            keys.add(key);
            return keys.size() < SWEPT_AT_ONCE;
        });
        tables.write(changes);
        return keys.size() < SWEPT_AT_ONCE ? null : keys.getLast();
    }

    /// Drops all but the parties. Call it only while it has no position.
    void clear() {
        List.of(Table.CREDITS, Table.NAMES, Table.UNPAID).forEach(tables::drop);
        var changes = new TableChanges().delete(Table.POSITIONS, VOLUMES);
        doubtedHeights().forEach(height -> doubt(height, false, changes));
        tables.write(changes);
        volumes = Volumes.ONE;
    }

    /// For a long run of changes, which need not be one step.
    void writeIfMany(TableChanges changes) {
        if (changes.rows().size() < ROWS_AT_ONCE) return;
        tables.write(changes);
        changes.rows().clear();
    }

    private List<Fate> creditsOf(UUID id) {
        Volumes all = volumes();
        for (int volume = all.last(); volume >= all.first(); volume--) {
            byte[] row = tables.get(Table.CREDITS, keyOf(volume, id));
            if (row != null) return below(all.voidFrom(volume), creditsIn(id, row));
        }
        return List.of();
    }

    private List<Fate> unpaidOf(UUID id) {
        byte[] row = tables.get(Table.UNPAID, keyOf(id));
        return row == null ? List.of() : unpaidIn(row);
    }

    private List<Fate> unpaidIn(byte[] row) {
        CreditCoding.Unpaid unpaid = CreditCoding.unpaidIn(row);
        return below(volumes().voidFrom(unpaid.volume()), unpaid.fates());
    }

    private static List<Fate> below(long height, List<Fate> fates) {
        return fates.stream().filter(fate -> fate.height() < height).toList();
    }
}
