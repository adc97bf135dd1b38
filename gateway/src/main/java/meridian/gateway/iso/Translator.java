package meridian.gateway.iso;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.gateway.iso.Message.Party;
import meridian.gateway.iso.Message.Transaction;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Puts transactions into one ledger's terms. Identifiers that contradict each other name nothing, since following
/// either one would be a guess.
///
/// @param nowMs decides whether a transaction is due
public record Translator(Directory directory, String currency, int decimals, long nowMs) {
    private static final int UNKNOWN = -1;
    private static final Pattern LEDGER_SPELLING = Pattern.compile("[A-Za-z].*-[0-9]+");

    /// One payment for each transaction, in order.
    public List<Payment> translate(List<Message> messages) {
        var payments = new ArrayList<Payment>();
        for (Message message : messages) {
            for (Transaction transaction : message.transactions()) payments.add(translate(message, transaction));
        }
        return payments;
    }

    private Payment translate(Message message, Transaction transaction) {
        int payerBank = bankOf(transaction.debtor());
        int payeeBank = bankOf(transaction.creditor());
        AccountId from = accountOf(transaction.debtor(), payerBank);
        AccountId to = accountOf(transaction.creditor(), payeeBank);
        long amount = transaction.currency().equals(currency) ? minorUnits(transaction.amount()) : 0;
        Obstacle obstacle = obstacleInFields(transaction, amount);
        if (obstacle == null) {
            if (payerBank < 0) obstacle = Obstacle.UNKNOWN_PAYER_BANK;
            else if (!message.totalsAgree()) obstacle = Obstacle.CONTROL_SUM_MISMATCH;
            else if (payeeBank < 0) obstacle = Obstacle.UNKNOWN_PAYEE_BANK;
            else if (from == null) obstacle = Obstacle.UNKNOWN_PAYER_ACCOUNT;
            else if (to == null) obstacle = Obstacle.UNKNOWN_PAYEE_ACCOUNT;
            else if (transaction.period().fromMs() > nowMs) obstacle = Obstacle.NOT_YET_DUE;
        }
        boolean isListed = isListed(transaction.debtor(), from) || isListed(transaction.creditor(), to);
        Variants variants = isListed ? transaction.variants().listed() : transaction.variants();
        boolean isMistakable = !transaction.references().uetr().isEmpty() && Ids.mayBeDerived(transaction.id());
        var instruction = new Instruction(
                transaction.id(),
                transaction.content(),
                isMistakable ? variants.withUetr() : variants,
                from,
                to,
                amount,
                transaction.period().untilMs(),
                obstacle,
                transaction.firstTwin(),
                transaction.identifiers(),
                Agent.of(transaction.debtor()));
        return new Payment(message, transaction, payerBank, instruction);
    }

    private @Nullable Obstacle obstacleInFields(Transaction transaction, long amount) {
        if (!transaction.currency().equals(currency)) return Obstacle.WRONG_CURRENCY;
        if (transaction.amount().signum() == 0) return Obstacle.ZERO_AMOUNT;
        if (amount == 0) return Obstacle.INVALID_AMOUNT;
        if (transaction.debtor().account().isEmpty()) return Obstacle.NO_PAYER_ACCOUNT;
        if (transaction.creditor().account().isEmpty()) return Obstacle.NO_PAYEE_ACCOUNT;
        return nowMs < transaction.period().unclearFromMs() ? null : Obstacle.UNCLEAR_SETTLEMENT_TIME;
    }

    /// In XML the point is always the decimal point, so further zeros are no ambiguity. Nothing is rounded.
    private long minorUnits(BigDecimal amount) {
        try {
            return amount.movePointRight(decimals).longValueExact();
        } catch (ArithmeticException _) {
            return 0;
        }
    }

    private int[] banksNamedBy(Party party) {
        return new int[] {
            directory.bankWithBic(party.bic()),
            directory.bankWithMemberId(party.memberId()),
            directory.bankWithMemberId(party.otherAgent())
        };
    }

    private int bankOf(Party party) {
        int bank = UNKNOWN;
        for (int candidate : banksNamedBy(party)) {
            if (candidate < 0) continue;
            if (bank >= 0 && bank != candidate) return UNKNOWN;
            bank = candidate;
        }
        return bank;
    }

    /// Whether any of a party's identifiers, taken by itself, stands for another bank or account than this. So a
    /// sender cannot hide a known account behind an agent that is unknown.
    public boolean contradicts(Party party, AccountId account) {
        if (Arrays.stream(banksNamedBy(party)).anyMatch(bank -> bank >= 0 && bank != account.bank())) return true;
        AccountId named = namedAlone(party, account.bank());
        return named != null && !named.equals(account);
    }

    /// Whether nothing places a party at this bank, and its account reads as one at another: in the ledger's
    /// spelling at a bank that joined later, or as a number that another bank lists. Any bank may use those numbers
    /// too, so this contradicts nothing. But a creditor would take the message for its own.
    public boolean mayBeElsewhere(Party party, int bank) {
        if (Arrays.stream(banksNamedBy(party)).anyMatch(named -> named >= 0) || namedAlone(party, bank) != null)
            return false;
        return LEDGER_SPELLING.matcher(party.otherAccount()).matches()
                || IntStream.range(0, directory.bankCount())
                        .anyMatch(other -> directory.accountAt(other, party.otherAccount()) != null);
    }

    /// What a party's account stands for if it is at this bank, whatever its agent says. Null if it is not listed.
    public @Nullable AccountId namedAlone(Party party, int bank) {
        AccountId named = otherAccount(party.otherAccount(), bank);
        return named != null ? named : directory.accountWithIban(party.account());
    }

    private @Nullable AccountId accountOf(Party party, int bank) {
        if (bank < 0) return null;
        AccountId account = party.iban().isEmpty()
                ? otherAccount(party.otherAccount(), bank)
                : directory.accountWithIban(party.iban());
        return account != null && account.bank() == bank ? account : null;
    }

    /// A bare number must be listed: a bank's own numbering need not be the ledger's, and 42 there could be someone
    /// else here.
    private @Nullable AccountId otherAccount(String identifier, int bank) {
        AccountId listed = directory.accountAt(bank, identifier);
        return listed != null ? listed : inLedgerSpelling(identifier);
    }

    private boolean isListed(Party party, @Nullable AccountId account) {
        return account != null
                && (!party.iban().isEmpty() || directory.accountAt(account.bank(), party.otherAccount()) != null);
    }

    private @Nullable AccountId inLedgerSpelling(String identifier) {
        try {
            return AccountId.parse(identifier, directory::bankNamed);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
