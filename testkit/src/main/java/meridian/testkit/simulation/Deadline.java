package meridian.testkit.simulation;

import static meridian.testkit.invariant.Promise.PROGRESS;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.protocol.committee.Committee;

/// Runs a simulation until something has happened, and fails if that is not by a certain simulated time.
public final class Deadline {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private final Consortium consortium;
    private final Duration due;
    private final Duration allowed;

    Deadline(Consortium consortium, Duration due) {
        this.consortium = consortium;
        this.due = due;
        this.allowed = due.minus(consortium.now());
    }

    public void await(String what, BooleanSupplier condition) {
        PROGRESS.require(
                consortium.runUntil(due.minus(consortium.now()), condition),
                () -> "waited " + allowed.toMillis() + " ms for " + what + "\n" + consortium.describe());
    }

    /// Waits for a certified outcome, sending the payment again whenever it is left pending or refused.
    public Payment awaitCertificate(Payment payment) {
        awaitAnswers(List.of(payment));
        PROGRESS.require(payment.isCertified(), () -> "no certificate can come for " + payment);
        return payment;
    }

    /// The same for many payments, for which a conflict is an answer too.
    public void awaitAnswers(List<Payment> payments) {
        for (List<Payment> open = open(payments); !open.isEmpty(); open = open(open)) {
            Payment first = open.getFirst();
            await("the outcome of " + first, () -> consortium.now().compareTo(due) < 0);
            open.stream().filter(Payment::isAnswered).forEach(Payment::retry);
            consortium.runUntil(RETRY_PAUSE, first::isCertified);
        }
    }

    private static List<Payment> open(List<Payment> payments) {
        return payments.stream().filter(payment -> payment.status().isOpen()).toList();
    }

    /// Waits until the present epoch has ended and the next has certified a block.
    public Committee awaitNextCommittee() {
        long epoch = consortium.committee().epoch();
        await(
                "the committee after epoch " + epoch,
                () -> consortium.committee().epoch() > epoch
                        && consortium.height() >= consortium.committee().firstHeight());
        return consortium.committee();
    }

    /// Waits until every bank's gateway takes writes and sees certificates.
    public void awaitService() {
        for (SimBank bank : consortium.banks()) await(bank.gateway() + " to serve", bank.gateway()::isServing);
    }

    /// Waits until the node has executed all that is certified now.
    public void awaitCaughtUp(SimNode node) {
        long height = consortium.height();
        await(node + " to reach height " + height, () -> node.height() >= height);
    }
}
