package meridian.gateway.courier;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.core.Gateway;
import meridian.gateway.iso.BookkeepingIds;

/// Says on the ledger that the message of a return or pacs.009 has been on two disks. Only so can a gateway that has no
/// file of it tell a message that was taken from one that was lost. It takes version 4 of the rules, whose seals show
/// that their gateway sets marks. Any thread may call it.
public record KeptMarks(Gateway gateway) {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /// Completes with false if it must be tried again. A suspended bank can set none.
    CompletableFuture<Boolean> set(UUID transfer) {
        if (gateway.agents().fourth() == null
                || gateway.roster().bank(gateway.bank()).suspended()) return completedFuture(true);
        return gateway.cancel(BookkeepingIds.ofKeptMessage(transfer), PATIENCE)
                .handle((answer, _) -> answer != null && !answer.status().isOpen());
    }

    /// At the newest height. It fails as a [Gateway]'s read does.
    public CompletableFuture<Boolean> isSet(UUID transfer, Duration timeout) {
        UUID mark = BookkeepingIds.ofKeptMessage(transfer);
        return gateway.withOwnFloor().lookup(mark, 0, timeout).thenApply(found -> {
            Answer used = found.answer();
            return used != null && !used.status().isOpen();
        });
    }
}
