package meridian.gateway.iso;

import java.util.List;
import java.util.UUID;

/// All that a [Decider] asks about what the releases up to 5.0.0 have settled. The answers are places to look and
/// doubts, so they can make a bank repeat an answer or hold a transaction, and never pay one.
public interface EarlierReleases {
    /// Under which they settled this very text, the one that it had then first. Empty if they can have settled none.
    List<UUID> formerIdsOf(Identity identity);

    /// Where the bank's index of ids may have what they paid of its original, beside its [Kinship].
    List<Kin> kinInIndex(Instruction sent);

    /// The same in the bank's feed. Empty if it is dated after all that they can have paid.
    List<Kin> kinInFeed(Instruction sent);

    /// Whether they may have paid it in a way that no look would find.
    boolean mayHavePaidUnseen(Identity identity);

    /// Whether it is from the time when a seal covered the `MsgId`, so that it may be of this very content and yet not
    /// match.
    boolean isOld(Stored stored);

    /// Whether an [old][#isOld] rejection holds, because no other bank or id can have paid the transaction then.
    ///
    /// @param isSealed whether its seal is of this very text
    /// @param isPayer whether this bank is its payer today
    boolean upholds(Stored rejection, Identity identity, boolean isSealed, boolean isPayer);

    /// Whether a transfer with no seal, which has its amount and accounts, is this very transaction.
    boolean paidWithNoSeal(Instruction sent, Stored transfer);

    /// Whether any answer depends on which spellings of agents the bank won at that time.
    boolean restsOnClaim(Identity identity);
}
