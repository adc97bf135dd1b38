package meridian.gateway.payer;

import java.util.function.Consumer;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.protocol.crypto.Hash;

/// Keeps the message of a pacs.009, which its payee's system gets only once it is paid. No call may block, and each
/// callback is run once, on any thread.
public interface Safekeeping {
    /// It is called on the bank's hub, and the others on a shard.
    boolean hasRoomFor(int payee);

    /// Stores the message of a transfer that is about to be signed.
    void save(Decision.Accepted transfer, Seal seal, byte[] xml, Runnable goOn);

    /// Sends the message of a transfer that has paid.
    ///
    /// @param isSafe hears whether the loss of any one disk can no longer lose it
    void tell(Settlement paid, Hash content, int payee, byte[] xml, Consumer<Boolean> isSafe);
}
