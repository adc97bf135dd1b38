package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;

/// One bank's attempt to become the only one that settles for an [Agent].
///
/// The bank opens its [Mark], and then tests every other bank's. Of two banks that both do so, the ledger's order puts
/// one's tests after the other's opening, so at most one finds no rival. A test is a transfer from the bank's own mark
/// that cannot be covered, and whose certified reason says whether the payee exists. The ids are derived, so any
/// gateway of the bank can finish what another began, and a claim that was lost adds nothing when it is made again.
final class Claim {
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

    Claim(LedgerCalls ledger, Agent agent) {
        this.ledger = ledger;
        this.agent = agent;
        bank = ledger.bank();
        own = Mark.claiming(agent);
    }

    /// The id that a bank cancels once it has won. Its tests count only until then, since losers leave marks too.
    static UUID victoryOf(Agent agent) {
        return Mark.claiming(agent).id("won");
    }

    CompletableFuture<Result> make() {
        return Inheritance.rivalsOf(agent, ledger).thenCompose(inherited -> {
            if (inherited.isLost()) return completedFuture(Result.LOST);
            List<Mark> rivals =
                    Stream.concat(Stream.of(own), inherited.marks().stream()).toList();
            // A decline is for good, so what was blocked once needs new ids.
            return attempt("", rivals, ledger.knownBanks())
                    .thenCompose(first -> first == Result.BLOCKED
                            ? attempt(" " + UUID.randomUUID(), rivals, ledger.knownBanks())
                            : completedFuture(first));
        });
    }

    private CompletableFuture<Result> attempt(String salt, List<Mark> rivals, int banks) {
        var operations = new ArrayList<Operation>();
        operations.add(own.opening(own.id("open" + salt), bank));
        for (int other = 0; other < banks; other++) {
            if (other == bank) continue;
            for (Mark rival : rivals) operations.add(test(rival.accountAt(other), salt));
        }
        return ledger.certified(operations).thenCompose(answers -> {
            List<String> reasons = answers.stream().skip(1).map(Answer::reason).toList();
            if (reasons.stream().anyMatch(Claim::isAboutThePayer)) return completedFuture(Result.BLOCKED);
            if (!reasons.stream().allMatch("unknown_payee"::equals)) return completedFuture(Result.LOST);
            // A bank that joins after this look finds the mark open.
            return ledger.confirmedRoster()
                    .thenApply(roster -> roster.banks().size())
                    .thenCompose(now -> now > banks
                            ? attempt(salt, rivals, now)
                            : ledger.certified(List.of(new Operation.Cancel(victoryOf(agent))))
                                    .thenApply(_ -> Result.WON));
        });
    }

    private Operation test(AccountId rival, String salt) {
        UUID id = own.id("test " + rival.bank() + " " + rival.number() + salt);
        return new Operation.Transfer(id, own.accountAt(bank), rival, Long.MAX_VALUE);
    }

    private static boolean isAboutThePayer(String reason) {
        return reason.equals("unknown_payer") || reason.startsWith("payer_");
    }
}
