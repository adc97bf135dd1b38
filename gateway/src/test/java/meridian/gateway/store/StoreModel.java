package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.table.TableChanges;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.iso.Gist;
import meridian.gateway.store.Spool.Item;
import meridian.protocol.wire.Writer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/// What a store must have: the credits of a made-up feed, and each row that no feed has while it has a sound copy.
final class StoreModel {
    /// In heights, which are also its times.
    static final int HORIZON = 10;

    private static final int CREDITS_OF_A_HEIGHT = 30;

    /// Where a row is sure to be. One that is sure of neither place may be there or not.
    static final class Copies {
        /// A part of its key.
        private final String name;

        private boolean isOnDisk;
        private boolean isBackedUp;

        private Copies(byte[] name) {
            this.name = new String(name, ISO_8859_1);
        }

        void saved() {
            isOnDisk = true;
        }

        void backedUp() {
            isBackedUp = true;
        }

        void lostItsBackup() {
            isBackedUp = false;
        }

        boolean isOnDisk() {
            return isOnDisk;
        }

        private boolean isOwed() {
            return isOnDisk || isBackedUp;
        }

        @Override
        public String toString() {
            return (isOnDisk ? "on the disk" : "lost from the disk") + (isBackedUp ? " and in a backup" : "");
        }
    }

    final Map<Item, Copies> letters = new HashMap<>();
    final Map<GistKey, Copies> parties = new HashMap<>();
    /// By the mark's height. A mark serves for all earlier ones.
    final Map<Long, Copies> marks = new HashMap<>();

    private final Set<Item> everSent = new HashSet<>();
    private long acknowledged;

    static List<Fate> creditsAt(long height) {
        return IntStream.range(0, CREDITS_OF_A_HEIGHT)
                .mapToObj(i -> Samples.credit(1, (height * CREDITS_OF_A_HEIGHT + i) * 0x9E3779B97F4A7C15L, height))
                .toList();
    }

    static Fate rejectionAt(long height) {
        return Samples.unpaid(1, height, height, Fates.ID_REUSED);
    }

    static long nameOf(Fate credit) {
        return credit.id().getLeastSignificantBits();
    }

    static byte[] textOf(Item letter) {
        var text = new byte[letter.bytes()];
        new Random(letter.madeMs()).nextBytes(text);
        return text;
    }

    Copies add(Item letter) {
        everSent.add(letter);
        return letters.computeIfAbsent(
                letter, _ -> new Copies(new Writer().put(letter.ref()).toBytes()));
    }

    Copies add(GistKey offer) {
        return parties.computeIfAbsent(offer, _ -> new Copies(CreditCoding.keyOf(offer)));
    }

    /// The time is also the number in its key.
    Copies addMark(long height, long nowMs) {
        acknowledged = height;
        return marks.computeIfAbsent(
                height, _ -> new Copies(new Writer().u64(nowMs).toBytes()));
    }

    List<Copies> lettersAndMarks() {
        return Stream.concat(letters.values().stream(), marks.values().stream()).toList();
    }

    /// @param tables all table files, before any of them is harmed
    /// @param losesLog whether a write-ahead log is harmed, which may have any row that no table has
    void lose(Collection<Path> tables, Collection<Path> harmed, boolean losesLog) {
        String inAny = losesLog ? keysIn(tables) : "";
        String inHarmed = keysIn(harmed);
        for (Copies row : Stream.concat(lettersAndMarks().stream(), parties.values().stream())
                .toList()) {
            if (inHarmed.contains(row.name) || (losesLog && !inAny.contains(row.name))) row.isOnDisk = false;
        }
        // Each mark is deleted by the next.
        if (marks.values().stream().anyMatch(mark -> !mark.isOnDisk))
            marks.values().forEach(mark -> mark.isOnDisk = false);
    }

    /// It holds at every moment. A look-up may fail, but must miss nothing between the store's floor and its position.
    void checkCredits(CreditRows rows) {
        long next = Position.of(CreditRows.VIEW, rows.tables()).height();
        if (next == 0) return;
        long floor = rows.floor().height();
        assertTrue(floor <= Math.max(0, next - HORIZON), "the floor " + floor + " is too near " + next);
        for (long height = Math.max(1, floor); height < next; height++) checkHeight(rows, height);
    }

    static void checkHeight(CreditRows rows, long height) {
        List<Fate> credits = creditsAt(height);
        List<List<Fate>> found = rows.fatesOf(credits.stream().map(Fate::id).toList());
        assertEquals(credits.stream().map(List::of).toList(), found, "the credits of height " + height);
        assertArrayEquals(new boolean[credits.size()], rows.add(credits, new TableChanges()), "a credit is new again");
        for (Fate credit : credits) {
            assertEquals(credit.id(), rows.lastNamed(nameOf(credit), 1), "a name");
            assertEquals(1, rows.fatesNamed(nameOf(credit)).size(), "the payments of a name");
        }
        Fate rejection = rejectionAt(height);
        assertEquals(List.of(List.of(rejection)), rows.fatesOf(List.of(rejection.id())), "a rejection");
    }

    /// A trim below this height is about to begin.
    void release(long floor) {
        parties.keySet().removeIf(paid -> paid.height() < floor);
    }

    /// It holds once the faults have passed. What the store then has is on its disk again.
    void checkTheRest(KeptRows kept, CreditRows credits) {
        var found = new ArrayList<Copies>();
        var missing = new ArrayList<String>();
        Set<Item> waiting = Set.copyOf(kept.items());
        for (Item letter : waiting) {
            assertTrue(everSent.contains(letter), () -> letter + " is not this gateway's");
            assertArrayEquals(textOf(letter), kept.letterOf(letter));
        }
        letters.forEach((letter, copies) -> {
            if (waiting.contains(letter)) found.add(copies);
            else if (copies.isOwed()) missing.add("a message that is " + copies);
        });
        parties.forEach((offer, copies) -> {
            Gist gist = credits.gistOf(offer);
            if (Samples.GIST.equals(gist)) found.add(copies);
            else if (gist != null || copies.isOwed()) missing.add("parties that are " + copies);
        });
        KeptRows.NumberedMark last = kept.mark();
        long height = last == null ? 0 : last.mark().height();
        assertTrue(height <= acknowledged, "the mark hides credits that are owed");
        marks.forEach((mark, copies) -> {
            if (mark == height) found.add(copies);
            // An earlier mark only repeats credits, and is preferred to a backup's.
            else if (mark > height && (last == null ? copies.isOwed() : copies.isOnDisk))
                missing.add("a mark that is " + copies);
        });
        assertEquals(Set.of(), Set.copyOf(missing), missing.size() + " rows are missing");
        if (kept.tables().sync().join()) found.forEach(Copies::saved);
    }

    /// Of the logged tables, as one text. A file that is being written has none.
    static String keysIn(Collection<Path> tables) {
        var keys = new StringBuilder();
        for (Path table : tables) {
            try (var options = new Options();
                    var reading = new ReadOptions();
                    var reader = new SstFileReader(options)) {
                reader.open(table.toString());
                String family = new String(reader.getTableProperties().getColumnFamilyName(), ISO_8859_1);
                keys.append(family);
                if (!family.equals("default") && !family.equals("parties")) continue;
                try (SstFileReaderIterator rows = reader.newIterator(reading)) {
                    for (rows.seekToFirst(); rows.isValid(); rows.next())
                        keys.append(new String(rows.key(), ISO_8859_1));
                }
            } catch (RocksDBException _) {
                // Whatever it had is already counted as lost.
            }
        }
        return keys.toString();
    }
}
