package meridian.gateway.payer;

import meridian.client.Turn;
import meridian.gateway.iso.Settlement;
import org.jspecify.annotations.Nullable;

/// How one call's transactions are paid.
sealed interface PayWay {
    /// What may be said of one whose machine has not ended. A pacs.009 that has paid is not final before this gateway
    /// has seen to its message.
    default Settlement untold(Settlement known) {
        return this instanceof ByOffer offered
                        && !offered.isShownFirst
                        && known.answer().isApplied()
                ? known.stillPending(Settlement.NOT_SAVED)
                : known;
    }

    /// Whether they are queued payments, which no silence rejects and no lack of funds declines.
    default boolean mayWait() {
        return false;
    }

    /// In their order, and with no word to their payees.
    ///
    /// @param isFile whether there is an order to keep, among them or with other calls
    record Unasked(boolean isFile, @Nullable Turn turn) implements PayWay {}

    /// Each once its payee's bank has accepted it.
    ///
    /// @param isShownFirst otherwise it is a pacs.009, whose payee's system gets it once it is paid
    /// @param mayWait whether its offers are to say so. They do only under version 5 of the rules
    record ByOffer(OfferParts parts, boolean isShownFirst, boolean mayWait) implements PayWay {}

    /// A bank cannot refuse a return. Its feed still tells it that a message belongs to the credit.
    record AsReturn(BeforeSigning hook) implements PayWay {}
}
