package meridian.cli.layout;

import java.util.List;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.protocol.roster.Roster;

/// How many banks and processes a sandbox has.
///
/// @param governors how many of the banks, from the first, govern and own the nodes
/// @param spares each gateway process has a twin, which gives its banks a second gateway
public record Size(
        int banks,
        int governors,
        int cores,
        int standbys,
        int watchers,
        int gateways,
        boolean spares,
        BankShares shares) {
    public static final int USUAL_BANKS = 30;
    public static final int USUAL_CORES = 7;

    /// So that a cluster fits in a thousand ports.
    private static final int MAX_PROCESSES = 333;

    public Size {
        require(banks >= 1 && banks <= Roster.MAX_BANKS, "there are 1 to " + Roster.MAX_BANKS + " banks");
        require(
                governors >= 1 && governors <= Math.min(banks, Roster.MAX_GOVERNORS),
                "1 to " + Math.min(banks, Roster.MAX_GOVERNORS) + " of the banks govern");
        require(cores >= 4 && cores % 3 == 1, "a committee has 3f+1 members: 4, 7, 10 and so on");
        require(standbys >= 0 && watchers >= 0, "the number of standbys or watchers cannot be negative");
        require(
                (long) cores + standbys <= governors,
                "each core node and standby needs a bank of its own, of " + governors
                        + (governors < banks ? " that govern; see --governors" : ""));
        require(gateways >= 1 && gateways <= banks, "there is at least one gateway, and at most one for each bank");
        long processes = (long) cores + standbys + watchers + (spares ? 2L : 1L) * gateways;
        require(processes <= MAX_PROCESSES, "a sandbox has at most " + MAX_PROCESSES + " processes");
    }

    /// From `B01`, with enough digits that they sort by number.
    List<String> bankNames() {
        String pattern = "B%0" + Math.max(2, Integer.toString(banks).length()) + "d";
        return IntStream.rangeClosed(1, banks).mapToObj(pattern::formatted).toList();
    }

    private static void require(boolean condition, String rule) {
        if (!condition) throw new CommandFailure(rule);
    }
}
