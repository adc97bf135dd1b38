package meridian.cli.payment;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterHttp;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.gateway.iso.InstructionJson.Extras;
import meridian.gateway.iso.Obstacle;

/// Finds the status of transactions whose debtor the directory no longer has at the bank that answers for them. It
/// only asks, so nothing is paid on its word, and a bank that is down is passed over.
///
/// @param gateways of the banks in this folder, by index
record FormerBanks(Map<Integer, BankGateway> gateways) {
    static final FormerBanks NONE = new FormerBanks(Map.of());

    private static final List<String> SIGNS_OF_A_MOVE = List.of(
            Obstacle.ASK_FORMER_BANK.label(),
            Obstacle.BANK_NOT_UPGRADED.label(),
            Obstacle.UNKNOWN_PAYER_ACCOUNT.label());

    interface Question {
        /// One for each row that was asked about.
        List<Said> ask(BankGateway gateway) throws InterruptedException;
    }

    record Said(Answer answer, Extras extras) {}

    record Found(int bank, Said said) {}

    static boolean mayKnowBetter(Answer answer) {
        return answer.status() == Status.INVALID && SIGNS_OF_A_MOVE.stream().anyMatch(answer.reason()::startsWith);
    }

    /// By position, for the rows that some bank other than `asked` has a word on.
    Map<Integer, Found> find(int asked, Question question) throws InterruptedException {
        var found = new HashMap<Integer, Found>();
        for (var bank : gateways.entrySet()) {
            if (bank.getKey() == asked) continue;
            List<Said> all;
            try {
                all = question.ask(bank.getValue());
            } catch (ClusterHttp.Unanswered | CommandFailure _) {
                continue;
            }
            bank.getValue().progressed();
            for (int i = 0; i < all.size(); i++) {
                Answer answer = all.get(i).answer;
                if (answer.status().isOpen() || answer.reason().equals(Obstacle.FOREIGN_ACCOUNT.label())) continue;
                if (answer.isApplied() || !found.containsKey(i)) found.put(i, new Found(bank.getKey(), all.get(i)));
            }
        }
        return found;
    }
}
