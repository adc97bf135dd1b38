package meridian.protocol.message;

/// Each lane has its own connection and queue, so that a vote never waits behind bulk data.
public enum Lane {
    /// Small and urgent: proposals, votes, results.
    VOTES,
    /// Batches and live blocks.
    DATA,
    /// Catching up, which yields to everything else.
    BULK,
    /// Gateways' questions and their answers, for which no payment waits.
    QUERIES
}
