package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.client.store.AutomaticBackups;
import meridian.client.store.BackupOwner;
import meridian.client.store.BackupSeries;
import meridian.client.store.BackupSettings;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.ObjectStore;

/// A bank's real store and both series of its backups, as one gateway process has them.
class StoreOfAProcess {
    static final String FOLDER = "store";

    final TableFolder store;
    final KeptBackups kept;
    final TableBackups tables;
    volatile Runnable onRestored = () -> {};

    StoreOfAProcess(Path data, int place, ObjectStore objects, Hash secret, int paymentKey) throws IOException {
        var backups = new AutomaticBackups(
                new BackupSettings(objects, Duration.ofDays(1)),
                Files.createDirectories(data),
                new BackupOwner(new SigningDomain(Hash.ZERO, Ed25519.SCHEME), 0, 0),
                Ed25519.SCHEME.signer(
                        Sha256.of("key", out -> out.u8(paymentKey)).encoded()));
        List<Hash> secrets = List.of(secret);
        var folder = new TableFolder(data.resolve(FOLDER));
        store = folder;
        kept = new KeptBackups(
                backups.sealed(BackupSeries.KEPT, place, () -> secrets),
                new FormerLetters(data.resolve("letters"), objects, "letters", new SaltKeys(secrets)),
                () -> rowsOf(folder),
                store::mayExist,
                data.resolve("scratch"),
                () -> onRestored.run());
        tables = new TableBackups(backups.sealed(BackupSeries.TABLES, place, () -> secrets), store);
    }

    KeptRows rows() {
        return rowsOf(store);
    }

    CreditRows credits() {
        return new CreditRows(store.open());
    }

    void stop() {
        kept.close();
        store.close();
    }

    private static KeptRows rowsOf(TableFolder store) {
        return new KeptRows(store.open(), 1);
    }
}
