package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.client.store.RocksResources;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.client.view.FeedReader.Position;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/// The Java half of `testkit/drills/sizing`, for a stopped gateway. `age STORE COUNT` adds so many made-up payments by
/// message to its store, in three volumes as behind a full horizon. `sizes STORE` prints the bytes of each table.
final class StoreHistory {
    private static final int VOLUMES = 3;

    private StoreHistory() {}

    static void main(String[] words) throws IOException, RocksDBException {
        Path folder = Path.of(words[1]);
        if (words[0].equals("age")) age(folder, Long.parseLong(words[2]));
        else printSizes(folder);
    }

    private static void age(Path folder, long payments) {
        try (var store = new TableFolder(folder)) {
            var rows = new CreditRows(store.open());
            long next = Position.of(CreditRows.VIEW, rows.tables()).height();
            long pages = payments / StoreCosts.PAGE;
            var dice = new SplittableRandom();
            for (long page = 0; page < pages; page++) {
                if (page * VOLUMES / pages > rows.volumes().last())
                    rows.divide(rows.volumes().followedBy(new Volumes.Volume(next, System.currentTimeMillis())));
                var made = StoreCosts.Page.at(dice, 1 + page * (next - 1) / pages);
                var changes = new TableChanges();
                for (Fate credit : made.credits()) {
                    rows.put(credit.id(), List.of(credit), changes);
                    // The second is for a payment that the bank has made.
                    for (int name = 0; name < 2; name++) rows.addName(dice.nextLong(), credit, changes);
                }
                rows.tables().write(changes);
                rows.keepGists(made.gists());
            }
            rows.tables().save();
        }
    }

    private static void printSizes(Path folder) throws IOException, RocksDBException {
        RocksResources.requireLibrary();
        try (var store = new TableFolder(folder)) {
            store.open().save();
        }
        var bytes = new TreeMap<String, Long>();
        for (Path file : StoreHarms.filesUnder(folder, ".*\\.sst")) {
            try (var options = new Options();
                    var reader = new SstFileReader(options)) {
                reader.open(file.toString());
                String table = new String(reader.getTableProperties().getColumnFamilyName(), US_ASCII);
                bytes.merge(table.replaceFirst("-[0-9]+$", ""), Files.size(file), Long::sum);
            }
        }
        bytes.forEach((table, size) -> System.out.println(table + "," + size));
    }
}
