package meridian.gateway.payee;

import java.time.Duration;
import java.util.function.Supplier;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.gateway.store.CreditFloor;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;
/// Finds out whether an offer is from its sender and to this bank, by the present directory and register. It
/// belongs to one shard.

final class OfferRouting {
    /// For so long an offer that seems misrouted may only rest on a newer register than this gateway has.
    private static final long NEWS_NANOS = 1_500_000_000;

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    sealed interface Placement {
        /// With the account that the directory lists, if any.
        record Here(@Nullable AccountId account) implements Placement {}

        /// Or dated so long ago that a credit of it may be forgotten.
        record Misrouted(String code) implements Placement {}

        /// It cannot be told yet.
        record Unknown() implements Placement {}

        record Unreadable(RuntimeException cause) implements Placement {}
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Supplier<Translator> translator;

    /// The register of agents is no older than this.
    private long confirmedNanos;

    private boolean isConfirming;

    /// @param translator may throw an [UnavailableException]
    OfferRouting(Gateway gateway, Loop loop, Supplier<Translator> translator) {
        this.gateway = gateway;
        this.loop = loop;
        this.translator = translator;
        confirmedNanos = loop.nanoTime() - NEWS_NANOS;
    }

    Placement of(int payer, Message message, long arrivedNanos, CreditFloor floor) {
        if (floor.mayHideCopyOf(message.transactions().getFirst().identity())) return new Placement.Misrouted("DT01");
        // Its payer may have proof of the switch a moment sooner.
        if (gateway.agents().fourth() == null) return new Placement.Unknown();
        Translator.Ends read;
        try {
            read = translator.get().endsOf(message.transactions().getFirst());
        } catch (UnavailableException | Invalid _) {
            return new Placement.Unknown();
        } catch (RuntimeException e) {
            return new Placement.Unreadable(e);
        }
        boolean isToThisBank = read.payeeBank() == gateway.bank();
        if (isToThisBank && read.payerBank() == payer) return new Placement.Here(read.to());
        if (loop.nanoTime() - arrivedNanos <= NEWS_NANOS || !isRegisterNewerThan(arrivedNanos))
            return new Placement.Unknown();
        return new Placement.Misrouted(isToThisBank ? "DNOR" : "CNOR");
    }

    /// If not, it will be soon.
    private boolean isRegisterNewerThan(long nanos) {
        if (confirmedNanos - nanos >= 0) return true;
        if (isConfirming) return false;
        isConfirming = true;
        long askedNanos = loop.nanoTime();
        var _ = gateway.confirmRoster(PATIENCE)
                .whenComplete((roster, _) -> loop.post(() -> {
                    isConfirming = false;
                    if (roster != null) confirmedNanos = askedNanos;
                }));
        return false;
    }
}
