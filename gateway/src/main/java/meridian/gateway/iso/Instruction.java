package meridian.gateway.iso;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// All that a [Settler] needs of a transaction. Without an obstacle it has both accounts and an amount.
///
/// @param content the hash of all that the transaction says
/// @param formerContent the same as releases up to 3.0.0 had it: with no UETR, that covers `MsgId` and its twins
/// @param amount in minor units, or 0 if the ledger cannot express it
/// @param obstacle null if it can be sent as a transfer
/// @param payeeBank negative if it is not known. An offer has it before it has an account
public record Instruction(
        Identity identity,
        Twins twins,
        Hash content,
        Hash formerContent,
        Variants variants,
        @Nullable AccountId from,
        @Nullable AccountId to,
        long amount,
        long deadlineMs,
        @Nullable Obstacle obstacle,
        int payeeBank) {
    public Instruction(
            Identity identity,
            Twins twins,
            Hash content,
            Hash formerContent,
            Variants variants,
            @Nullable AccountId from,
            @Nullable AccountId to,
            long amount,
            long deadlineMs,
            @Nullable Obstacle obstacle) {
        this(
                identity,
                twins,
                content,
                formerContent,
                variants,
                from,
                to,
                amount,
                deadlineMs,
                obstacle,
                to == null ? Payers.NONE : to.bank());
    }

    /// Whether another transaction of its message has the same derived id.
    ///
    /// @param crowd the number of its own among the [Crowds], if it is in one
    public record Twins(boolean byId, boolean byTidyId, long crowd) {
        public static final Twins NONE = new Twins(false, false, Crowds.NONE);
    }

    /// All that a seal of this transaction may bind.
    public List<Hash> contents() {
        return Stream.concat(Stream.of(content, formerContent), variants.contents().stream())
                .distinct()
                .toList();
    }

    Instruction inCrowd(long number) {
        return changed(identity, new Twins(twins.byId, twins.byTidyId, number), deadlineMs);
    }

    /// Of a transaction that was read alone, with what the rest of its document said of it.
    public Instruction asPartOf(boolean isFlagged, Twins others) {
        var whole = new Identity(
                identity.uetr(),
                identity.identifiers(),
                identity.place(),
                identity.debtorAgent(),
                identity.payerAgent(),
                identity.date(),
                identity.hiddenDate(),
                identity.created(),
                isFlagged);
        return changed(whole, others, deadlineMs);
    }

    public Instruction until(long otherDeadlineMs) {
        return changed(identity, twins, otherDeadlineMs);
    }

    public Instruction stoppedBy(Obstacle found) {
        return with(from, to, found);
    }

    private Instruction changed(Identity named, Twins beside, long untilMs) {
        return new Instruction(
                named, beside, content, formerContent, variants, from, to, amount, untilMs, obstacle, payeeBank);
    }

    public Instruction with(@Nullable AccountId newFrom, @Nullable AccountId newTo, @Nullable Obstacle found) {
        return new Instruction(
                identity,
                twins,
                content,
                formerContent,
                variants,
                newFrom,
                newTo,
                amount,
                deadlineMs,
                found,
                newTo == null ? payeeBank : newTo.bank());
    }
}
