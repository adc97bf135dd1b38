package meridian.gateway.payer;

import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.limit.Debit;

/// What a [PaymentMachine] waits for. To enter a state is to ask its one question, and one [PaymentEvent] answers
/// that. So no answer can come late or twice.
sealed interface PaymentState {
    /// What a look at the ledger is for, and so what follows unless it finds the answer.
    enum Goal {
        /// A search among the payments of earlier releases, and then [#ACT].
        SEARCH,
        /// The offer, or the submission.
        ACT,
        /// It is not to be submitted, so the ids are looked at again at the newest height.
        CONCLUDE,
        /// That an id is unused holds only at that height, and the answer then says why it was not paid.
        GIVE_UP,
        /// The rejection that is already known, which must still warn of what has paid under another id.
        WARN
    }

    /// Whether an operation of it may still be signed, or has no answer yet.
    default boolean mayWrite() {
        return switch (this) {
            case Glancing each -> each.goal == Goal.SEARCH;
            case Looking each -> each.goal == Goal.SEARCH;
            case Fetching each -> each.goal == Goal.SEARCH || each.goal == Goal.ACT;
            case New _, Searching _, Counting _, Confirming _, Asking _, Saving _, Submitted _ -> true;
            case Behind _, Closing _, Doubting _, Telling _, Ended _, Broken _ -> false;
        };
    }

    /// Its turn to begin.
    record New() implements PaymentState {}

    /// The end of its file's submissions, which may use its ids.
    record Behind() implements PaymentState {}

    /// Whether any of these ids is used, and so a look is worth its trip.
    ///
    /// @param isLocal whether what this gateway knows will do
    record Glancing(Goal goal, List<UUID> ids, boolean isLocal) implements PaymentState {}

    /// Which of all its ids the bank has used.
    record Looking(Goal goal) implements PaymentState {}

    /// Which of these keys the payments of earlier releases have.
    record Searching(List<UUID> keys) implements PaymentState {}

    /// What these ids hold.
    record Fetching(Goal goal, List<UUID> ids) implements PaymentState {}

    /// Whether the message of a transfer that has paid was ever on two disks.
    record Doubting(Settlement paid) implements PaymentState {}

    /// Whether its token's limits admit it.
    record Counting(Decision.Pay pay, Debit debit) implements PaymentState {}

    /// A roster that is no older than its call. Only that may call its payee suspended, which rejects it for good.
    record Confirming(Decision.Pay pay) implements PaymentState {}

    /// The payee's verdict, or why there is none. [Offers] has it meanwhile, queued or on offer.
    record Asking(Decision.Pay pay, Seal seal, long deadlineMs) implements PaymentState {}

    /// The disk, which must have the message of a pacs.009 or a return before its transfer is signed.
    record Saving(Decision.Accepted transfer, Seal seal) implements PaymentState {}

    /// The ledger's answer.
    record Submitted(SealedWrite write) implements PaymentState {}

    /// The ledger's answer to the cancel that takes its names. That pays nothing, so it keeps no order.
    record Closing(Decision.Close close, SealedWrite write) implements PaymentState {}

    /// A second disk for the message of a pacs.009 that has paid.
    record Telling(Settlement paid) implements PaymentState {}

    record Ended(Settlement settlement) implements PaymentState {}

    /// A defect has ended it, and fails its calls.
    record Broken(RuntimeException cause) implements PaymentState {}
}
