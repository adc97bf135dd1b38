package meridian.client;

import java.util.Locale;

/// Where a gateway stands. Only one gateway of a bank is [#WRITING] at a time.
public enum GatewayState {
    /// Indexing the bank's chain and having its opening batch certified. Writes wait.
    OPENING,
    WRITING,
    /// Follows the bank's chain, ready to take over. Writes are answered `pending`.
    SPARE,
    /// Another gateway took over. This one follows the chain like a spare.
    SUPERSEDED,
    /// Holds proof that the ledger forked, and stays so across restarts.
    HALTED,
    /// Closed, or its disk failed.
    STOPPED;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
