package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.client.core.Gateway;
import meridian.protocol.roster.Bank;

/// The [Mark]s that a bank makes unasked, as soon as it can write: its [Inheritance], on which
/// other banks rely, and if it is no founder, the [Claims] to its own name and BIC, before another can take them.
public record FirstMarks(Gateway gateway, Inheritance inheritance) {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(500);

    /// So long a gateway stands by before it asks its writer, which it would depose if that were only starting.
    private static final Duration AS_A_SPARE = Duration.ofSeconds(15);

    /// Each such attempt leaves declined operations on the ledger.
    private static final Duration AFTER_A_DECLINE = Duration.ofMinutes(1);

    /// Returns at once, and goes on until they are made or the gateway stops.
    public void makeSoon() {
        countBanks();
        make();
        after(AS_A_SPARE, this::markAsSpare);
    }

    /// A spare or a suspended bank can still see who has joined by now.
    private void countBanks() {
        if (hasEnded() || !inheritance.lacksRoster()) return;
        var _ = LedgerCalls.inBackground(gateway)
                .confirmedRoster()
                .thenAccept(inheritance::banksAtUpgrade)
                .whenComplete((_, _) -> after(LOOK_AGAIN, this::countBanks));
    }

    /// The writer may lack the note of the upgrade, so a spare that has it marks through that one.
    private void markAsSpare() {
        if (hasEnded() || !inheritance.hasNote()) return;
        LedgerCalls ledger = LedgerCalls.inBackground(gateway);
        var _ = gateway.withNoCaller()
                .certifiedAmong(List.of(Inheritance.RECORDED), LedgerCalls.NEWEST, ledger.timeLeft())
                .thenCompose(used ->
                        used.isEmpty() && standsBy() ? inheritance.recorded(ledger) : completedFuture(!used.isEmpty()))
                .whenComplete((isDone, failure) -> {
                    if (failure != null || !isDone) after(AS_A_SPARE, this::markAsSpare);
                });
    }

    private boolean standsBy() {
        GatewayStatus now = gateway.status();
        return now.canPay() && now.state() != GatewayState.WRITING;
    }

    private void make() {
        if (hasEnded() || (isFounder() && inheritance.equals(Inheritance.NONE))) return;
        if (gateway.status().state() != GatewayState.WRITING) {
            after(LOOK_AGAIN, this::make);
            return;
        }
        LedgerCalls ledger = LedgerCalls.inBackground(gateway);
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
