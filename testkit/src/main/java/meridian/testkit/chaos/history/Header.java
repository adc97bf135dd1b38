package meridian.testkit.chaos.history;

import java.util.List;

/// What is needed to read a record.
///
/// @param tag the upper half of this run's transfer ids
/// @param openingHeight that of the opening balances
/// @param injectsFaults whether the events tell of every fault
/// @param gateways the names of each bank's gateway processes
public record Header(
        int version,
        long seed,
        long tag,
        long startEpochMillis,
        long openingHeight,
        boolean injectsFaults,
        List<String> banks,
        List<List<String>> gateways,
        String currency,
        int decimals) {
    public static final int VERSION = 5;
}
