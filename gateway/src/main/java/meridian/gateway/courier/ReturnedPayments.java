package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.core.Gateway;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;

/// Checks the payment that another bank says a return is of, so that the inbox repeats no bank's mere word. It belongs
/// to the exchange's loop.
final class ReturnedPayments {
    private static final int AT_ONCE = 32;
    private static final int TRIES = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private record Claim(Delivery.Told told, int triesLeft, Consumer<Delivery.Told> then) {}

    private final Gateway gateway;
    private final Loop loop;
    private final ArrayDeque<Claim> waiting = new ArrayDeque<>();
    private int reading;

    ReturnedPayments(Gateway gateway, Loop loop) {
        this.gateway = gateway;
        this.loop = loop;
    }

    /// It answers on the loop. The message keeps its original only if this bank is proven to have paid its sender
    /// at least as much under that id, from the account that is credited now.
    void check(Delivery.Told told, Consumer<Delivery.Told> then) {
        if (told.original() == null) then.accept(told);
        else add(new Claim(told, TRIES, then));
    }

    private void add(Claim claim) {
        waiting.add(claim);
        advance();
    }

    private void advance() {
        while (reading < AT_ONCE && !waiting.isEmpty()) {
            Claim claim = waiting.remove();
            reading++;
            var _ = holds(claim.told)
                    .whenComplete((holds, _) -> loop.post(() -> {
                        reading--;
                        if (holds == null && claim.triesLeft > 1)
                            loop.after(PATIENCE, () -> add(new Claim(claim.told, claim.triesLeft - 1, claim.then)));
                        else claim.then.accept(holds != null && holds ? claim.told : withoutOriginal(claim.told));
                        advance();
                    }));
        }
    }

    private CompletableFuture<Boolean> holds(Delivery.Told told) {
        Fate credit = requireNonNull(told.credit());
        return gateway.withOwnFloor()
                .lookup(requireNonNull(told.original()), credit.height(), PATIENCE)
                .thenCompose(found -> {
                    Answer answer = found.answer();
                    if (answer == null || !answer.isApplied()) return completedFuture(false);
                    return gateway.receiptAt(answer.height(), answer.index(), PATIENCE)
                            .thenApply(receipt -> switch (receipt.operation()) {
                                case Operation.Transfer paid ->
                                    givesBack(credit, paid.from(), paid.to(), paid.amount());
                                case Operation.Hold held -> givesBack(credit, held.from(), held.to(), held.amount());
                                default -> false;
                            });
                });
    }

    private static boolean givesBack(Fate credit, AccountId from, AccountId to, long amount) {
        return from.equals(credit.account()) && to.bank() == credit.payer() && credit.amount() <= amount;
    }

    private static Delivery.Told withoutOriginal(Delivery.Told told) {
        return new Delivery.Told(told.kind(), told.from(), told.ref(), told.xml(), told.credit(), told.salt(), null);
    }
}
