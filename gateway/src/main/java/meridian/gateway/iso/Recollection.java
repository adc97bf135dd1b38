package meridian.gateway.iso;

import org.jspecify.annotations.Nullable;

/// What one request shares with others that send the same transactions: see [FinalAnswers].
public interface Recollection {
    /// For transactions that are paid unasked, which the index of ids replays.
    Recollection NONE = new Recollection() {};

    /// Null if no final answer is known that this request may be given.
    default @Nullable Settlement recall(Instruction sent) {
        return null;
    }

    /// Keeps a final answer. In place of any other it returns the final one, if that is known.
    default Settlement keep(Instruction sent, Settlement found) {
        return found;
    }

    /// The same for a return. One that is paid is final only once its message is on two disks.
    default Settlement keep(Return sent, Settlement found) {
        return found;
    }
}
