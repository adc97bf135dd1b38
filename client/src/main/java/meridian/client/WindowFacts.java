package meridian.client;

import meridian.protocol.proof.RulesStamp;

/// What a certificate proves about the ledger's window of recent credits. The block after `height` goes by it.
///
/// @param floor the lowest height that an acceptance may have seen
/// @param credits how many of this bank's sealed transfers the window lists. All lie above the floor
/// @param quota how many it may list
/// @param batches the length of the bank's chain, so that a writer knows which of its own are counted
public record WindowFacts(long height, RulesStamp stamp, long floor, long credits, long quota, long batches) {}
