package meridian.client.store;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.store.IndexAudit.UncheckableException;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// Finds a data folder an index that is whole: its own, or else a backup's, or else an empty one for the ledger to
/// fill. One thread uses it at a time, and holds the folder's lock.
final class IndexFolder {
    private static final System.Logger LOG = System.getLogger(IndexFolder.class.getName());

    /// Followed by the length of its chain.
    private static final String SET_ASIDE = "index-unchecked-";

    /// Puts a backup's index in the place of the folder's.
    @FunctionalInterface
    interface Refill {
        Refill NONE = (_, _) -> false;

        /// Says whether there was one to try.
        ///
        /// @param isLastUnsound the one that it gave before is of no use
        /// @param lostIds how many the ledger would have to give in its place, at most
        boolean restore(boolean isLastUnsound, long lostIds) throws IOException;
    }

    private final RocksResources resources;
    private final Path data;
    private final Path index;
    private final Hash ledger;
    private final int bank;
    private final Refill refill;
    private boolean mayHaveSetAside = true;

    IndexFolder(RocksResources resources, Path data, Hash ledger, int bank, Refill refill) {
        this.resources = resources;
        this.data = data;
        index = data.resolve(RocksStore.INDEX);
        this.ledger = ledger;
        this.bank = bank;
        this.refill = refill;
    }

    /// @throws StartupException if the index is another ledger's or bank's
    IdTable open() throws IOException, RocksDBException {
        return open(Long.MAX_VALUE);
    }

    /// @param lostIds see [Refill#restore]
    IdTable open(long lostIds) throws IOException, RocksDBException {
        IdTable table = openIfOfUse();
        for (boolean isRetry = false; table == null && refill.restore(isRetry, lostIds); isRetry = true)
            table = openIfOfUse();
        return table != null ? table : openEmpty();
    }

    /// Like [#open], once its own has turned out to be damaged.
    IdTable openAnother(long lostIds) throws IOException, RocksDBException {
        Folders.deleteIndex(index);
        return open(lostIds);
    }

    IdTable openEmpty() throws IOException, RocksDBException {
        Folders.deleteIndex(index);
        return IdTable.open(resources, index, ledger, bank);
    }

    /// An index that could not be checked is kept until another reaches as far, in case the ledger has lost blocks.
    void reached(IndexSummary summary) throws IOException {
        if (!mayHaveSetAside) return;
        mayHaveSetAside = false;
        for (Path folder : Folders.list(data)) {
            String name = folder.getFileName().toString();
            if (!name.matches(SET_ASIDE + "\\d{1,18}")) continue;
            if (Long.parseLong(name.substring(SET_ASIDE.length())) > summary.chainLength()) mayHaveSetAside = true;
            else Folders.delete(folder);
        }
    }

    private @Nullable IdTable openIfOfUse() throws IOException, RocksDBException {
        if (Files.notExists(index)) return null;
        try {
            IdTable table = IdTable.open(resources, index, ledger, bank);
            if (!table.summary().isEmpty()) return table;
            table.close();
        } catch (UncheckableException e) {
            LOG.log(Level.WARNING, index + " will be restored or rebuilt from the ledger: " + e.getMessage());
            Folders.moveIndex(index, data.resolve(SET_ASIDE + e.summary().chainLength()));
            mayHaveSetAside = true;
        } catch (RocksDBException | MalformedException | DamagedIndexException e) {
            if (e instanceof RocksDBException rocks && !DiskFaults.isDamage(rocks)) throw rocks;
            LOG.log(
                    Level.WARNING,
                    index + " is damaged, and will be restored or rebuilt from the ledger: " + e.getMessage());
            Folders.deleteIndex(index);
        }
        return null;
    }
}
