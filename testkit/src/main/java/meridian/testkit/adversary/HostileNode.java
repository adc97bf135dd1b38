package meridian.testkit.adversary;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.node.NodeMain;
import meridian.node.NodeSettings;
import meridian.node.Ports;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.Receiver;
import meridian.protocol.roster.Roster;
import meridian.replica.port.Platform;
import meridian.transport.process.KeyFile;

/// The test kit's entry point for a node. It is the ordinary node, with the same arguments, until `meridian drill`
/// gives it an adversary.
public final class HostileNode implements Ports {
    private static final System.Logger LOG = System.getLogger(HostileNode.class.getName());
    private static final Duration POLL = Duration.ofMillis(50);

    private final Hijack hijack;
    private final Signer identity;
    private final Roster roster;
    private final DrillOrder orders;
    private String obeyed;

    private HostileNode(NodeSettings settings, Genesis genesis, DrillOrder orders) {
        this.hijack = new Hijack(settings.name(), genesis, Ed25519.SCHEME);
        this.identity = KeyFile.read(settings.identityKey());
        this.roster = genesis.roster();
        this.orders = orders;
        this.obeyed = latestOrder();
    }

    public static void main(String[] arguments) throws InterruptedException {
        NodeMain.run(arguments, (settings, genesis) -> {
            Path folder = Path.of(arguments[0]).toAbsolutePath().resolveSibling("");
            return new HostileNode(settings, genesis, new DrillOrder(folder));
        });
    }

    @Override
    public Platform wrap(Platform platform) {
        Platform wrapped = hijack.wrap(platform);
        platform.loop("drill").every(POLL, this::obey);
        return wrapped;
    }

    @Override
    public SignatureScheme wrap(SignatureScheme scheme) {
        return hijack.wrap(scheme);
    }

    @Override
    public Receiver wrap(Receiver receiver) {
        return hijack.wrap(receiver);
    }

    private void obey() {
        String order = latestOrder();
        if (order.isEmpty() || order.equals(obeyed)) return;
        obeyed = order;
        List<String> words = DrillOrder.wordsOf(order);
        try {
            Adversary adversary = Drills.parse(words, roster);
            if (adversary != null) adversary.steal(identity);
            hijack.become(adversary);
            LOG.log(Level.WARNING, "drill: " + String.join(" ", words));
            orders.confirm(order);
        } catch (IllegalArgumentException | IOException e) {
            LOG.log(Level.WARNING, "cannot follow the drill order: " + e.getMessage());
        }
    }

    private String latestOrder() {
        try {
            return orders.latest();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
