package meridian.gateway.limit;

import java.util.UUID;
import meridian.protocol.operation.AccountId;

/// Money that an operation would move or tie up.
///
/// @param id under which that operation is signed
/// @param amount 0 where it only acts on the account
/// @param isLinked whether it is admitted only together with the next
public record Debit(UUID id, AccountId from, long amount, boolean isLinked) {
    public Debit(UUID id, AccountId from, long amount) {
        this(id, from, amount, false);
    }
}
