package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// One bank's attempt to become the only one that settles for an [Agent].
///
/// The bank opens its [Mark], and then tests every other bank's. Of two banks that both do so, the ledger's order puts
/// one's tests after the other's opening, so at most one finds no rival. A test is a transfer from the bank's own mark
/// that cannot be covered, and whose certified reason says whether the payee exists. It first tests from another
/// account, so that a bank which is sure to lose leaves no mark in the way of others. The ids are derived, so any
/// gateway of the bank can finish what another began, and a claim that was lost adds nothing when it is made again.
final class Claim {
    private static final System.Logger LOG = System.getLogger(Claim.class.getName());

    enum Result {
        WON,
        LOST,
        /// The bank cannot open its mark, or has frozen or closed it.
        BLOCKED
    }

    private final LedgerCalls ledger;
    private final int bank;
    private final Agent agent;
    private final Mark own;
    private final List<Mark> all;

    Claim(LedgerCalls ledger, Agent agent) {
        this.ledger = ledger;
        this.agent = agent;
        bank = ledger.bank();
        own = Mark.claiming(agent);
        all = Stream.concat(Stream.of(own), Mark.inheritedBy(agent).stream()).toList();
    }

    /// The id that a bank cancels once it has won. Its tests count only until then, since a close race leaves two marks.
    static UUID victoryOf(Agent agent) {
        return Mark.claiming(agent).id("won");
    }

    CompletableFuture<Result> make() {
        return Inheritance.hasStoodElsewhere(agent, ledger)
                .thenCompose(has ->
                        has ? completedFuture(Result.LOST) : ledger.confirmedRoster().thenCompose(this::among));
    }

    private CompletableFuture<Result> among(Roster roster) {
        return rivalsIn(roster)
                .thenCompose(rivals -> test(Mark.TESTER, all, rivals)
                        .thenCompose(first -> first == Result.WON ? test(own, List.of(own), rivals) : completedFuture(first)))
                .thenCompose(result -> result == Result.WON ? finish(roster) : completedFuture(result));
    }

    /// A bank that joins after this look finds the mark open.
    private CompletableFuture<Result> finish(Roster tested) {
        return ledger.confirmedRoster()
                .thenCompose(now -> now.banks().size() > tested.banks().size()
                        ? among(now)
                        : ledger.certified(List.of(new Operation.Cancel(victoryOf(agent))))
                                .thenApply(_ -> Result.WON));
    }

    /// A suspension alone will not do: the agents of a bank that fails are the very ones that move.
    private CompletableFuture<List<Bank>> rivalsIn(Roster roster) {
        List<UUID> waivers = roster.banks().stream()
                .filter(Bank::suspended)
                .map(Claim::waiverOf)
                .toList();
        CompletableFuture<Set<UUID>> given = ledger.usedAmong(waivers, LedgerCalls.NEWEST);
        return given.thenApply(used -> roster.banks().stream()
                .filter(other -> other.index() != bank && !used.contains(waiverOf(other)))
                .toList());
    }

    /// The id that a bank cancels to say that another's marks are false.
    private static UUID waiverOf(Bank other) {
        return new Mark("false", Agent.withMemberId(other.name())).id("waiver");
    }

    /// A decline is for good, so what was blocked once needs new ids.
    private CompletableFuture<Result> test(Mark payer, List<Mark> marks, List<Bank> rivals) {
        return test(payer, marks, rivals, "")
                .thenCompose(first -> first == Result.BLOCKED
                        ? test(payer, marks, rivals, " " + UUID.randomUUID())
                        : completedFuture(first));
    }

    private CompletableFuture<Result> test(Mark payer, List<Mark> marks, List<Bank> rivals, String salt) {
        var operations = new ArrayList<Operation>();
        operations.add(payer.opening(payer.id("open" + salt), bank));
        for (Bank rival : rivals) {
            for (Mark mark : marks) {
                AccountId payee = mark.accountAt(rival.index());
                UUID id = own.id(payer.meaning() + " " + payee.bank() + " " + payee.number() + salt);
                operations.add(new Operation.Transfer(id, payer.accountAt(bank), payee, Long.MAX_VALUE));
            }
        }
        return ledger.certified(operations).thenApply(answers -> {
            List<Answer> tests = answers.subList(1, answers.size());
            if (tests.stream().anyMatch(Claim::isAboutThePayer)) return Result.BLOCKED;
            for (int i = 0; i < tests.size(); i++) {
                if (tests.get(i).reason().equals("unknown_payee")) continue;
                if (!tests.get(i).replayed()) logLossTo(rivals.get(i / marks.size()));
                return Result.LOST;
            }
            return Result.WON;
        });
    }

    private void logLossTo(Bank rival) {
        LOG.log(
                Level.WARNING,
                rival.name() + " has marked the debtor's " + agent + ", so it may have paid that agent's messages. Only if"
                        + " its marks are false and it is suspended, cancel the id " + waiverOf(rival) + " to disregard them");
    }

    private static boolean isAboutThePayer(Answer test) {
        return test.reason().equals("unknown_payer") || test.reason().startsWith("payer_");
    }
}
