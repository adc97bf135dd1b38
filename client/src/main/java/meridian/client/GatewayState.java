package meridian.client;

import java.util.Locale;

/// Where a gateway stands. Only one gateway of a bank is [#WRITING] at a time.
public enum GatewayState {
    /// Indexing the bank's chain and having its opening batch certified. Writes wait.
    OPENING,
    WRITING,
    /// Follows the bank's chain, forwards calls to the writer, and takes over if that fails.
    SPARE,
    /// A spare that was the writer until another gateway took over.
    SUPERSEDED,
    /// Holds proof that the ledger forked, and stays so across restarts.
    HALTED,
    /// Closed, or its disk failed.
    STOPPED;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
