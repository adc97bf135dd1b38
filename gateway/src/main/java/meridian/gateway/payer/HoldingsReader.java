package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import meridian.gateway.iso.Stored;
import org.jspecify.annotations.Nullable;

/// Fetches what ids hold for one [Cohort], a window at a time. An id that is still open takes its place for long, so
/// no other call shares the window. Payments that want an id at the same time share its fetch.
final class HoldingsReader {
    private static final int AT_ONCE = 256;

    private static final class Wish {
        final OpenPayment payment;
        final Map<UUID, Stored> held = new HashMap<>();
        int missing;

        @Nullable
        Throwable failure;

        Wish(OpenPayment payment, int missing) {
            this.payment = payment;
            this.missing = missing;
        }
    }

    private final LedgerErrands ledger;
    private final Map<UUID, List<Wish>> wishes = new HashMap<>();
    private final Queue<UUID> unasked = new ArrayDeque<>();

    HoldingsReader(LedgerErrands ledger) {
        this.ledger = ledger;
    }

    /// @param ids distinct, and at least one
    void fetch(OpenPayment payment, List<UUID> ids) {
        var wish = new Wish(payment, ids.size());
        for (UUID id : ids) {
            if (!wishes.containsKey(id)) unasked.add(id);
            wishes.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(wish);
        }
        fillWindow();
    }

    private void fillWindow() {
        while (!unasked.isEmpty() && wishes.size() - unasked.size() < AT_ONCE) {
            UUID id = unasked.remove();
            OpenPayment first = requireNonNull(wishes.get(id)).getFirst().payment;
            ledger.onShard(
                    () -> ledger.callsFor(first).stored(id),
                    found -> ended(id, found, null),
                    failure -> ended(id, Optional.empty(), failure));
        }
    }

    private void ended(UUID id, Optional<Stored> found, @Nullable Throwable failure) {
        for (Wish wish : requireNonNull(wishes.remove(id))) {
            found.ifPresent(stored -> wish.held.put(id, stored));
            if (failure != null) wish.failure = failure;
            if (--wish.missing > 0) continue;
            ledger.step(
                    wish.payment,
                    wish.failure == null ? new PaymentEvent.Held(wish.held) : new PaymentEvent.Failed(wish.failure));
        }
        fillWindow();
    }
}
