package meridian.gateway.exchange;

import java.util.List;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Pacs002;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// One message in a bank's inbox.
public sealed interface Delivery {
    /// A payment that waits for the bank's verdict.
    ///
    /// @param account that it would credit, or null if the verdict must name one
    record Offered(Ticket ticket, long amount, @Nullable AccountId account, String salt, Bytes xml)
            implements Delivery {}

    /// The final outcome of one.
    record Ended(Fate fate, Pacs002.Entry status) implements Delivery {
        /// Where the message itself is not at hand.
        static Ended of(Fate fate) {
            return new Ended(
                    fate,
                    new Pacs002.Entry(
                            fate.id(),
                            "",
                            "",
                            new References("", "", "", fate.id().toString()),
                            fate.verdict(),
                            List.of(),
                            fate.ref().toString(),
                            fate.height(),
                            fate.index(),
                            "",
                            ""));
        }
    }
}
