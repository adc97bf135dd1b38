package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;

import java.util.List;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// One operation, with the last thing that its bank has been told about it.
public final class Payment {
    private final SimBank bank;
    private final Operation operation;
    private final List<Payment> group;
    private @Nullable Answer answer;
    private int callsUnderWay;
    private long answeredNanos;

    /// @param group the payments that apply or fail together, this one included
    Payment(SimBank bank, Operation operation, List<Payment> group) {
        this.group = group;
        this.bank = bank;
        this.operation = operation;
    }

    public SimBank bank() {
        return bank;
    }

    public Operation operation() {
        return operation;
    }

    /// Whether no call for it is waiting. A gateway that dies answers `pending`.
    public boolean isAnswered() {
        return callsUnderWay == 0;
    }

    public boolean isCertified() {
        return status().isCertified();
    }

    public Status status() {
        return answer == null ? Status.PENDING : answer.status();
    }

    public Answer answer() {
        return requireNonNull(answer, "there is no answer yet");
    }

    /// The simulated time of the last answer.
    public long answeredNanos() {
        return answeredNanos;
    }

    /// Sends it again, with the same id, and with the rest of its linked group if it has one.
    public Payment retry() {
        return retryAt(bank.gateway());
    }

    public Payment retryAt(SimGateway gateway) {
        gateway.submit(group, bank.await());
        return this;
    }

    void called() {
        callsUnderWay++;
    }

    void answered(Answer latest, long nowNanos) {
        callsUnderWay--;
        if (isCertified() && !latest.status().isCertified()) return;
        answer = latest;
        answeredNanos = nowNanos;
    }

    @Override
    public String toString() {
        return operation + ", answered " + answer;
    }
}
