package meridian.transport.io;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class HostNamesTest {
    private static final List<InetAddress> KNOWN = List.of(InetAddress.getLoopbackAddress());

    @Test
    @EnabledOnOs(OS.LINUX)
    void theSystemIsAskedPastTheJvmsCache() {
        assertTrue(UncachedNames.lookUp("localhost").contains(InetAddress.ofLiteral("127.0.0.1")));
        assertEquals(List.of(InetAddress.ofLiteral("::1")), UncachedNames.lookUp("::1"));
    }

    @Test
    void aNameServiceThatFailsOrHangsLeavesTheLastAddresses() throws InterruptedException {
        var asked = new AtomicInteger();
        var hung = new CompletableFuture<List<InetAddress>>();
        var names = new HostNames(_ -> switch (asked.incrementAndGet()) {
            case 1 -> KNOWN;
            case 2 -> List.of();
            default -> hung.join();
        });
        while (asked.get() < 3) {
            assertEquals(KNOWN, names.addressesOf("peer.test").join());
            Thread.sleep(20);
        }
        for (int i = 0; i < 3; i++)
            assertEquals(KNOWN, names.addressesOf("peer.test").join());
        assertEquals(3, asked.get());
        hung.complete(KNOWN);
    }
}
