package meridian.gateway.queue;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import meridian.client.Reasons;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.queue.TurnEvent.Screened;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Finds out for a page of queued payments whether each has ended, is held or lacks funds. What it says of the money
/// only spares offers that would be in vain: the writer checks again as it signs.
record Screener(QueueGround ground) {
    /// @param promised by account, what earlier pages may yet take. Null to leave the money out
    /// @param then gets one for each entry, or null if the gateway cannot tell
    void screen(
            List<QueueEntry> entries,
            @Nullable ToLongFunction<AccountId> promised,
            Consumer<@Nullable List<Screened>> then) {
        List<QueueTerms> all = entries.stream().map(QueueEntry::terms).toList();
        var ids = new ArrayList<UUID>(all.stream().map(QueueTerms::id).toList());
        for (QueueTerms each : all) {
            if (each.isBankTransfer()) ids.add(BookkeepingIds.ofKeptMessage(each.id()));
        }
        UUID release = QueueGround.releaseUnder(ground.gateway().lineage());
        if (release != null) ids.add(release);
        List<AccountId> accounts = promised == null
                ? List.of()
                : all.stream().map(QueueTerms::from).distinct().toList();
        CompletableFuture<Map<AccountId, Long>> money = accounts.isEmpty()
                ? completedFuture(Map.of())
                : ground.gateway().spendable(accounts, QueueGround.PATIENCE);
        ground.then(
                ground.gateway().settledAmong(ids, QueueGround.PATIENCE).thenCombine(money, Map::entry), (found, _) -> {
                    if (found == null) {
                        then.accept(null);
                        return;
                    }
                    var left = new HashMap<>(found.getValue());
                    if (promised != null) left.replaceAll((account, amount) -> amount - promised.applyAsLong(account));
                    then.accept(judge(
                            all,
                            found.getKey(),
                            release == null || found.getKey().get(ids.size() - 1),
                            left));
                });
    }

    /// A small payment passes one that lacks funds.
    private List<Screened> judge(List<QueueTerms> all, BitSet used, boolean isReleased, Map<AccountId, Long> left) {
        long nowMs = ground.nowMs();
        long ledgerMs = ground.gateway().agents().timeMillis();
        boolean writes = ground.writes();
        var found = new ArrayList<Screened>(all.size());
        int mark = all.size();
        for (QueueTerms each : all) {
            boolean isUsed = used.get(found.size());
            boolean isTold = !each.isBankTransfer() || used.get(mark++);
            Long money = left.get(each.from());
            String obstacle = "";
            if (!isReleased && ground.mayBeHeld(each)) obstacle = QueueReasons.HELD;
            else if (each.dueMs() > nowMs) obstacle = Obstacle.NOT_YET_DUE.label();
            else if (money == null) obstacle = QueueReasons.ITS_TURN;
            else if (money < each.amount()) obstacle = Reasons.FUNDS_SHORT;
            else if (!isUsed) left.put(each.from(), money - each.amount());
            found.add(new Screened(isUsed, isTold, ledgerMs > each.deadlineMs(), writes, obstacle));
        }
        return found;
    }
}
