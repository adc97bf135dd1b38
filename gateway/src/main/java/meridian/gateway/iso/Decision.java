package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;

import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// What a bank does about one transaction: see [Decider].
public sealed interface Decision {
    UUID id();

    /// It uses the id up.
    sealed interface Write extends Decision {
        /// What its [Seal] binds.
        Hash content();

        Instruction sent();

        /// Takes the names of what was [#sent].
        Operation operation(Seal seal, NamesLeft names);

        default Operation operation(Seal seal, Payers payers) {
            return operation(seal, new Kinship(sent(), payers).namesLeft());
        }
    }

    /// A transfer for which the payee's bank is not asked.
    record Pay(UUID id, Hash content, Instruction instruction) implements Write {
        @Override
        public Instruction sent() {
            return instruction;
        }

        private Reference reference(Seal seal, NamesLeft left, boolean isAccepted, boolean isBankTransfer) {
            Variants variants = instruction.variants();
            Seal.Names names = MeaningCheck.addedTo(left.paid(), variants.meanings(), seal);
            return IdentifierCheck.addedTo(
                    seal.paying(variants.version(), isAccepted, names), id, instruction.identity(), isBankTransfer);
        }

        @Override
        public Operation operation(Seal seal, NamesLeft names) {
            return new Operation.Transfer(
                    id,
                    requireNonNull(instruction.from()),
                    requireNonNull(instruction.to()),
                    instruction.amount(),
                    instruction.deadlineMs(),
                    reference(seal, names, false, false),
                    false);
        }
    }

    /// The payee's bank has named the account, and the ledger time by which it is to be paid.
    ///
    /// @param check what the payee has left for the ledger, or null
    record Accepted(
            Pay pay,
            AccountId to,
            long payByMs,
            boolean isBankTransfer,
            @Nullable CopyCheck check) implements Write {
        public Accepted(Pay pay, AccountId to, long payByMs, boolean isBankTransfer) {
            this(pay, to, payByMs, isBankTransfer, null);
        }

        /// Of any but a pacs.009.
        public Accepted(Pay pay, AccountId to, long payByMs) {
            this(pay, to, payByMs, false);
        }

        /// By a payee that had found no copy through this height. Nothing can be told of a payment with no name.
        public Accepted seenThrough(long height, long branch) {
            Identity identity = pay.instruction.identity();
            if (!identity.isNamed()) return this;
            var match = identity.hasUetr() ? CopyCheck.Match.HALF : CopyCheck.Match.EQUAL;
            return new Accepted(pay, to, payByMs, isBankTransfer, new CopyCheck(height, branch, match));
        }

        @Override
        public UUID id() {
            return pay.id;
        }

        @Override
        public Hash content() {
            return pay.content;
        }

        @Override
        public Instruction sent() {
            return pay.instruction;
        }

        @Override
        public Operation operation(Seal seal, NamesLeft names) {
            Instruction sent = pay.instruction;
            return new Operation.Transfer(
                    pay.id,
                    requireNonNull(sent.from()),
                    to,
                    sent.amount(),
                    payByMs,
                    pay.reference(seal, names, true, isBankTransfer),
                    false,
                    check);
        }
    }

    /// It cancels the id, and takes the transaction's names as a transfer does.
    sealed interface Rejection extends Write {
        String reason();

        @Override
        default Hash content() {
            return sent().content();
        }
    }

    /// The payee's bank has rejected it with this code.
    record Refused(UUID id, Instruction sent, String code) implements Rejection {
        @Override
        public String reason() {
            return Verdict.byPayee(code);
        }

        @Override
        public Operation operation(Seal seal, NamesLeft names) {
            return new Operation.Cancel(id, seal.refused(code, names.ended()));
        }
    }

    record Reject(UUID id, Instruction sent, Obstacle why) implements Rejection {
        /// An announcement leaves its names to its cover.
        public boolean takesNames() {
            return why != Obstacle.SETTLED_ELSEWHERE;
        }

        @Override
        public String reason() {
            return why.label();
        }

        @Override
        public Operation operation(Seal seal, NamesLeft names) {
            Reference head = seal.rejecting(why);
            return new Operation.Cancel(id, takesNames() ? Seal.ending(head, names.ended()) : head);
        }
    }

    /// Its id is used, by something that has not taken its names. So a copy could still pay, and a second cancel has to
    /// take them before it may be called rejected.
    ///
    /// @param then the answer once that is certified
    /// @param isFurther whether it is not the text that the id's own cancel has ended
    record Close(Settlement then, Instruction sent, boolean isFurther) implements Decision {
        @Override
        public UUID id() {
            return then.id();
        }

        public Close asFurther() {
            return new Close(then, sent, true);
        }

        public Operation operation(Payers payers) {
            Reference seal = Seal.ending(
                    Stored.closing(id()), new Kinship(sent, payers).namesLeft().ended());
            return new Operation.Cancel(
                    isFurther ? BookkeepingIds.ofClosing(id(), seal) : BookkeepingIds.ofClosing(id()), seal);
        }
    }

    /// What the ledger already holds is the answer.
    record Repeat(Settlement settlement) implements Decision {
        @Override
        public UUID id() {
            return settlement.id();
        }
    }

    record Wait(UUID id, Obstacle why) implements Decision {}
}
