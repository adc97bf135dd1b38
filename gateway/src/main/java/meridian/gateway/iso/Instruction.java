package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// All that a [Settler] needs of a transaction. Without an obstacle it has both accounts and an amount.
///
/// @param content the hash of all that the transaction says
/// @param amount in minor units, or 0 if the ledger cannot express it
/// @param obstacle null if it can be sent as a transfer
/// @param firstTwin if it is one of several [Twins], the id of the first
/// @param identifiers if its id is the first that is derived from them, its identifiers, a line for each; else empty
/// @param agent its debtor's, unless it is settled that this bank answers for it: see [AgentRegister]
public record Instruction(
        UUID id,
        Hash content,
        Variants variants,
        @Nullable AccountId from,
        @Nullable AccountId to,
        long amount,
        long deadlineMs,
        @Nullable Obstacle obstacle,
        @Nullable UUID firstTwin,
        String identifiers,
        @Nullable Agent agent) {
    /// Of a transaction that has no [Variants], and is this bank's.
    public Instruction(
            UUID id,
            Hash content,
            @Nullable AccountId from,
            @Nullable AccountId to,
            long amount,
            long deadlineMs,
            @Nullable Obstacle obstacle,
            @Nullable UUID firstTwin,
            String identifiers) {
        this(id, content, Variants.NONE, from, to, amount, deadlineMs, obstacle, firstTwin, identifiers, null);
    }

    /// What settles it: a transfer, or with an obstacle a cancel.
    public Operation operation(Seal seal) {
        if (obstacle != null) return new Operation.Cancel(id, seal.rejecting(obstacle));
        return new Operation.Transfer(
                id,
                requireNonNull(from),
                requireNonNull(to),
                amount,
                deadlineMs,
                seal.paying(variants.version()),
                false);
    }

    /// What a bank that does not pay this first twin sends in its place, to learn whose ids the later ones are.
    public Instruction atAnotherBank(boolean isPayerKnown) {
        Obstacle found = isPayerKnown ? Obstacle.PAID_BY_ANOTHER_BANK : Obstacle.UNKNOWN_PAYER_BANK;
        return new Instruction(
                id, content, variants, null, null, amount, deadlineMs, found, firstTwin, identifiers, agent);
    }

    /// What asks a bank what has become of this transaction there. It pays nothing.
    public Instruction asQuestion(Obstacle why) {
        return new Instruction(
                id, content, variants, null, null, amount, deadlineMs, why, firstTwin, identifiers, agent);
    }

    /// What shows this twin in its place, in a request that does not settle it.
    ///
    /// @param leavesOutMore whether it is the last for which the request has room
    public Instruction sentApart(boolean leavesOutMore) {
        Obstacle why = leavesOutMore ? Obstacle.MORE_SENT_APART : Obstacle.SENT_APART;
        return new Instruction(id, content, from, to, amount, deadlineMs, why, null, "");
    }

    static boolean leaveOutTwins(List<Instruction> request) {
        return request.stream().anyMatch(each -> each.obstacle == Obstacle.MORE_SENT_APART);
    }

    /// For the bank that answers for it.
    Instruction asOwn() {
        return (obstacle == Obstacle.FOREIGN_ACCOUNT || isStandIn() ? with(Obstacle.DEBTOR_MOVED) : this)
                .withoutAgent();
    }

    /// Whether it only takes the id of another bank's first twin.
    boolean isStandIn() {
        return obstacle == Obstacle.PAID_BY_ANOTHER_BANK;
    }

    Instruction withoutAgent() {
        return new Instruction(
                id, content, variants, from, to, amount, deadlineMs, obstacle, firstTwin, identifiers, null);
    }

    /// So that [Twins] does not reject it.
    Instruction apartFromEarlierTwins() {
        UUID first = isFirstTwin() ? id : null;
        return new Instruction(
                id, content, variants, from, to, amount, deadlineMs, obstacle, first, identifiers, agent);
    }

    boolean isFirstTwin() {
        return id.equals(firstTwin);
    }

    Instruction with(Obstacle found) {
        return new Instruction(
                id, content, variants, from, to, amount, deadlineMs, found, firstTwin, identifiers, agent);
    }
}
