package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@DisabledIfSystemProperty(named = "java.vendor", matches = "Oracle.*", disabledReason = "with ZGC there is no cache")
class StartupCacheTest {
    /// Makes the JVM stop if it cannot use its cache.
    private static final String INSIST = "-Xshare:on";

    @Test
    void aSoundCacheIsUsedAndADamagedOneChangesNothing(@TempDir Path other) throws Exception {
        Path cache = Path.of(Launcher.run("warm").succeeded().strip());
        var withCache = Launcher.runWith(Map.of("MERIDIAN_OPTS", INSIST), "pay", "--help");
        withCache.succeeded();

        byte[] damaged = Files.readAllBytes(cache);
        Arrays.fill(damaged, damaged.length / 4, damaged.length / 2, (byte) 7);
        Files.write(other.resolve(cache.getFileName()), damaged);
        var insisting = Map.of("MERIDIAN_CACHE", other.toString(), "MERIDIAN_OPTS", INSIST);
        assertNotEquals(0, Launcher.runWith(insisting, "pay", "--help").exitCode());
        assertEquals(withCache, Launcher.runWith(Map.of("MERIDIAN_CACHE", other.toString()), "pay", "--help"));
    }
}
