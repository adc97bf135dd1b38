package meridian.client;

import java.util.Locale;
import meridian.protocol.vote.Outcome;

/// Which certificate an answer rests on. While at most f members lie, all three are final.
public enum Basis {
    /// The answer is not certified.
    NONE,
    /// An early certificate: all members but one have voted for the block and signed its result.
    VOTED,
    /// An early certificate: 2f+1 members are locked on the block and have signed its result.
    LOCKED,
    /// 2f+1 COMMITs, as in a receipt.
    COMMIT;

    private static final Basis[] ALL = values();

    private final String label = name().toLowerCase(Locale.ROOT);

    public static Basis of(Outcome.Grade grade) {
        return grade == Outcome.Grade.VOTED ? VOTED : LOCKED;
    }

    /// The basis with this [#label].
    ///
    /// @throws IllegalArgumentException if there is none
    public static Basis labelled(String label) {
        for (Basis basis : ALL) {
            if (basis.label.equals(label)) return basis;
        }
        throw new IllegalArgumentException("unknown certificate " + label);
    }

    public boolean isEarly() {
        return this == VOTED || this == LOCKED;
    }

    /// The stable spelling in files and APIs.
    public String label() {
        return label;
    }
}
