package meridian.gateway.iso;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import meridian.gateway.iso.Message.Transaction;
import org.jspecify.annotations.Nullable;

/// Puts transactions into one ledger's terms. Identifiers that contradict each other name nothing, since following
/// either one would be a guess.
///
/// @param nowMs decides whether a transaction is due
public record Translator(Directory directory, String currency, int decimals, long nowMs) {
    /// One payment for each transaction, in order.
    public List<Payment> translate(List<Message> messages) {
        var payments = new ArrayList<Payment>();
        for (Message message : messages) {
            for (Transaction transaction : message.transactions()) payments.add(translate(message, transaction));
        }
        return payments;
    }

    private Payment translate(Message message, Transaction transaction) {
        var router = new Router(directory, currency);
        Route route = transaction.route();
        int payerBank = router.bankOf(route.debtor().agent());
        Router.Routed routed = router.route(route, payerBank);
        Period period = route.limit(transaction.period(), Route.INSTANT_LIMIT);
        long amount = transaction.currency().equals(currency) ? minorUnits(transaction.amount()) : 0;
        Obstacle obstacle = obstacleInFields(transaction, period, amount);
        if (obstacle == null) {
            if (payerBank < 0) obstacle = Obstacle.UNKNOWN_PAYER_BANK;
            else if (!message.totalsAgree()) obstacle = Obstacle.CONTROL_SUM_MISMATCH;
            else if (routed.obstacle() != null) obstacle = routed.obstacle();
            else if (period.fromMs() > nowMs) obstacle = Obstacle.NOT_YET_DUE;
        }
        Variants variants = routed.isListed() ? transaction.variants().listed() : transaction.variants();
        boolean isMistakable = !transaction.references().uetr().isEmpty() && Ids.mayBeDerived(transaction.id());
        var instruction = new Instruction(
                transaction.id(),
                transaction.content(),
                isMistakable ? variants.withUetr() : variants,
                routed.from(),
                routed.to(),
                amount,
                period.untilMs(),
                obstacle,
                transaction.firstTwin(),
                transaction.identifiers(),
                Agent.of(transaction.debtor()));
        return new Payment(message, transaction, payerBank, instruction);
    }

    private @Nullable Obstacle obstacleInFields(Transaction transaction, Period period, long amount) {
        if (!transaction.currency().equals(currency)) return Obstacle.WRONG_CURRENCY;
        if (transaction.amount().signum() == 0) return Obstacle.ZERO_AMOUNT;
        if (amount == 0) return Obstacle.INVALID_AMOUNT;
        if (transaction.debtor().account().isEmpty()) return Obstacle.NO_PAYER_ACCOUNT;
        if (transaction.creditor().account().isEmpty()) return Obstacle.NO_PAYEE_ACCOUNT;
        if (transaction.route().settlesElsewhere()) return Obstacle.SETTLED_ELSEWHERE;
        return nowMs < period.unclearFromMs() ? null : Obstacle.UNCLEAR_SETTLEMENT_TIME;
    }

    /// In XML the point is always the decimal point, so further zeros are no ambiguity. Nothing is rounded.
    private long minorUnits(BigDecimal amount) {
        try {
            return amount.movePointRight(decimals).longValueExact();
        } catch (ArithmeticException _) {
            return 0;
        }
    }
}
