package meridian.gateway.letter;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import meridian.client.core.Gateway;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;

/// Logs the letters that a gateway cannot read. Another bank has written each, so whatever goes
/// wrong with one costs that letter alone, and its sender takes it for silence. It belongs to the exchange's loop.
public final class Unreadable {
    private static final System.Logger LOG = System.getLogger(Unreadable.class.getName());

    /// For each sender, who could otherwise fill the log.
    private static final Duration QUIET = Duration.ofSeconds(10);

    private static final int MOST_QUOTED = 200;

    private final Gateway gateway;
    private final Loop loop;
    private final Set<Integer> named = new HashSet<>();

    public Unreadable(Gateway gateway, Loop loop) {
        this.gateway = gateway;
        this.loop = loop;
    }

    public void report(int sender, RuntimeException cause) {
        log("has dropped", sender, cause);
    }

    /// Of the letter of a credit, which goes to the inbox all the same.
    public void reportHandedOn(int sender, RuntimeException cause) {
        log("hands its system", sender, cause);
    }

    private void log(String what, int sender, RuntimeException cause) {
        if (!named.add(sender)) return;
        loop.after(QUIET, () -> named.remove(sender));
        // It may quote the letter.
        String why = cause.toString().replaceAll("\\p{C}", " ");
        LOG.log(
                Level.WARNING,
                "%s %s a letter from %s that it cannot read: %s"
                        .formatted(
                                nameOf(gateway, gateway.bank()),
                                what,
                                nameOf(gateway, sender),
                                why.substring(0, Math.min(why.length(), MOST_QUOTED))));
    }

    /// Also of a bank that the gateway has yet to hear of, or whose admission a ceremony has voided.
    public static String nameOf(Gateway gateway, int bank) {
        Roster roster = gateway.roster();
        return roster.hasBank(bank) ? roster.nameOfBank(bank) : "bank " + bank;
    }
}
