package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// The banks that were in the roster at this one's upgrade, and have yet to put their [Inheritance] on the ledger. An
/// agent that is new to this bank may have been theirs. All of it is kept in the bank's ids, so its gateways agree.
final class LateBanks {
    /// A bank opens it once all its inherited marks are open.
    static final Mark RECORDED = new Mark("recorded", Agent.withBic(""));

    private static final System.Logger LOG = System.getLogger(LateBanks.class.getName());

    private LateBanks() {}

    /// What a bank notes at its upgrade.
    static Stream<Operation> awaiting(List<Bank> banks, LedgerCalls ledger) {
        return banks.stream()
                .filter(bank -> bank.index() != ledger.bank())
                .map(other -> new Operation.Cancel(awaited(other)));
    }

    /// Empty if this bank has no account to test them from.
    static CompletableFuture<Optional<List<Bank>>> in(Roster roster, LedgerCalls ledger) {
        List<Bank> others = ledger.othersIn(roster);
        List<UUID> notes = others.stream()
                .flatMap(other -> Stream.of(awaited(other), heard(other)))
                .toList();
        return ledger.usedAmong(notes, LedgerCalls.NEWEST).thenCompose(used -> {
            List<Bank> unheard = others.stream()
                    .filter(other -> used.contains(awaited(other)) && !used.contains(heard(other)))
                    .toList();
            return unheard.isEmpty() ? completedFuture(Optional.of(unheard)) : test(unheard, 0, ledger);
        });
    }

    /// It fits the 105 characters of an `AddtlInf`.
    static String reasonFor(Bank late) {
        return Obstacle.BANK_NOT_UPGRADED.label() + ": " + late.name() + "; waive by cancel " + heard(late);
    }

    /// The answer changes with time, so each test has a new id.
    private static CompletableFuture<Optional<List<Bank>>> test(
            List<Bank> banks, int closedBefore, LedgerCalls ledger) {
        Mark tester = Mark.tester(closedBefore);
        String salt = " " + UUID.randomUUID();
        var operations = new ArrayList<Operation>();
        operations.add(tester.opening(tester.id("open" + salt), ledger.bank()));
        for (Bank bank : banks) {
            UUID id = RECORDED.id("test " + bank.name() + salt);
            operations.add(tester.test(id, ledger.bank(), RECORDED.accountAt(bank.index())));
        }
        return ledger.certified(operations).thenCompose(answers -> {
            List<Answer> tests = answers.subList(1, answers.size());
            if (tests.stream().anyMatch(Mark::foundItsPayerClosed)) return test(banks, closedBefore + 1, ledger);
            if (tests.stream().anyMatch(Mark::isAboutThePayer)) return completedFuture(Optional.empty());
            return note(banks, tests, ledger).thenApply(Optional::of);
        });
    }

    /// Returns those that have no mark.
    private static CompletableFuture<List<Bank>> note(List<Bank> banks, List<Answer> tests, LedgerCalls ledger) {
        var late = new ArrayList<Bank>();
        var notes = new ArrayList<Operation>();
        for (int i = 0; i < banks.size(); i++) {
            if (Mark.foundNone(tests.get(i))) late.add(banks.get(i));
            else notes.add(new Operation.Cancel(heard(banks.get(i))));
        }
        if (!late.isEmpty()) {
            LOG.log(
                    Level.WARNING,
                    "a new debtor's agent waits for banks to mark those that they had before the upgrade. Only for one"
                            + " that never paid for an agent which may come here, cancel its id: "
                            + late.stream()
                                    .map(bank -> bank.name() + " " + heard(bank))
                                    .collect(joining(", ")));
        }
        return ledger.certified(notes).thenApply(_ -> late);
    }

    private static UUID awaited(Bank other) {
        return RECORDED.id("awaited " + other.name());
    }

    /// An operator cancels it to stop waiting.
    private static UUID heard(Bank other) {
        return RECORDED.id("heard " + other.name());
    }
}
