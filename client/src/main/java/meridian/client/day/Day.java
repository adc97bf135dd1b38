package meridian.client.day;

/// A closed business day, or a stretch that ends in the open one. It holds the blocks from `firstHeight` to
/// `lastHeight`.
///
/// @param asOf the certified height at which it was read
public record Day(long number, long firstHeight, long lastHeight, long asOf) {}
