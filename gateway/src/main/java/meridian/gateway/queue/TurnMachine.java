package meridian.gateway.queue;

import java.util.Set;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Settlement;
import meridian.gateway.queue.TurnEvent.Admitted;
import meridian.gateway.queue.TurnEvent.Cancelled;
import meridian.gateway.queue.TurnEvent.Failed;
import meridian.gateway.queue.TurnEvent.Screened;
import meridian.gateway.queue.TurnEvent.Tried;
import meridian.gateway.queue.TurnState.Ended;
import meridian.gateway.queue.TurnState.Errand;
import meridian.gateway.queue.TurnState.Left;
import meridian.gateway.queue.TurnState.Ready;
import meridian.gateway.queue.TurnState.Screening;
import meridian.gateway.queue.TurnState.Trying;
import meridian.gateway.queue.TurnState.UsingUp;

/// Every rule of one turn of a queued payment. It asks nobody and reads no clock. A payment ends only once its id is
/// used, so all gateways agree without a word about its status, and any turn may be lost at any point.
record TurnMachine(QueueTerms terms) {
    /// Another id or bank may have paid it, so its end must not tell its bank to give the money back.
    private static final Set<Obstacle> MAY_BE_PAID = Set.of(
            Obstacle.POSSIBLE_DUPLICATE,
            Obstacle.BEFORE_CUT_OVER,
            Obstacle.OTHER_PAYER,
            Obstacle.FOREIGN_ACCOUNT,
            Obstacle.AGENT_NOT_REGISTERED);

    TurnState next(TurnState state, TurnEvent event) {
        return switch (state) {
            case Screening _ when event instanceof Screened found -> screened(found);
            case Ready(Errand errand) when event instanceof Admitted -> new Trying(errand);
            case Trying(Errand errand) when event instanceof Tried(Settlement heard) -> tried(errand, heard);
            case UsingUp _
            when event instanceof Cancelled(Answer answer) -> isFinal(answer) ? new Ended() : new Left(answer.reason());
            case Screening _, Ready _, Trying _ when event instanceof Failed(String reason) -> new Left(reason);
            default -> throw new IllegalStateException(event + " does not answer " + state);
        };
    }

    private static TurnState screened(Screened found) {
        if (found.isUsed()) return found.isTold() ? new Ended() : new Ready(Errand.TELL);
        // Only the writer knows what it has signed, and so what money is left.
        if (!found.writes()) return new Left(Reasons.NOT_THE_WRITER);
        if (found.isOverdue()) return new Ready(Errand.EXPIRE);
        return found.obstacle().isEmpty() ? new Ready(Errand.OFFER) : new Left(found.obstacle());
    }

    private TurnState tried(Errand errand, Settlement heard) {
        Answer answer = heard.answer();
        if (answer.status().isCertified() && heard.id().equals(terms.id())) return new Ended();
        if (isFinal(answer)) return new UsingUp(true);
        // The payer will neither pay nor reject it, as when it looks like a copy of one that is paid.
        if (errand != Errand.OFFER && answer.status() == Status.INVALID)
            return new UsingUp(Obstacle.labelled(answer.reason())
                    .filter(MAY_BE_PAID::contains)
                    .isPresent());
        return new Left(answer.reason());
    }

    static boolean isFinal(Answer answer) {
        return answer.status().isCertified() || answer.status() == Status.CONFLICT;
    }
}
