package meridian.gateway.iso;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

    enum Result {
        WON,
        LOST,
        /// The bank cannot open its mark, or has frozen or closed it.
        BLOCKED
    }

    /// Of one agent: the marks that are tested at every rival, and from which of the bank's own.
    private record Tests(Mark payer, List<Mark> marks) {
        static Tests first(Agent agent) {
            return new Tests(
                    Mark.TESTER,
                    Stream.concat(Stream.of(Mark.claiming(agent)), Mark.inheritedBy(agent).stream())
                            .toList());
        }

        static Tests deciding(Agent agent) {
            return new Tests(Mark.claiming(agent), List.of(Mark.claiming(agent)));
        }
    }

    private final LedgerCalls ledger;
    private final Map<Agent, Result> results;

    Claims(LedgerCalls ledger, Map<Agent, Result> results) {
        this.ledger = ledger;
        this.results = results;
    }

    /// The id that a bank cancels once it has won. Its tests count only until then, as a close race leaves two marks.
    static UUID victoryOf(Agent agent) {
        return Mark.claiming(agent).id("won");
    }

    CompletableFuture<Void> make(List<Agent> agents) {
        return Inheritance.thatStoodElsewhere(agents, ledger).thenCompose(lost -> {
            lost.forEach(agent -> results.put(agent, Result.LOST));
            List<Agent> left =
                    agents.stream().filter(agent -> !lost.contains(agent)).toList();
            return ledger.confirmedRoster().thenCompose(roster -> makeAmong(roster, left));
        });
    }

    private CompletableFuture<Void> makeAmong(Roster roster, List<Agent> agents) {
        return rivalsIn(roster)
                .thenCompose(rivals ->
                        test(agents, Tests::first, rivals).thenCompose(left -> test(left, Tests::deciding, rivals)))
                .thenCompose(left -> left.isEmpty() ? CompletableFuture.allOf() : finish(roster, left));
    }

    /// A bank that joins after this look finds the marks open.
    private CompletableFuture<Void> finish(Roster tested, List<Agent> agents) {
        return ledger.confirmedRoster().thenCompose(now -> {
            if (now.banks().size() > tested.banks().size()) return makeAmong(now, agents);
            return ledger.certified(agents.stream()
                            .map(agent -> new Operation.Cancel(victoryOf(agent)))
                            .toList())
                    .thenAccept(_ -> agents.forEach(agent -> results.put(agent, Result.WON)));
        });
    }

    /// A suspension alone will not do: the agents of a bank that fails are the very ones that move.
    private CompletableFuture<List<Bank>> rivalsIn(Roster roster) {
        List<UUID> waivers = roster.banks().stream()
                .filter(Bank::suspended)
                .map(Claims::waiverOf)
                .toList();
        return ledger.usedAmong(waivers, LedgerCalls.NEWEST)
                .thenApply(given -> roster.banks().stream()
                        .filter(other -> other.index() != ledger.bank() && !given.contains(waiverOf(other)))
                        .toList());
    }

    /// The id that a bank cancels to say that another's marks are false.
    private static UUID waiverOf(Bank other) {
        return new Mark("false", Agent.withMemberId(other.name())).id("waiver");
    }

    /// A decline is for good, so what was blocked once needs new ids.
    private CompletableFuture<List<Agent>> test(List<Agent> agents, Function<Agent, Tests> tests, List<Bank> rivals) {
        return test(agents, tests, rivals, "").thenCompose(passed -> {
            List<Agent> blocked = agents.stream()
                    .filter(agent -> results.remove(agent, Result.BLOCKED))
                    .toList();
            return test(blocked, tests, rivals, " " + UUID.randomUUID())
                    .thenApply(more ->
                            Stream.concat(passed.stream(), more.stream()).toList());
        });
    }

    private CompletableFuture<List<Agent>> test(
            List<Agent> agents, Function<Agent, Tests> tests, List<Bank> rivals, String salt) {
        var operations = new ArrayList<Operation>();
        int[] starts = new int[agents.size() + 1];
        for (int i = 0; i < agents.size(); i++) {
            add(agents.get(i), tests.apply(agents.get(i)), rivals, salt, operations);
            starts[i + 1] = operations.size();
        }
        return ledger.certified(operations).thenApply(answers -> {
            var passed = new ArrayList<Agent>();
            for (int i = 0; i < agents.size(); i++) {
                Result result = judge(agents.get(i), answers.subList(starts[i] + 1, starts[i + 1]), rivals);
                if (result == Result.WON) passed.add(agents.get(i));
                else results.put(agents.get(i), result);
            }
            return passed;
        });
    }

    /// An opening, and then each mark at each rival.
    private void add(Agent agent, Tests tests, List<Bank> rivals, String salt, List<Operation> operations) {
        Mark payer = tests.payer;
        AccountId from = payer.accountAt(ledger.bank());
        operations.add(payer.opening(payer.id("open" + salt), ledger.bank()));
        for (Mark mark : tests.marks) {
            long number = mark.accountAt(0).number();
            for (Bank rival : rivals) {
                UUID id = Mark.claiming(agent).id(payer.meaning() + " " + rival.index() + " " + number + salt);
                operations.add(new Operation.Transfer(id, from, new AccountId(rival.index(), number), Long.MAX_VALUE));
            }
        }
    }

    private static Result judge(Agent agent, List<Answer> tests, List<Bank> rivals) {
        if (tests.stream().anyMatch(Claims::isAboutThePayer)) return Result.BLOCKED;
        for (int i = 0; i < tests.size(); i++) {
            if (tests.get(i).reason().equals("unknown_payee")) continue;
            if (!tests.get(i).replayed()) logLoss(agent, rivals.get(i % rivals.size()));
            return Result.LOST;
        }
        return Result.WON;
    }

    private static void logLoss(Agent agent, Bank rival) {
        LOG.log(
                Level.WARNING,
                rival.name() + " has marked the debtor's " + agent
                        + ", so it may have paid that agent's messages. Only if"
                        + " its marks are false and it is suspended, cancel the id " + waiverOf(rival)
                        + " to disregard them");
    }

    private static boolean isAboutThePayer(Answer test) {
        return test.reason().equals("unknown_payer") || test.reason().startsWith("payer_");
    }
}
