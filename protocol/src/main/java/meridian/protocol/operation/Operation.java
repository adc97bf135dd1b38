package meridian.protocol.operation;

import java.util.UUID;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// One request of a bank, named by that bank and [#id]. Amounts are in minor units and times in
/// milliseconds of ledger time. Code that runs per transfer uses [OperationCursor] instead.
public sealed interface Operation {
    /// The deadline of a transfer that has none.
    long NO_DEADLINE = Long.MAX_VALUE;

    UUID id();

    Kind kind();

    /// Moves money out of one of the bank's own accounts.
    ///
    /// @param deadlineMs declined in a block whose time is later
    /// @param linked this and the next transfer of the batch both apply, or neither does
    /// @param check only with a long seal, and outside any linked group
    record Transfer(
            UUID id,
            AccountId from,
            AccountId to,
            long amount,
            long deadlineMs,
            Reference reference,
            boolean linked,
            @Nullable CopyCheck check)
            implements Operation {
        public Transfer {
            if (check != null && (linked || !reference.isLongSeal()))
                throw new IllegalArgumentException("a checked transfer has a long seal, and is not linked");
        }

        public Transfer(
                UUID id,
                AccountId from,
                AccountId to,
                long amount,
                long deadlineMs,
                Reference reference,
                boolean linked) {
            this(id, from, to, amount, deadlineMs, reference, linked, null);
        }

        public Transfer(UUID id, AccountId from, AccountId to, long amount) {
            this(id, from, to, amount, NO_DEADLINE, Reference.NONE, false);
        }

        /// The same payment, which the ledger declines if its payee has just been credited with a copy.
        public Transfer checkedBy(CopyCheck accepted) {
            return new Transfer(id, from, to, amount, deadlineMs, reference, linked, accepted);
        }

        @Override
        public Kind kind() {
            return Kind.TRANSFER;
        }
    }

    /// Uses up an id without paying.
    ///
    /// @param reference what is being rejected. With none, the cancel is of whatever else has this id
    record Cancel(UUID id, Reference reference) implements Operation {
        public Cancel(UUID id) {
            this(id, Reference.NONE);
        }

        @Override
        public Kind kind() {
            return Kind.CANCEL;
        }
    }

    /// Opens, freezes, unfreezes or closes one of the bank's own accounts.
    record AccountChange(Kind kind, UUID id, AccountId account) implements Operation {
        public AccountChange {
            requireKind(kind, Kind.OPEN, Kind.FREEZE, Kind.UNFREEZE, Kind.CLOSE);
        }
    }

    /// Reserves money until the payee's bank decides, or until a block's time is past `expiresMs`.
    record Hold(UUID id, AccountId from, AccountId to, long amount, long expiresMs, Reference reference)
            implements Operation {
        @Override
        public Kind kind() {
            return Kind.HOLD;
        }
    }

    /// The payee's bank posts or voids a hold. It repeats the hold's terms, so that its receipt says
    /// what moved.
    ///
    /// @param reference none, or the hold's own, which the receipt then shows too
    record HoldDecision(Kind kind, UUID id, UUID holdId, AccountId from, AccountId to, long amount, Reference reference)
            implements Operation {
        public HoldDecision(Kind kind, UUID id, UUID holdId, AccountId from, AccountId to, long amount) {
            this(kind, id, holdId, from, to, amount, Reference.NONE);
        }

        public HoldDecision {
            requireKind(kind, Kind.POST_HOLD, Kind.VOID_HOLD);
        }
    }

    /// Issues money into, or redeems it from, one of the bank's own accounts; or approves that another bank
    /// does so on exactly these terms.
    ///
    /// @param reference the outside settlement, which counts once
    /// @param consent only for an approval, which counts only with one from version 2 of the rules on
    record Funding(
            Kind kind,
            UUID id,
            AccountId account,
            long amount,
            Reference reference,
            @Nullable Consent consent) implements Operation {
        public Funding(Kind kind, UUID id, AccountId account, long amount, Reference reference) {
            this(kind, id, account, amount, reference, null);
        }

        public Funding {
            requireKind(kind, Kind.APPROVE_ISSUE, Kind.APPROVE_REDEEM, Kind.ISSUE, Kind.REDEEM);
            if (reference.isEmpty()) throw new IllegalArgumentException("a settlement reference is required");
            if (consent != null) requireKind(kind, Kind.APPROVE_ISSUE, Kind.APPROVE_REDEEM);
        }

        /// What a treasury key signs to approve this. The roster must have the account's bank.
        public Consent.Terms terms(Roster roster, long expiresMs) {
            return new Consent.Terms(
                    kind, account.format(roster.bank(account.bank()).name()), amount, reference, expiresMs);
        }

        /// This approval under a bank's treasury key.
        public Funding signedBy(Signer treasury, long expiresMs, Roster roster, SigningDomain domain) {
            return new Funding(
                    kind,
                    id,
                    account,
                    amount,
                    reference,
                    terms(roster, expiresMs).signedBy(treasury, domain));
        }
    }

    /// The bank's vote to close the business day with this number. The first day is 1.
    record CloseDay(UUID id, long day) implements Operation {
        @Override
        public Kind kind() {
            return Kind.CLOSE_DAY;
        }
    }

    private static void requireKind(Kind kind, Kind... allowed) {
        for (Kind candidate : allowed) {
            if (kind == candidate) return;
        }
        throw new IllegalArgumentException("these fields do not fit the kind " + kind.label());
    }
}
