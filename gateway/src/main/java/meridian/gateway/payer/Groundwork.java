package meridian.gateway.payer;

import java.time.ZoneId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.legacy.Legacy;
import meridian.gateway.iso.legacy.WonAgents;
import org.jspecify.annotations.Nullable;

/// Finds out what a [Decider] must know of the ledger, before one call's transactions go to their shards. As a rule
/// the gateway knows all of it, and the call's thread goes straight on.
final class Groundwork {
    private enum Step {
        /// Nothing is settled with no proof of version 4 of the rules.
        RULES,
        /// An agent may have been registered a moment ago, or a day may have begun.
        REGISTER,
        /// All of a bank's gateways seal with one secret.
        SECRET,
        /// See [WonAgents].
        AGENTS,
        DONE
    }

    /// @param mayDeposit whether it makes offers
    record Request(
            Gateway gateway,
            SaltKeys keys,
            @Nullable ZoneId zone,
            List<Instruction> instructions,
            Rejecting rejecting,
            boolean mayDeposit) {
        /// By what the gateway has proven so far.
        Decider decider(Set<Agent> won) {
            Payers payers = BankPayer.payersAt(gateway);
            return new Decider(
                    payers, gateway.bank(), rejecting, new Legacy(payers, gateway.bank(), won::contains, zone));
        }
    }

    private static final List<Step> STEPS = List.of(Step.values());

    private final Request request;
    private final Supplier<LedgerCalls> calls;
    private final Executor executor;
    private final Consumer<Decider> then;
    private final Consumer<Throwable> otherwise;
    private Set<Agent> won = Set.of();
    private @Nullable LedgerCalls ledger;

    /// One of the two is called, on the caller's thread or on the executor.
    ///
    /// @param calls is asked once, before the first trip
    Groundwork(
            Request request,
            Supplier<LedgerCalls> calls,
            Executor executor,
            Consumer<Decider> then,
            Consumer<Throwable> otherwise) {
        this.request = request;
        this.calls = calls;
        this.executor = executor;
        this.then = then;
        this.otherwise = otherwise;
    }

    void begin() {
        goOn(Step.RULES);
    }

    private void goOn(Step from) {
        try {
            for (Step step = from; step != Step.DONE; step = after(step)) {
                CompletableFuture<?> trip = tripFor(step);
                if (trip == null) continue;
                Step next = after(step);
                var _ = trip.whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) goOn(next);
                            else otherwise.accept(failure);
                        },
                        executor);
                return;
            }
            then.accept(request.decider(won));
        } catch (RuntimeException e) {
            otherwise.accept(e);
        }
    }

    private static Step after(Step step) {
        return STEPS.get(step.ordinal() + 1);
    }

    /// Null if the step needs none.
    private @Nullable CompletableFuture<?> tripFor(Step step) {
        Gateway gateway = request.gateway;
        return switch (step) {
            case RULES -> gateway.agents().fourth() == null ? ledger().refresh() : null;
            case REGISTER -> {
                if (gateway.agents().fourth() == null)
                    throw new UnavailableException("the gateway has no proof of version 4 of the rules");
                yield isStale() ? ledger().refresh() : null;
            }
            case SECRET ->
                request.keys.deposit().isAgreed(gateway.post())
                        ? null
                        : request.keys.deposit().agree(gateway.post(), ledger(), request.mayDeposit);
            case AGENTS -> {
                List<Agent> claimed = claimedAgents();
                yield claimed.isEmpty()
                        ? null
                        : WonAgents.among(claimed, ledger()).thenAccept(found -> won = found);
            }
            case DONE -> null;
        };
    }

    private LedgerCalls ledger() {
        if (ledger == null) ledger = calls.get();
        return ledger;
    }

    private boolean isStale() {
        Payers known = BankPayer.payersAt(request.gateway);
        for (Instruction each : request.instructions) {
            if (each.obstacle() != null && !each.obstacle().canReject()) continue;
            if (known.bankOf(each.identity()) != request.gateway.bank() || !known.isDue(each.identity())) return true;
        }
        return false;
    }

    private List<Agent> claimedAgents() {
        Decider decider = request.decider(Set.of());
        var claimed = new LinkedHashSet<Agent>();
        for (Instruction each : request.instructions) {
            if (decider.restsOnClaim(each.identity()))
                claimed.add(each.identity().debtorAgent());
        }
        return List.copyOf(claimed);
    }
}
