package meridian.gateway.store;

import static meridian.gateway.store.CreditCoding.creditsIn;
import static meridian.gateway.store.CreditCoding.keyOf;
import static meridian.gateway.store.CreditCoding.keyOfName;
import static meridian.gateway.store.CreditCoding.namedIn;
import static meridian.gateway.store.CreditCoding.unpaidIn;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.iso.Gist;
import meridian.gateway.letter.Ticket;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The tables of the [CreditIndex]. They have each payer's first credit under an id, the payments from and to the bank
/// by their short names, and apart from both the offers that ended unpaid and the parties of those that were paid.
public record CreditRows(Tables tables) {
    /// The name of its position.
    public static final String VIEW = "credits";

    private static final int ROWS_AT_ONCE = 1000;

    /// Followed by a height at which a credit may be missing.
    private static final byte[] DOUBT = {'?'};

    /// By position. Each id has at most one credit of each paying bank.
    public List<List<Fate>> fatesOf(List<UUID> ids) {
        List<byte[]> keys = ids.stream().map(CreditCoding::keyOf).toList();
        List<byte @Nullable []> credits = tables.getAll(Table.CREDITS, keys);
        List<byte @Nullable []> unpaid = tables.getAll(Table.UNPAID, keys);
        var fates = new ArrayList<List<Fate>>(ids.size());
        for (int i = 0; i < ids.size(); i++)
            fates.add(Fates.joined(creditsIn(ids.get(i), credits.get(i)), unpaidIn(unpaid.get(i))));
        return fates;
    }

    /// Adds the rows of those that are new, and says by position which are also the first use of their payer's id.
    public boolean[] add(List<Fate> credits, TableChanges changes) {
        List<byte[]> keys = credits.stream().map(credit -> keyOf(credit.id())).toList();
        List<byte @Nullable []> stored = tables.getAll(Table.CREDITS, keys);
        List<byte @Nullable []> unpaid = tables.getAll(Table.UNPAID, keys);
        Map<UUID, List<Fate>> added = HashMap.newHashMap(credits.size());
        var isFirst = new boolean[credits.size()];
        for (int i = 0; i < credits.size(); i++) {
            Fate credit = credits.get(i);
            List<Fate> known = added.get(credit.id());
            if (known == null) known = creditsIn(credit.id(), stored.get(i));
            if (!known.isEmpty() && known.stream().anyMatch(other -> other.payer() == credit.payer())) continue;
            List<Fate> all = known.isEmpty()
                    ? List.of(credit)
                    : Stream.concat(known.stream(), Stream.of(credit)).toList();
            added.put(credit.id(), all);
            changes.put(Table.CREDITS, keys.get(i), CreditCoding.ofCredits(all));
            isFirst[i] = unpaid.get(i) == null
                    || Fates.joined(all, unpaidIn(unpaid.get(i))).contains(credit);
        }
        return isFirst;
    }

    public static void addName(long name, Fate paid, TableChanges changes) {
        changes.put(
                Table.NAMES, keyOfName(name, paid.payer(), paid.height(), paid.index()), CreditCoding.ofNamed(paid));
    }

    /// The first [CreditIndex#MOST_OF_A_NAME] of each paying bank, so that none can hide another's.
    public List<Fate> fatesNamed(long name) {
        byte[] prefix = CreditCoding.prefixOfName(name);
        var fates = new ArrayList<Fate>();
        for (int payer = 0; ; payer = fates.getLast().payer() + 1) {
            int before = fates.size();
            tables.scan(Table.NAMES, keyOfName(name, payer, 0, 0), (key, row) -> {
                if (!Tables.beginsWith(key, prefix)) return false;
                Fate fate = namedIn(key, row);
                if (fates.size() > before && fates.getLast().payer() != fate.payer()) return false;
                fates.add(fate);
                return fates.size() - before < CreditIndex.MOST_OF_A_NAME;
            });
            if (fates.size() == before) return fates;
        }
    }

    /// The id of the last payment that this bank has made under a name.
    public @Nullable UUID lastNamed(long name, int payer) {
        var last = new ArrayList<Fate>(1);
        tables.scanBack(Table.NAMES, keyOfName(name, payer + 1, 0, 0), (key, row) -> {
            if (Tables.beginsWith(key, CreditCoding.prefixOfName(name))) last.add(namedIn(key, row));
            return false;
        });
        return last.isEmpty() || last.getFirst().payer() != payer
                ? null
                : last.getFirst().id();
    }

    public void remember(List<Fate> unpaid) {
        for (Fate added : unpaid) {
            byte[] key = keyOf(added.id());
            List<Fate> all = Fates.with(
                    added,
                    creditsIn(added.id(), tables.get(Table.CREDITS, key)),
                    unpaidIn(tables.get(Table.UNPAID, key)));
            if (all != null) tables.write(new TableChanges().put(Table.UNPAID, key, CreditCoding.ofUnpaid(all)));
        }
    }

    /// Null unless this gateway has kept it.
    public @Nullable Gist gistOf(Ticket.Ref offer) {
        byte[] row = tables.get(Table.PARTIES, keyOf(offer));
        return row == null ? null : Reader.decode(row, Gist::read);
    }

    public void keepGists(Map<Ticket.Ref, Gist> gists) {
        var changes = new TableChanges();
        gists.forEach((offer, gist) -> changes.put(Table.PARTIES, keyOf(offer), gist.encoded()));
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

    /// Drops all from this height on, but for the parties.
    public void rewind(long height) {
        rewrite(Table.CREDITS, (key, row) -> {
            UUID id = Reader.decode(key, Ticket::readId);
            return CreditCoding.ofCredits(below(height, creditsIn(id, row)));
        });
        rewrite(Table.UNPAID, (_, row) -> {
            List<Fate> kept = below(height, unpaidIn(row));
            return kept.isEmpty() ? new byte[0] : CreditCoding.ofUnpaid(kept);
        });
        rewrite(Table.NAMES, (key, row) -> namedIn(key, row).height() < height ? row : new byte[0]);
    }

    /// Drops all but the parties. Call it only while it has no position.
    void clear() {
        List.of(Table.CREDITS, Table.NAMES, Table.UNPAID).forEach(tables::drop);
        var changes = new TableChanges();
        doubtedHeights().forEach(height -> doubt(height, false, changes));
        tables.write(changes);
    }

    private static List<Fate> below(long height, List<Fate> fates) {
        return fates.stream().filter(fate -> fate.height() < height).toList();
    }

    /// @param shortened gives what is left of a row
    private void rewrite(Table table, BiFunction<byte[], byte[], byte[]> shortened) {
        var changes = new TableChanges();
        tables.scan(table, new byte[0], (key, row) -> {
            byte[] left = shortened.apply(key, row);
            if (left.length == 0) changes.delete(table, key);
            else if (left.length < row.length) changes.put(table, key, left);
            writeIfMany(changes);
            return true;
        });
        tables.write(changes);
    }

    /// For a long run of changes, which need not be one step.
    void writeIfMany(TableChanges changes) {
        if (changes.rows().size() < ROWS_AT_ONCE) return;
        tables.write(changes);
        changes.rows().clear();
    }
}
