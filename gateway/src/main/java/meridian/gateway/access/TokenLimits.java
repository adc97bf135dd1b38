package meridian.gateway.access;

import java.util.Set;

/// What a token may do with its bank's money. Amounts are in minor units.
///
/// @param accounts the numbers of those on which it may act, or empty for all
/// @param maxAmount of one payment, or [#NO_MOST]
/// @param maxPerDay over all the bank's gateways, or [#NO_MOST]
public record TokenLimits(Set<Long> accounts, long maxAmount, long maxPerDay) {
    public static final long NO_MOST = Long.MAX_VALUE;
    public static final TokenLimits NONE = new TokenLimits(Set.of(), NO_MOST, NO_MOST);

    public TokenLimits {
        accounts = Set.copyOf(accounts);
        if (maxAmount < 0 || maxPerDay < 0) throw new IllegalArgumentException("a limit is not below zero");
    }

    public boolean isAny() {
        return !equals(NONE);
    }

    public boolean allows(long account) {
        return accounts.isEmpty() || accounts.contains(account);
    }
}
