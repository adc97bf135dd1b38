package meridian.client;

import java.util.List;
import meridian.protocol.proof.Restart;

/// The restart ceremonies that a gateway knows of. Each may use heights again, so whatever is derived from the ledger
/// holds only under the lineage in which it was read.
public record Lineage(List<Restart> ceremonies) {
    public int restarts() {
        return ceremonies.size();
    }

    /// The lowest height that may have been replaced since there were so many restarts, or one above all.
    public long firstReplacedSince(int restarts) {
        return ceremonies.stream()
                .skip(restarts)
                .mapToLong(Lineage::firstReplacedBy)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /// The number of the last restart that may have replaced this height, from 1, or 0 if none has.
    public int lastToReplace(long height) {
        int number = restarts();
        while (number > 0 && firstReplacedBy(ceremonies.get(number - 1)) > height) number--;
        return number;
    }

    /// Above a restart's roster even a block that its plan keeps may be the rival of a lost one, and after a fork a
    /// reader may have followed the other branch.
    private static long firstReplacedBy(Restart restart) {
        long undisputed = restart.order().undisputed().orElse(Long.MAX_VALUE);
        return Math.min(restart.rosterHeight(), undisputed) + 1;
    }
}
