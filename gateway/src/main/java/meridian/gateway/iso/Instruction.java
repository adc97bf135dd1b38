package meridian.gateway.iso;

import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// All that a [Settler] needs of a transaction. Without an obstacle it has both accounts and an amount.
///
/// @param content the hash of all that the transaction says
/// @param amount in minor units, or 0 if the ledger cannot express it
/// @param obstacle null if it can be sent as a transfer
/// @param firstTwin if it is one of several [Twins], the id of the first
public record Instruction(
        UUID id,
        Hash content,
        @Nullable AccountId from,
        @Nullable AccountId to,
        long amount,
        long deadlineMs,
        @Nullable Obstacle obstacle,
        @Nullable UUID firstTwin) {
    Instruction with(Obstacle found) {
        return new Instruction(id, content, from, to, amount, deadlineMs, found, firstTwin);
    }
}
