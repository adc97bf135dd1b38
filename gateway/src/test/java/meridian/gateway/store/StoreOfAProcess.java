package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import meridian.client.store.AutomaticBackups;
import meridian.client.store.BackupOwner;
import meridian.client.store.BackupSeries;
import meridian.client.store.BackupSettings;
import meridian.client.store.GatewayName;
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

    /// A machine's two clocks, which a test can move on.
    static final class Clocks {
        private final AtomicLong wallAheadMs = new AtomicLong();
        private final AtomicLong ranMs = new AtomicLong();

        void pass(Duration time) {
            ranMs.addAndGet(time.toMillis());
            step(time);
        }

        /// Moves only the wall clock.
        void step(Duration by) {
            wallAheadMs.addAndGet(by.toMillis());
        }

        Instant wall() {
            return Instant.now().plusMillis(wallAheadMs.get());
        }

        long nanos() {
            return System.nanoTime() + Duration.ofMillis(ranMs.get()).toNanos();
        }
    }

    final TableFolder store;
    final FormerLetters letters;
    final KeptBackups kept;
    final TableBackups tables;
    volatile Runnable onRestored = () -> {};

    StoreOfAProcess(Path data, int place, ObjectStore objects, Hash secret, int paymentKey) throws IOException {
        this(data, GatewayName.of("gateway-" + place, data, false), objects, secret, paymentKey, new Clocks());
    }

    StoreOfAProcess(Path data, GatewayName name, ObjectStore objects, Hash secret, int paymentKey, Clocks clocks)
            throws IOException {
        var backups = new AutomaticBackups(
                new BackupSettings(objects, Duration.ofDays(1)),
                Files.createDirectories(data),
                new BackupOwner(new SigningDomain(Hash.ZERO, Ed25519.SCHEME), 0, 0),
                Ed25519.SCHEME.signer(
                        Sha256.of("key", out -> out.u8(paymentKey)).encoded()),
                clocks::wall,
                clocks::nanos);
        List<Hash> secrets = List.of(secret);
        var folder = new TableFolder(data.resolve(FOLDER));
        store = folder;
        letters =
                new FormerLetters(data.resolve("letters"), objects, "letters", new SaltKeys(secrets), Samples::isSound);
        kept = new KeptBackups(
                backups.sealed(BackupSeries.KEPT, name, () -> secrets),
                letters,
                () -> rowsOf(folder),
                store::mayExist,
                data.resolve("scratch"),
                () -> onRestored.run(),
                clocks::nanos);
        tables = new TableBackups(backups.sealed(BackupSeries.TABLES, name, () -> secrets), store, clocks::nanos);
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
