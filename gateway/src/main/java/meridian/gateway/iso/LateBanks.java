package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// The banks that were in the roster at the upgrade, and have yet to put their [Inheritance] on the ledger. An agent
/// that is new to this bank may have been theirs. All of it is kept in the bank's [Notes].
///
/// A bank that recorded no upgrade, having joined later or lost its folder, learns from the genesis that there was
/// one, and from the founders' marks who had joined by then.
final class LateBanks {
    /// A bank opens it once all its other marks of the upgrade are open.
    static final Mark RECORDED = new Mark("recorded", Agent.withBic(""));

    private static final System.Logger LOG = System.getLogger(LateBanks.class.getName());

    private LateBanks() {}

    /// What a bank notes at its upgrade.
    static Stream<UUID> awaiting(List<Bank> banks, LedgerCalls ledger) {
        return banks.stream().filter(bank -> bank.index() != ledger.bank()).map(LateBanks::awaited);
    }

    /// What it tells the others then.
    static Stream<Mark> joinedAmong(List<Bank> banks, LedgerCalls ledger) {
        return banks.stream().filter(bank -> !ledger.isFounder(bank)).map(LateBanks::joined);
    }

    /// Empty if this bank has no account to test them from.
    static CompletableFuture<Optional<List<Bank>>> in(Roster roster, LedgerCalls ledger) {
        List<Bank> others = ledger.othersIn(roster);
        List<UUID> notes = Stream.concat(
                        Stream.of(Inheritance.RECORDED),
                        others.stream().flatMap(other -> Stream.of(awaited(other), heard(other))))
                .toList();
        return ledger.notes().among(notes, LedgerCalls.NEWEST).thenCompose(made -> {
            boolean awaitsAll = ledger.predatesClaims() && !made.contains(Inheritance.RECORDED);
            List<Bank> unheard = others.stream()
                    .filter(other -> (awaitsAll || made.contains(awaited(other))) && !made.contains(heard(other)))
                    .toList();
            return withoutRecorded(unheard, ledger)
                    .thenCompose(late -> awaitsAll && late.isPresent()
                            ? withoutNewcomers(late.get(), ledger)
                            : completedFuture(late))
                    .thenApply(late -> late.map(LateBanks::logged));
        });
    }

    /// It fits the 105 characters of an `AddtlInf`.
    static String reasonFor(Bank late) {
        return Obstacle.BANK_NOT_UPGRADED.label() + ": " + late.name() + "; waiver " + waiverOf(late);
    }

    private static CompletableFuture<Optional<List<Bank>>> withoutRecorded(List<Bank> banks, LedgerCalls ledger) {
        return without(
                banks,
                accountsOf(RECORDED, banks).toList(),
                (bank, found) -> found.contains(RECORDED.accountAt(bank.index())),
                ledger);
    }

    /// A bank that joined after every founder's upgrade has nothing to mark. One founder's word is not taken for that
    /// while another is awaited.
    private static CompletableFuture<Optional<List<Bank>>> withoutNewcomers(List<Bank> late, LedgerCalls ledger) {
        if (late.stream().anyMatch(ledger::isFounder)) return completedFuture(Optional.of(late));
        List<Bank> founders = ledger.othersIn(ledger.founders());
        return without(
                late,
                Stream.concat(Stream.of(RECORDED), late.stream().map(LateBanks::joined))
                        .flatMap(mark -> accountsOf(mark, founders))
                        .toList(),
                (bank, found) -> accountsOf(RECORDED, founders).anyMatch(found::contains)
                        && accountsOf(joined(bank), founders).noneMatch(found::contains),
                ledger);
    }

    /// Stops waiting, for good, for those banks that the accounts found among the `sought` clear.
    private static CompletableFuture<Optional<List<Bank>>> without(
            List<Bank> banks, List<AccountId> sought, BiPredicate<Bank, Set<AccountId>> isCleared, LedgerCalls ledger) {
        if (banks.isEmpty()) return completedFuture(Optional.of(banks));
        return find(sought, 0, ledger).thenCompose(found -> {
            if (found.isEmpty()) return completedFuture(Optional.empty());
            var late = new ArrayList<Bank>();
            var notes = new ArrayList<UUID>();
            for (Bank bank : banks) {
                if (isCleared.test(bank, found.get())) notes.add(heard(bank));
                else late.add(bank);
            }
            return ledger.notes().make(notes).thenApply(_ -> Optional.of(late));
        });
    }

    /// Tests them in this order. The answer changes with time, so each test has a new id.
    private static CompletableFuture<Optional<Set<AccountId>>> find(
            List<AccountId> sought, int closedBefore, LedgerCalls ledger) {
        Mark tester = Mark.tester(closedBefore);
        String salt = " " + UUID.randomUUID();
        var operations = new ArrayList<Operation>();
        operations.add(tester.opening(tester.id("open" + salt), ledger.bank()));
        for (int i = 0; i < sought.size(); i++)
            operations.add(tester.test(RECORDED.id("test " + i + salt), ledger.bank(), sought.get(i)));
        return ledger.certified(operations).thenCompose(answers -> {
            List<Answer> tests = answers.subList(1, answers.size());
            if (tests.stream().anyMatch(Mark::foundItsPayerClosed)) return find(sought, closedBefore + 1, ledger);
            if (tests.stream().anyMatch(Mark::isInconclusive)) return completedFuture(Optional.empty());
            return completedFuture(Optional.of(IntStream.range(0, sought.size())
                    .filter(i -> !Mark.foundNone(tests.get(i)))
                    .mapToObj(sought::get)
                    .collect(toSet())));
        });
    }

    private static List<Bank> logged(List<Bank> late) {
        if (!late.isEmpty()) {
            LOG.log(
                    Level.WARNING,
                    "a new debtor's agent waits for banks to mark those that they had before the upgrade. Only for one"
                            + " that never paid for an agent which may come here, give its id to 'gateway waive': "
                            + late.stream()
                                    .map(bank -> bank.name() + " " + waiverOf(bank))
                                    .collect(joining(", ")));
        }
        return late;
    }

    private static Stream<AccountId> accountsOf(Mark mark, List<Bank> banks) {
        return banks.stream().map(bank -> mark.accountAt(bank.index()));
    }

    private static Mark joined(Bank bank) {
        return new Mark("joined", Agent.withMemberId(bank.name()));
    }

    private static UUID awaited(Bank other) {
        return RECORDED.id("awaited " + other.name());
    }

    private static UUID heard(Bank other) {
        return Notes.ofWaiver(waiverOf(other));
    }

    /// By this an operator stops waiting.
    private static UUID waiverOf(Bank other) {
        return RECORDED.id("heard " + other.name());
    }
}
