package meridian.testkit.ledger;

import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountLeaf;

/// Ways in which a bank may number its accounts.
enum Numbering {
    /// 1, 2, 3 and so on.
    DENSE,
    /// Scattered over all 48 bits.
    SPARSE,
    /// Equal in their lowest 24 bits, which is what defeats a simple hash table.
    COLLIDING,
    /// Dense but for one gap in every leaf, so that no account's place follows from its number.
    GAPPED;

    /// Odd, so that multiplying by it permutes the account numbers.
    private static final long SCATTER = 0x9E37_79B9_7F4BL;

    /// Distinct for ordinals from 1 to 2^24 - 1.
    long number(long ordinal) {
        return switch (this) {
            case DENSE -> ordinal;
            case SPARSE -> AccountId.numberOf(ordinal * SCATTER);
            case COLLIDING -> ordinal << 24;
            case GAPPED -> ordinal + ordinal / AccountLeaf.CAPACITY;
        };
    }
}
