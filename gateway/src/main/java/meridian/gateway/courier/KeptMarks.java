package meridian.gateway.courier;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import meridian.client.Answer;
import meridian.client.core.Gateway;
import meridian.gateway.courier.ConsignmentState.Mark;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Settlement;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// Says on the ledger that the message of a return or pacs.009 has been on two disks. Only so can a gateway that has no
/// file of it tell a message that was taken from one that was lost. It takes version 4 of the rules, whose seals show
/// that their gateway sets marks. Any thread may call it.
public record KeptMarks(Gateway gateway) {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int AT_ONCE = 4096;

    /// @param then hears once of each, by its position and on any thread
    void set(List<UUID> transfers, BiConsumer<Integer, Mark> then) {
        Mark foregone = foregone();
        for (int from = 0; from < transfers.size(); from += AT_ONCE) {
            int first = from;
            List<Operation> cancels = transfers.subList(from, Math.min(from + AT_ONCE, transfers.size())).stream()
                    .<Operation>map(id -> new Operation.Cancel(BookkeepingIds.ofKeptMessage(id)))
                    .toList();
            if (foregone != null) {
                for (int i = 0; i < cancels.size(); i++) then.accept(first + i, foregone);
                continue;
            }
            var _ = gateway.submit(cancels, PATIENCE).whenComplete((answers, _) -> {
                for (int i = 0; i < cancels.size(); i++)
                    then.accept(
                            first + i,
                            answers != null && !answers.get(i).status().isOpen() ? Mark.SET : Mark.FAILED);
            });
        }
    }

    /// Null if the ledger is to be asked.
    private @Nullable Mark foregone() {
        if (gateway.agents().fourth() == null) return gateway.agents().timeMillis() == 0 ? Mark.FAILED : Mark.SET;
        return gateway.roster().bank(gateway.bank()).suspended() ? Mark.BARRED : null;
    }

    /// At the newest height. It fails as a [Gateway]'s read does.
    public CompletableFuture<Boolean> isSet(UUID transfer, Duration timeout) {
        UUID mark = BookkeepingIds.ofKeptMessage(transfer);
        return gateway.withOwnFloor().lookup(mark, 0, timeout).thenApply(found -> {
            Answer used = found.answer();
            return used != null && !used.status().isOpen();
        });
    }

    /// Whether a transfer that has paid has its mark, or has a seal which shows that no message follows it or that its
    /// gateway set no marks. It never fails, and is false if the ledger does not say.
    CompletableFuture<Boolean> isSafe(Settlement paid) {
        Answer at = paid.answer();
        return isSet(paid.id(), PATIENCE)
                .thenCompose(isSo -> isSo
                        ? completedFuture(true)
                        : gateway.receiptAt(at.height(), at.index(), PATIENCE)
                                .thenApply(receipt -> !(receipt.operation() instanceof Operation.Transfer transfer
                                        && IdentifierCheck.announcesMessage(transfer.reference()))))
                .exceptionally(_ -> false);
    }

    /// Looks once, and does nothing unless that finds the mark.
    void whenSet(UUID transfer, Runnable then) {
        var _ = isSet(transfer, PATIENCE).thenAccept(isSo -> {
            if (isSo) then.run();
        });
    }
}
