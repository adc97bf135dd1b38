package meridian.cli.payment;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.cli.Terminal;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.gateway.iso.Instruction;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Ids belong to banks, and a change of the directory can move a debtor to a bank that has never seen its ids. So
/// before
/// a message is sent, each bank of the folder is asked whether it has those transactions whose debtor can have moved.
final class EarlierBanks {
    private final TransferXml file;
    private final int[] rows;

    /// By position in `rows`: the bank with the best claim, and that claim.
    private final int[] holders;

    private final int[] claims;
    private boolean isAnyOpen;

    EarlierBanks(TransferXml file, Roster founders) {
        this.file = file;
        rows = IntStream.range(0, file.size())
                .filter(row -> !file.payments().get(row).hasFixedBank(founders))
                .toArray();
        holders = new int[rows.length];
        claims = new int[rows.length];
    }

    /// Leaves each such transaction to the bank that has it. Returns false if a bank did not answer, and then nothing
    /// may be sent.
    ///
    /// @param banks those of the folder, by their indexes
    boolean ask(Map<Integer, String> banks, Function<String, BankGateway> gateways, Duration patience)
            throws InterruptedException {
        boolean areAllAtTheOnlyBank =
                banks.size() == 1 && Arrays.stream(rows).allMatch(row -> banks.containsKey(payerBank(row)));
        if (rows.length == 0 || areAllAtTheOnlyBank) return true;
        for (var bank : banks.entrySet()) {
            new Submission(new Questions(bank.getValue()), patience, (answer, at) -> hear(bank.getKey(), at, answer))
                    .run(gateways);
            if (!isAnyOpen) continue;
            Terminal.note(bank.getValue() + " did not say whether it paid any of this file under an earlier directory");
            return false;
        }
        for (int at = 0; at < rows.length; at++) {
            if (claims[at] > 0 && holders[at] != payerBank(rows[at])) file.leaveTo(holders[at], rows[at]);
        }
        return true;
    }

    /// A payment outranks a rejection, and then the present bank any other.
    private void hear(int bank, int at, Answer answer) {
        isAnyOpen |= answer.status().isOpen();
        if (!instruction(at).isHeldBy(answer)) return;
        boolean isRejection = answer.status() == Status.CANCELLED || answer.status() == Status.DECLINED;
        int claim = (isRejection ? 1 : 3) + (bank == payerBank(rows[at]) ? 1 : 0);
        if (claim <= claims[at]) return;
        claims[at] = claim;
        holders[at] = bank;
    }

    private int payerBank(int row) {
        return file.payments().get(row).payerBank();
    }

    private Instruction instruction(int at) {
        return file.payments().get(rows[at]).instruction();
    }

    private final class Questions implements Rows {
        private final String bank;

        Questions(String bank) {
            this.bank = bank;
        }

        @Override
        public int size() {
            return rows.length;
        }

        @Override
        public @Nullable String whyInvalid(int at) {
            return null;
        }

        @Override
        public String bankToAsk(int at) {
            return bank;
        }

        @Override
        public boolean isLinked(int at) {
            return false;
        }

        @Override
        public List<Answer> send(BankGateway gateway, int[] some, Turn turn, Duration wait)
                throws InterruptedException {
            return gateway.send(file.body(some, at -> instruction(at).asQuestion()), null, wait);
        }
    }
}
