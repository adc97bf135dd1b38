package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// One bank's attempt to become the only one that settles for each of some [Agent]s.
///
/// The bank opens its [Mark], and then tests every other bank's. Of two banks that both do so, the ledger's order puts
/// one's tests after the other's opening, so at most one finds no rival. A test is a transfer from the bank's own mark
/// that cannot be covered, and whose certified reason says whether the payee exists. It first tests from another
/// account, so that a bank which is sure to lose leaves no mark in the way of others. The ids are derived, so any
/// gateway of the bank can finish what another began, and a claim that was lost adds nothing when it is made again.
///
/// Each step returns the agents that are still in the running, and notes the result of the others.
final class Claims {
    private static final System.Logger LOG = System.getLogger(Claims.class.getName());
    private static final String OPEN = "open";

    enum Result {
        WON,
        LOST,
        /// The bank cannot open its mark, or has frozen it.
        BLOCKED,
        /// For [LateBanks].
        WAITING
    }

    /// Of one agent: the marks that are tested at each of its rivals, and from which of the bank's own.
    ///
    /// @param step sets their ids apart from those of the agent's other tests
    private record Tests(Mark payer, String step, List<Mark> marks, List<Bank> rivals) {
        static Tests first(Agent agent, Mark tester, List<Bank> rivals) {
            return new Tests(
                    tester,
                    tester.meaning(),
                    Stream.concat(Stream.of(Mark.claiming(agent)), Mark.inheritedBy(agent).stream())
                            .toList(),
                    rivals);
        }

        static Tests deciding(Agent agent, List<Bank> rivals) {
            Mark own = Mark.claiming(agent);
            return new Tests(own, own.meaning(), List.of(own), rivals);
        }

        /// Only once the bank's own mark has been found closed, which shows that they come after its opening.
        static Tests decidingInstead(Agent agent, Mark tester, List<Bank> rivals) {
            return new Tests(tester, "closed " + tester.meaning(), List.of(Mark.claiming(agent)), rivals);
        }
    }

    private final LedgerCalls ledger;
    private final Map<Agent, Result> results;
    private final Consumer<Bank> waitingFor;
    private final Set<Mark> closed = ConcurrentHashMap.newKeySet();

    /// @param waitingFor hears of a bank for which agents are [Result#WAITING]
    Claims(LedgerCalls ledger, Map<Agent, Result> results, Consumer<Bank> waitingFor) {
        this.waitingFor = waitingFor;
        this.ledger = ledger;
        this.results = results;
    }

    /// What a bank notes once it has won. Its tests count only until then, as a close race leaves two marks.
    static UUID victoryOf(Agent agent) {
        return Mark.claiming(agent).id("won");
    }

    /// The agents whose mark this bank has opened, which stands in the way of every other bank. An opening may have
    /// been declined, so its id only says where to look.
    static CompletableFuture<Set<Agent>> begunAmong(List<Agent> agents, LedgerCalls ledger) {
        Function<Agent, UUID> opening = agent -> Mark.claiming(agent).id(OPEN);
        return ledger.usedAmong(agents.stream().map(opening).toList(), LedgerCalls.ANY_HEIGHT)
                .thenCompose(used -> {
                    Set<Agent> begun = ConcurrentHashMap.newKeySet();
                    return CompletableFuture.allOf(agents.stream()
                                    .filter(agent -> used.contains(opening.apply(agent)))
                                    .map(agent -> ledger.hasOpened(Mark.claiming(agent))
                                            .thenAccept(isOpen -> {
                                                if (isOpen) begun.add(agent);
                                            }))
                                    .toArray(CompletableFuture<?>[]::new))
                            .thenApply(_ -> begun);
                });
    }

    CompletableFuture<Void> make(List<Agent> agents) {
        return Inheritance.thatStoodElsewhere(agents, ledger).thenCompose(lost -> {
            lost.forEach(agent -> results.put(agent, Result.LOST));
            List<Agent> left =
                    agents.stream().filter(agent -> !lost.contains(agent)).toList();
            return ledger.confirmedRoster()
                    .thenCompose(roster -> notWaiting(roster, left).thenCompose(ready -> makeAmong(roster, ready)));
        });
    }

    /// What this bank had at its upgrade never waits, so that no other bank can stop the payments that it made before.
    private CompletableFuture<List<Agent>> notWaiting(Roster roster, List<Agent> agents) {
        return Inheritance.thatStoodHere(agents, ledger).thenCompose(old -> {
            if (old.containsAll(agents)) return CompletableFuture.completedFuture(agents);
            return LateBanks.in(roster, ledger).thenApply(late -> {
                if (late.isPresent() && late.get().isEmpty()) return agents;
                late.ifPresent(banks -> waitingFor.accept(banks.getFirst()));
                for (Agent agent : agents) {
                    if (!old.contains(agent)) results.put(agent, late.isPresent() ? Result.WAITING : Result.BLOCKED);
                }
                return agents.stream().filter(old::contains).toList();
            });
        });
    }

    private CompletableFuture<Void> makeAmong(Roster roster, List<Agent> agents) {
        return rivalsIn(roster, agents)
                .thenCompose(rivals -> testAll(agents, agent -> requireNonNull(rivals.get(agent))))
                .thenCompose(left -> left.isEmpty() ? CompletableFuture.allOf() : finish(roster, left));
    }

    private CompletableFuture<List<Agent>> testAll(List<Agent> agents, Function<Agent, List<Bank>> rivals) {
        return fromTester(agents, (agent, tester) -> Tests.first(agent, tester, rivals.apply(agent)), 0)
                .thenCompose(left -> test(left, agent -> Tests.deciding(agent, rivals.apply(agent))))
                .thenCompose(passed -> {
                    List<Agent> withClosedMark = takeBlocked(agents.stream()
                            .filter(agent -> closed.contains(Mark.claiming(agent)))
                            .toList());
                    return fromTester(
                                    withClosedMark,
                                    (agent, tester) -> Tests.decidingInstead(agent, tester, rivals.apply(agent)),
                                    0)
                            .thenApply(more -> both(passed, more));
                });
    }

    /// A bank that joins after this look finds the marks open.
    private CompletableFuture<Void> finish(Roster tested, List<Agent> agents) {
        return ledger.confirmedRoster().thenCompose(now -> {
            if (now.banks().size() > tested.banks().size()) return makeAmong(now, agents);
            return ledger.notes()
                    .make(agents.stream().map(Claims::victoryOf).toList())
                    .thenAccept(_ -> agents.forEach(agent -> results.put(agent, Result.WON)));
        });
    }

    /// A suspension alone will not do: the agents of a bank that fails are the very ones that move.
    private CompletableFuture<Map<Agent, List<Bank>>> rivalsIn(Roster roster, List<Agent> agents) {
        List<Bank> others = ledger.othersIn(roster);
        List<UUID> waivers = others.stream()
                .filter(Bank::suspended)
                .flatMap(other -> agents.stream().map(agent -> Notes.ofWaiver(waiverOf(other, agent))))
                .toList();
        return ledger.notes()
                .among(waivers, LedgerCalls.NEWEST)
                .thenApply(given -> agents.stream()
                        .distinct()
                        .collect(toMap(
                                agent -> agent,
                                agent -> others.stream()
                                        .filter(other -> !given.contains(Notes.ofWaiver(waiverOf(other, agent))))
                                        .toList())));
    }

    /// By this an operator says that another's marks of one agent are false. Those of others may be true.
    private static UUID waiverOf(Bank other, Agent agent) {
        return new Mark("false", agent).id("waiver " + other.name());
    }

    private CompletableFuture<List<Agent>> fromTester(
            List<Agent> agents, BiFunction<Agent, Mark, Tests> tests, int closedBefore) {
        Mark tester = Mark.tester(closedBefore);
        return test(agents, agent -> tests.apply(agent, tester))
                .thenCompose(passed -> closed.contains(tester)
                        ? fromTester(takeBlocked(agents), tests, closedBefore + 1)
                                .thenApply(more -> both(passed, more))
                        : CompletableFuture.completedFuture(passed));
    }

    /// A decline is for good, so what was blocked once needs new ids. They cannot help an account that is closed.
    private CompletableFuture<List<Agent>> test(List<Agent> agents, Function<Agent, Tests> tests) {
        return test(agents, tests, "").thenCompose(passed -> {
            List<Agent> blocked = takeBlocked(agents.stream()
                    .filter(agent -> !closed.contains(tests.apply(agent).payer))
                    .toList());
            return test(blocked, tests, " " + UUID.randomUUID()).thenApply(more -> both(passed, more));
        });
    }

    private List<Agent> takeBlocked(List<Agent> agents) {
        return agents.stream()
                .filter(agent -> results.remove(agent, Result.BLOCKED))
                .toList();
    }

    private static List<Agent> both(List<Agent> some, List<Agent> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }

    private CompletableFuture<List<Agent>> test(List<Agent> agents, Function<Agent, Tests> tests, String salt) {
        var operations = new ArrayList<Operation>();
        int[] starts = new int[agents.size() + 1];
        for (int i = 0; i < agents.size(); i++) {
            add(agents.get(i), tests.apply(agents.get(i)), salt, operations);
            starts[i + 1] = operations.size();
        }
        return ledger.certified(operations).thenApply(answers -> {
            var passed = new ArrayList<Agent>();
            for (int i = 0; i < agents.size(); i++) {
                Result result =
                        judge(agents.get(i), tests.apply(agents.get(i)), answers.subList(starts[i] + 1, starts[i + 1]));
                if (result == Result.WON) passed.add(agents.get(i));
                else results.put(agents.get(i), result);
            }
            return passed;
        });
    }

    /// An opening, and then each mark at each rival.
    private void add(Agent agent, Tests tests, String salt, List<Operation> operations) {
        Mark payer = tests.payer;
        operations.add(payer.opening(payer.id(OPEN + salt), ledger.bank()));
        for (Mark mark : tests.marks) {
            long number = mark.accountAt(0).number();
            for (Bank rival : tests.rivals) {
                UUID id = Mark.claiming(agent).id(tests.step + " " + rival.index() + " " + number + salt);
                operations.add(payer.test(id, ledger.bank(), new AccountId(rival.index(), number)));
            }
        }
    }

    private Result judge(Agent agent, Tests tests, List<Answer> answers) {
        if (answers.stream().anyMatch(Mark::foundItsPayerClosed)) closed.add(tests.payer);
        if (answers.stream().anyMatch(Mark::isInconclusive)) return Result.BLOCKED;
        List<Bank> inTheWay = IntStream.range(0, answers.size())
                .filter(i -> !Mark.foundNone(answers.get(i)))
                .mapToObj(i -> tests.rivals.get(i % tests.rivals.size()))
                .distinct()
                .toList();
        inTheWay.forEach(rival -> logLoss(agent, rival));
        return inTheWay.isEmpty() ? Result.WON : Result.LOST;
    }

    private static void logLoss(Agent agent, Bank rival) {
        LOG.log(
                Level.WARNING,
                rival.name() + " has marked the debtor's " + agent
                        + ", so it may have paid that agent's messages. Only if"
                        + " that mark is false and the bank is suspended, disregard it by 'gateway waive' with the id "
                        + waiverOf(rival, agent));
    }
}
