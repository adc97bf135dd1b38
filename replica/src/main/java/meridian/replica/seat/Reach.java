package meridian.replica.seat;

import java.util.List;
import java.util.function.LongSupplier;
import meridian.protocol.message.ClientMessage.Polled;
import meridian.protocol.proof.BankState;
import org.jspecify.annotations.Nullable;

/// What a member tells a gateway's poll: a height at or above every certificate that it has signed for. It must be
/// raised before a result is signed. Thread-safe.
///
/// A block with an OUTCOME may be dropped, and a read would then wait for a height that is slow to come. So OUTCOMEs
/// count only up to the height that the key still backs, which falls when a later view starts lower.
final class Reach {
    private long epoch;
    private long executedHeight = -1;
    private List<BankState> banks = List.of();
    private long outcomeEpoch;
    private long outcomeHeight;
    private LongSupplier backedHeight = () -> 0;

    /// The member takes a seat, in which an earlier life may have signed OUTCOMEs for all that it backs.
    synchronized void seated(long seatEpoch, LongSupplier backed) {
        outcomeEpoch = seatEpoch;
        outcomeHeight = backed.getAsLong();
        backedHeight = backed;
    }

    /// The member has signed no COMMIT above this height, and none that ends this epoch.
    synchronized void executed(long inEpoch, long height, List<BankState> banksThen) {
        banks = banksThen;
        epoch = inEpoch;
        executedHeight = height;
    }

    synchronized void vouches(long inEpoch, long height) {
        if (inEpoch == outcomeEpoch) outcomeHeight = Math.max(outcomeHeight, height);
    }

    synchronized @Nullable Polled answer(long poll, int bank) {
        if (executedHeight < 0) return null;
        long early = outcomeEpoch == epoch ? Math.min(outcomeHeight, backedHeight.getAsLong()) : 0;
        BankState state = bank < banks.size() ? banks.get(bank) : BankState.NEW;
        return new Polled(
                poll, epoch, Math.max(executedHeight, early), state.head().opening());
    }
}
