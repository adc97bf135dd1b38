package meridian.gateway.iso.legacy;

import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
/// Sends a transaction that a release up to 3.0.0 may have paid at another bank than today's payer to that bank.

public record FormerPayer(Payers payers) {
    /// The bank that is likeliest to have a word on it, or a negative number. The payer holds what another may have
    /// paid.
    public int bankToAsk(Payment payment) {
        return mayHavePaid(payment) ? payment.formerBank() : payment.bankOfAccounts();
    }

    /// What to send to [#bankToAsk], whose gateway finds out for itself whether it is the payer.
    public Instruction instructionToSend(Payment payment) {
        Instruction sent = payment.instruction();
        if (!mayHavePaid(payment)) return sent;
        Obstacle why = payment.payerBank() < 0 ? Obstacle.UNKNOWN_PAYER_BANK : Obstacle.BEFORE_CUT_OVER;
        return sent.with(null, sent.to(), why);
    }

    private boolean mayHavePaid(Payment payment) {
        return payment.formerBank() >= 0
                && Age.mayPredateCutOver(payment.instruction().identity(), payers, null);
    }
}
