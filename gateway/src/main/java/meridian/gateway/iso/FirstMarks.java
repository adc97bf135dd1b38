package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.core.Gateway;
import meridian.protocol.roster.Bank;

/// The [Mark]s that a bank makes unasked, as soon as this gateway is its writer: its [Inheritance], on which
/// other banks rely, and if it is no founder, the [Claims] to its own name and BIC, before another can take them.
public record FirstMarks(Gateway gateway, Inheritance inheritance) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration LOOK_AGAIN = Duration.ofMillis(500);

    /// Each such attempt leaves declined operations on the ledger.
    private static final Duration AFTER_A_DECLINE = Duration.ofMinutes(1);

    /// Returns at once, and goes on until they are made or the gateway stops.
    public void makeSoon() {
        countBanks();
        make();
    }

    /// A spare or a suspended bank can still see who has joined by now.
    private void countBanks() {
        if (hasEnded() || !inheritance.lacksRoster()) return;
        var _ = calls().confirmedRoster()
                .thenAccept(inheritance::banksAtUpgrade)
                .whenComplete((_, _) -> after(LOOK_AGAIN, this::countBanks));
    }

    private void make() {
        if (hasEnded() || (isFounder() && inheritance.equals(Inheritance.NONE))) return;
        if (gateway.status().state() != GatewayState.WRITING) {
            after(LOOK_AGAIN, this::make);
            return;
        }
        LedgerCalls ledger = calls();
        var _ = inheritance
                .recorded(ledger)
                .thenCompose(isRecorded -> isRecorded && !isFounder() ? claimOwn(ledger) : completedFuture(isRecorded))
                .whenComplete((isDone, failure) -> {
                    if (failure != null) after(LOOK_AGAIN, this::make);
                    else if (!isDone) after(AFTER_A_DECLINE, this::make);
                });
    }

    private boolean hasEnded() {
        GatewayState state = gateway.status().state();
        return state == GatewayState.STOPPED || state == GatewayState.HALTED;
    }

    private LedgerCalls calls() {
        return new LedgerCalls(gateway, System::nanoTime, Thread::startVirtualThread, Await.COMMIT, PATIENCE);
    }

    private boolean isFounder() {
        return gateway.genesis().roster().hasBank(gateway.bank());
    }

    /// One that is blocked is left to the first message that needs it.
    private CompletableFuture<Boolean> claimOwn(LedgerCalls ledger) {
        var register = new AgentRegister(ledger, inheritance);
        return ledger.confirmedRoster()
                .thenCompose(roster -> register.decide(
                        spellingsOf(roster.bank(gateway.bank())).stream().collect(toMap(agent -> agent, _ -> true))))
                .thenApply(_ -> true);
    }

    private static List<Agent> spellingsOf(Bank own) {
        Agent named = Agent.withMemberId(own.name());
        String bic = own.bic();
        return bic == null ? List.of(named) : List.of(named, Agent.withBic(bic), new Agent(bic, own.name(), ""));
    }

    private static void after(Duration pause, Runnable again) {
        CompletableFuture.delayedExecutor(pause.toMillis(), TimeUnit.MILLISECONDS)
                .execute(again);
    }
}
