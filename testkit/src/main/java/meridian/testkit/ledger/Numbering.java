package meridian.testkit.ledger;

import meridian.protocol.operation.AccountId;

/// Ways in which a bank may number its accounts.
enum Numbering {
    /// 1, 2, 3 and so on.
    DENSE,
    /// Scattered over all 48 bits.
    SPARSE,
    /// Equal in their lowest 24 bits, which is what defeats a simple hash table.
    COLLIDING,
    /// Dense but for one gap after the first. Every guess of an account's place is then plausible, and wrong.
    MISLEADING;

    /// Odd, so that multiplying by it permutes the account numbers.
    private static final long SCATTER = 0x9E37_79B9_7F4BL;

    /// Distinct for ordinals from 1 to 2^24 - 1.
    long number(long ordinal) {
        return switch (this) {
            case DENSE -> ordinal;
            case SPARSE -> AccountId.numberOf(ordinal * SCATTER);
            case COLLIDING -> ordinal << 24;
            case MISLEADING -> ordinal == 1 ? 1 : ordinal + 100;
        };
    }
}
