package meridian.gateway.iso;

import java.time.Duration;

/// Between whom, where and by when a transaction says that its money is to move. All of it is [Content].
///
/// @param payerAgent `InstgAgt` where the transaction or its header gives one, and else the debtor's agent
/// @param payeeAgent likewise `InstdAgt`, or the creditor's agent
/// @param settlesElsewhere whether a cover payment moves the money
/// @param instantSince when the debtor's agent accepted it, if it is an instant payment; else empty
public record Route(
        Customer debtor,
        Customer creditor,
        Agent payerAgent,
        Agent payeeAgent,
        boolean settlesElsewhere,
        String instantSince,
        Haste haste) {

    /// What a transaction says of its urgency.
    public enum Haste {
        INSTANT,
        UNMARKED,
        NOT_URGENT
    }
    /// SCT Inst gives 7 s for the answer, and has the payer refunded after 10 s.
    public static final Duration INSTANT_LIMIT = Duration.ofSeconds(7);

    /// The period that the transaction's own times give, ended by the limit of an instant payment.
    Period limit(Period period, Duration instantLimit) {
        return period.expiringAfter(instantSince, instantLimit.toMillis());
    }
}
