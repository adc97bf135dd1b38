package meridian.gateway.iso;

import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Reference;

/// The ids of the cancels by which a bank's gateways tell each other, and their successors, what no disk may lose.
public final class BookkeepingIds {
    private BookkeepingIds() {}

    /// One of the row of ids by which a payee reserves a payment for one payer, from 1.
    public static UUID ofReservation(UUID payment, int place) {
        return Ids.derived(
                Sha256.of("reservation/1", out -> out.text(payment.toString()).u32(place)));
    }

    /// Is used once this payer's offer of this id is known to have ended unpaid.
    public static UUID ofRelease(int payer, UUID offered) {
        return Ids.derived(Sha256.of("released-offer/1", out -> out.u16(payer).text(offered.toString())));
    }

    /// Is used once the names are taken of a payment whose id was cancelled without them.
    public static UUID ofClosing(UUID payment) {
        return Ids.derived(Sha256.of("closing/1", out -> out.text(payment.toString())));
    }

    /// The same for a further text under that id.
    ///
    /// @param seal of that closing, with the text's names
    static UUID ofClosing(UUID payment, Reference seal) {
        return Ids.derived(Sha256.of(
                "further-closing/1", out -> out.text(payment.toString()).put(seal)));
    }

    /// Is used once the bank's queue may go on after the restart ceremony with this order.
    public static UUID ofQueueRelease(Hash restart) {
        return Ids.derived(Sha256.of("queue-release/1", restart));
    }

    /// Is used once the message of this transfer is safe.
    public static UUID ofKeptMessage(UUID transfer) {
        return Ids.derived(Sha256.of("kept-message/1", out -> out.text(transfer.toString())));
    }
}
