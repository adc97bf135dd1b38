package meridian.protocol.operation;

import java.util.Locale;

/// What a payee's acceptance leaves for the ledger to check, from version 5 of the rules: that no copy of the payment
/// has been credited since the payee looked.
///
/// @param seen the height through which the payee had every credit, and found no copy
/// @param branch on which that height lies: see `RulesStamp`
public record CopyCheck(long seen, long branch, Match match) {
    static final int BYTES = 2 * Long.BYTES + 1;

    /// Which credits under the same id are copies. Its position here is its code.
    public enum Match {
        /// Those of at least half of the amount, as for a payment with a UETR.
        HALF,
        /// Those of the same amount, as for one with only a `TxId`.
        EQUAL;

        static final Match[] BY_CODE = values();

        /// Both amounts are positive.
        public boolean isCopy(long credited, long offered) {
            return this == HALF ? credited >= offered - credited : credited == offered;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public CopyCheck {
        if (seen < 0) throw new IllegalArgumentException("a height is not negative");
    }
}
