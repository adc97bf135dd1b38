package meridian.gateway.iso;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.OptionalInt;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.MalformedException;

/// The transaction that an operation on the ledger is sealed with.
public record SealedTransaction(Payment payment, Seal seal) {
    /// Finds it among the transactions that may have the operation's id, of which there is at least one.
    ///
    /// @throws MalformedException with the reason, if it is none of these
    public static SealedTransaction among(List<Payment> withId, Reference stored, byte[] salt, boolean isTransfer) {
        require(!stored.isEmpty(), "the transfer has no reference, so it binds no message");
        OptionalInt keyId = Seal.keyIdOf(stored);
        for (Payment payment : keyId.isPresent() ? withId : List.<Payment>of()) {
            for (Hash content : payment.instruction().contents()) {
                Seal seal = Seal.of(keyId.getAsInt(), salt, content);
                if (!(isTransfer ? Seal.binds(stored, salt, content) : seal.matches(stored))) continue;
                requireRejection(stored);

                return new SealedTransaction(payment, seal);
            }
        }
        throw new MalformedException(
                withId.getFirst().instruction().variants().mayBeOfAnotherVersionThan(stored)
                        ? "cannot tell: the transaction has an element that versions of the schema shape differently, and may"
                                + " have been paid in another; check the message as the payer's bank sent it, with its salt"
                        : "this is not the transaction that was paid, or not its salt");
    }

    /// Fails for a cancel that says nothing of the transaction with its id.
    public static void requireRejection(Reference stored) {
        require(
                !Seal.onlyHeldAPlace(stored),
                "this cancel only keeps the id from being used, and the transaction may have been paid under another");
    }
}
