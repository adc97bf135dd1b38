package meridian.client.host;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.client.core.Gateway;
import meridian.client.day.DayBook;
import meridian.client.hold.HoldBook;
import meridian.client.table.TableFolder;
import meridian.client.view.FeedReader;
import meridian.client.view.StoreLoop;
import meridian.transport.process.DurableFiles;

/// What a gateway keeps beside its index of ids: one store, its loop and its reader of the feed. Until something uses
/// it, it has no file and no thread.
public final class BankStore {
    private static final System.Logger LOG = System.getLogger(BankStore.class.getName());

    private final Path data;
    private final String whose;
    private final StoreLoop loop = new StoreLoop();
    private final TableFolder tables;
    private final FeedReader reader;
    final DayBook days;
    final HoldBook holds;

    BankStore(Gateway gateway, Path data) {
        this.data = data;
        whose = gateway.genesis().hash() + "-" + gateway.bank();
        tables = new TableFolder(data.resolve("store.1-" + whose));
        reader = new FeedReader(gateway, loop, tables);
        days = new DayBook(gateway, reader, data);
        holds = new HoldBook(gateway, reader);
    }

    /// The ledger and the bank, as the names of files spell them.
    public String whose() {
        return whose;
    }

    public TableFolder tables() {
        return tables;
    }

    public FeedReader reader() {
        return reader;
    }

    /// Takes up the index of days, if the bank had one. Earlier releases' indexes of days and holds only saved work.
    void resume() {
        if (tables.mayExist()) days.resume();
        try (DirectoryStream<Path> former = Files.newDirectoryStream(data, "{days.1,holds.1,holds.2}-*")) {
            for (Path folder : former) {
                loop.post(() -> delete(folder));
                if (folder.getFileName().toString().startsWith("days")) days.start();
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot look for the indexes of earlier releases in " + data + ": " + e);
        }
    }

    /// Call it once the gateway has stopped, which ends any read of the feed.
    void close() {
        days.close();
        loop.stop();
        tables.close();
    }

    private static void delete(Path folder) {
        try {
            DurableFiles.deleteTree(folder);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot delete " + folder + ": " + e);
        }
    }
}
