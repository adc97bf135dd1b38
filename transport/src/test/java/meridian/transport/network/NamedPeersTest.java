package meridian.transport.network;

import static meridian.transport.network.Sandbox.B;
import static meridian.transport.network.Sandbox.await;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.roster.Address;
import meridian.transport.network.Sandbox.Change;
import meridian.transport.network.Sandbox.Inbox;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// A file stands in for DNS, and other loopback addresses for other hosts.
@EnabledOnOs(OS.LINUX)
class NamedPeersTest {
    private static final String HOSTS_FILE = "jdk.net.hosts.file";
    private static final String NAME = "Member.test";

    @AutoClose
    private final Sandbox sandbox = new Sandbox();

    private final int port = sandbox.entry(B).address().port();
    private final Inbox atGateway = new Inbox();

    @TempDir
    Path folder;

    @BeforeEach
    void nameTheNode() throws IOException {
        // As in a program that embeds the SDK, the JVM's cache is set up by now.
        var _ = InetAddress.getAllByName("localhost");
        System.setProperty(HOSTS_FILE, folder.resolve("hosts").toString());
        sandbox.roster = sandbox.roster.with(sandbox.entry(B).withAddress(new Address(NAME, port)));
    }

    @AfterEach
    void forgetTheFile() {
        System.clearProperty(HOSTS_FILE);
    }

    private void publish(String... addresses) throws IOException {
        Files.write(
                folder.resolve("hosts"),
                Arrays.stream(addresses).map(address -> address + " " + NAME).toList());
    }

    private TlsNetwork nodeAt(String address) {
        return sandbox.node(Sandbox.LEDGER, B, sandbox.keyOfB, new Address(address, port), new Inbox());
    }

    private void awaitConnection() throws InterruptedException {
        await("the node is reached", () -> atGateway.changes.contains(new Change(B, true)));
        atGateway.changes.clear();
    }

    @Test
    void aNodeIsFoundAtItsNamesNewAddress() throws Exception {
        publish("127.0.0.21");
        TlsNetwork first = nodeAt("127.0.0.21");
        sandbox.gateway(sandbox.gatewayKey, atGateway).send(B, new FollowMessage.Probe(1));
        awaitConnection();

        first.close();
        assertEquals(new Change(B, false), atGateway.nextChange());
        nodeAt("127.0.0.22");
        publish("127.0.0.22");
        awaitConnection();
    }

    @Test
    void everyAddressIsTriedPastADeadOneAndAnotherNodes() throws Exception {
        publish("127.0.0.23", "127.0.0.24", "127.0.0.25");
        sandbox.node(Sandbox.LEDGER, Sandbox.A, sandbox.keyOfA, new Address("127.0.0.24", port), new Inbox());
        nodeAt("127.0.0.25");
        sandbox.sharingGateway(0, sandbox.gatewayKey, atGateway).send(B, new FollowMessage.Probe(1));
        awaitConnection();
    }
}
