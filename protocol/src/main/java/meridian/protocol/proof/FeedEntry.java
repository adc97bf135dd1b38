package meridian.protocol.proof;

import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Reader;

/// One thing that happened to one of a bank's accounts, or the end of a business day.
///
/// @param index the operation's position in its block. Expiries, then the end of a day, follow the last operation.
///     When both accounts are at one bank, its feed has two entries with one index, the payer's first.
/// @param payee whether the bank's account is on the receiving side
/// @param id the operation's; for everything about a hold, that of the operation that placed it
/// @param counterparty the other account; for an issue or a redemption, the same as `account`
/// @param amount in minor units; for [Event#DAY_CLOSED], which has no accounts, the day's number
/// @param balance the account's, just after this entry, held money included
/// @param expiresMs for [Event#HOLD_PLACED]; otherwise [Operation#NO_DEADLINE]
/// @param timeMs ledger time in its block; [#NO_TIME] before version 3 of the rules
public record FeedEntry(
        long height,
        int index,
        Event event,
        boolean payee,
        UUID id,
        AccountId account,
        AccountId counterparty,
        long amount,
        long balance,
        long expiresMs,
        Reference reference,
        long timeMs) {
    public static final long NO_TIME = 0;

    /// An event's position here is its code.
    public enum Event {
        TRANSFER,
        HOLD_PLACED,
        HOLD_POSTED,
        HOLD_VOIDED,
        HOLD_EXPIRED,
        ISSUE,
        REDEEM,
        DAY_CLOSED;

        private static final Event[] BY_CODE = values();

        /// Whether the entry is a debit or a credit.
        public boolean movesMoney() {
            return this == TRANSFER || this == HOLD_POSTED || this == ISSUE || this == REDEEM;
        }
    }

    /// What the entry added to the balance: negative for a debit, and zero if no money moved.
    public long change() {
        if (!event.movesMoney()) return 0;
        return payee ? amount : -amount;
    }

    /// Reads what [FeedEntries] wrote.
    static FeedEntry read(Reader in, long height, long timeMs) {
        int index = in.u32();
        Event event = in.oneOf(Event.BY_CODE);
        return new FeedEntry(
                height,
                index,
                event,
                in.bool(),
                new UUID(in.i64(), in.i64()),
                AccountId.ofKey(in.i64()),
                AccountId.ofKey(in.i64()),
                in.u64(),
                in.u64(),
                event == Event.HOLD_PLACED ? in.u64() : Operation.NO_DEADLINE,
                Reference.read(in),
                timeMs);
    }
}
