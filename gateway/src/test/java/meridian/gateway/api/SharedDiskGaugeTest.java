package meridian.gateway.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.client.store.BackupSettings;
import meridian.protocol.port.ObjectStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SharedDiskGaugeTest {
    @Test
    void theDefaultStoreSharesTheDiskAndABucketDoesNot(@TempDir Path dir) throws IOException, InterruptedException {
        Path data = Files.createDirectory(dir.resolve("data"));
        Files.createDirectory(dir.resolve("data-backups"));
        var bucket = (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> null);

        assertEquals(1, settled(new SharedDiskGauge(BackupSettings.beside(data), data)));
        assertEquals(
                0, settled(new SharedDiskGauge(new BackupSettings(bucket, BackupSettings.DEFAULT_INTERVAL), data)));
    }

    private static double settled(SharedDiskGauge gauge) throws InterruptedException {
        while (Double.isNaN(gauge.read())) Thread.sleep(1);
        return gauge.read();
    }
}
