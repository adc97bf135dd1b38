package meridian.testkit.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Attempts;
import meridian.client.Await;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.machine.Dice;

/// Callers who follow the manual and nothing more. They time out early, send again on another connection to any of
/// their bank's gateways, and give a transfer up as soon as they may. A connection can hold a call for seconds, so a
/// later attempt can overtake an earlier one. Every third attempt waits for the COMMIT certificate.
public final class ImpatientCallers {
    private static final int MOST_ATTEMPTS = 6;
    private static final double SLOW_CONNECTIONS = 0.2;

    private final Consortium consortium;
    private final Dice dice;
    private final List<Caller> callers = new ArrayList<>();
    private final List<Answer> loneOutcomes = new ArrayList<>();
    private boolean stopped;

    public ImpatientCallers(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
    }

    /// Adds a bank with this many new transfers a second.
    public ImpatientCallers start(SimBank bank, double perSecond) {
        consortium.after(Duration.ofNanos((long) (dice.nextExponential() / perSecond * 1e9)), () -> {
            if (stopped) return;
            callers.add(new Caller(bank));
            callers.getLast().attempt();
            start(bank, perSecond);
        });
        return this;
    }

    /// No more transfers begin.
    public void stop() {
        stopped = true;
    }

    /// The ids of the transfers whose attempts add up to this.
    public List<UUID> idsThatAre(Status status) {
        return callers.stream()
                .filter(caller -> caller.attempts.answer().status() == status)
                .map(caller -> caller.transfer.id())
                .toList();
    }

    /// The outcomes that calls got before any other attempt at their transfer had reached a gateway.
    public List<Answer> loneOutcomes() {
        return List.copyOf(loneOutcomes);
    }

    private final class Caller {
        final SimBank bank;
        final Operation transfer;
        final Attempts attempts = new Attempts();
        int made;
        int arrived;

        Caller(SimBank bank) {
            this.bank = bank;
            var id = new UUID(dice.nextLong(), dice.nextLong());
            transfer = new Operation.Transfer(
                    id, bank.account(0).id(), bank.account(1).id(), 1);
        }

        void attempt() {
            if (attempts.answer().status() != Status.PENDING || ++made > MOST_ATTEMPTS) return;
            attempts.begin();
            SimGateway gateway = dice.pick(bank.gateways());
            Await await = (transfer.id().hashCode() + made) % 3 == 0 ? Await.COMMIT : Await.DEFAULT;
            Duration timeout = dice.millis(1, 3000);
            consortium.after(dice.chance(SLOW_CONNECTIONS) ? dice.millis(100, 4000) : Duration.ZERO, () -> {
                arrived++;
                var _ = gateway.submit(transfer, null, await, timeout)
                        .thenAccept(answer -> consortium.after(Duration.ZERO, () -> answered(answer)));
            });
            consortium.after(dice.millis(10, 1000), this::attempt);
        }

        void answered(Answer answer) {
            if (arrived == 1 && answer.status().isCertified()) loneOutcomes.add(answer);
            if (attempts.answered(answer).status().isTurnedAway())
                consortium.checker().banks().gaveUp(bank.index(), transfer.id());
        }
    }
}
