package meridian.gateway.inbox;

import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// One message in a bank's inbox.
public sealed interface Delivery {
    /// Whether the record of payments has been given something with it that the feed cannot give again.
    default boolean isForRecord() {
        return !(this instanceof Ended ended && ended.fate().isCredit());
    }

    /// A payment that waits for the bank's verdict.
    ///
    /// @param account that it would credit, or null if the verdict must name one
    record Offered(Ticket ticket, long amount, @Nullable AccountId account, String salt, Bytes xml)
            implements Delivery {}

    /// A message that needs no verdict.
    ///
    /// @param credit that it seals, or null if it moves nothing
    /// @param original the id of the payment that its sender says it returns, or null
    record Told(
            Kind kind,
            int from,
            Ticket.Ref ref,
            Bytes xml,
            @Nullable Fate credit,
            String salt,
            @Nullable UUID original) implements Delivery {
        /// A letter that its credit's payer has sent, and that cannot be read or is not what the credit seals. It is
        /// shown beside the credit's pacs.002 and never as a return or a pacs.009, so no system books from it.
        public static Told unread(Fate credit, Bytes letter) {
            return new Told(Kind.VERDICT, credit.payer(), credit.ref(), letter, credit, "", null);
        }

        public boolean isUnread() {
            return kind == Kind.VERDICT;
        }
    }

    /// The final outcome of a payment.
    record Ended(Fate fate, Pacs002.Entry status) implements Delivery {
        /// Whether it is, or with a short seal may be, the credit of a return or a pacs.009.
        boolean hasMessage() {
            if (!fate.isCredit()) return false;
            if (fate.seal().isLongSeal()) return IdentifierCheck.announcesMessage(fate.seal());
            return status.messageType().isEmpty()
                    ? Seal.mayBeOfReturn(fate.id(), fate.seal())
                    : Kind.BANK_TRANSFER.mayBe(status.messageType());
        }

        /// Where the message itself is not at hand.
        public static Ended of(Fate fate) {
            return of(fate, fate.verdict());
        }

        /// What goes with a [letter that is unread][Told#unread].
        public static Ended ofUnread(Fate credit) {
            return of(credit, new Verdict(credit.verdict().status(), "", "unreadable_message"));
        }

        private static Ended of(Fate fate, Verdict verdict) {
            return new Ended(
                    fate,
                    new Pacs002.Entry(
                            fate.id(),
                            "",
                            "",
                            new References("", "", "", fate.id().toString()),
                            verdict,
                            List.of(),
                            fate.ref().toString(),
                            fate.height(),
                            fate.index(),
                            "",
                            ""));
        }
    }
}
