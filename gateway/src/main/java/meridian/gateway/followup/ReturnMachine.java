package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;

import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.gateway.followup.ReturnFit.Fitted;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Verdict;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// The life of one return, as a function from its state and an event to its next state and one effect.
///
/// @param bank the name of the one that returns
/// @param text the return as it was sent
/// @param isRepeat whether an earlier row of its request has its id. It then only looks at that id, and writes
///     nothing: its content may count that row, and no message that holds it alone would open such a seal
record ReturnMachine(String bank, Return text, long amount, boolean isRepeat) {
    /// A claim that has been first for this long is taken to have lost its gateway, and its id is cancelled.
    private static final long ABANDONED_MS = 7_000;

    /// No gap between two blocks counts for more, since nobody could resend during an outage.
    private static final long LONGEST_STEP_MS = 2_000;

    sealed interface State {}

    /// Behind an earlier return of the same payment in its request.
    record Queued() implements State {}

    /// It looks for its payment, or points to the id which that gives it.
    record Finding() implements State {}

    /// @param vigil null unless it waits for an earlier claim
    record Claiming(Fitted fit, @Nullable Vigil vigil) implements State {}

    record Paying(Fitted fit) implements State {}

    /// It is paid, and its message seeks a second disk.
    ///
    /// @param isKept whether it is known to have had one
    record Telling(Settlement paid, boolean isKept) implements State {}

    record Answered(Settlement answer) implements State {}

    /// The wait for one earlier claim. Each has its own time, since it may itself have been waiting until now. That
    /// counts while blocks come, and by the monotonic clock, since ledger time may stand still.
    record Vigil(UUID awaited, long waitedMs, long lookedMs, long lookedHeight) {}

    sealed interface Event {}

    /// Its turn has come, its write is certified, or its pause is over.
    record GoOn() implements Event {}

    record Found(ReturnFit.Finding finding) implements Event {}

    record Ranked(ClaimRow.Standing standing) implements Event {}

    record Settled(Settlement settlement) implements Event {}

    /// An earlier request has brought its message to two disks. This one still waits, to deliver it again.
    record WasKept() implements Event {}

    record Told(boolean isKept) implements Event {}

    sealed interface Effect {}

    record Find() implements Effect {}

    record Rank(ClaimRow row) implements Effect {}

    record Write(Operation.Cancel cancel) implements Effect {}

    record Pause() implements Effect {}

    /// Pays it, rejects it or repeats its answer.
    ///
    /// @param original see [Fitted]
    record Settle(Instruction instruction, @Nullable UUID original) implements Effect {}

    /// @param receiver negative if its message cannot go out, so that only the ledger can show it to be safe
    record Tell(Settlement paid, int receiver, @Nullable UUID original) implements Effect {}

    record Finish() implements Effect {}

    record Nothing() implements Effect {}

    record Step(State next, Effect effect) {}

    /// What the gateway knows at an event.
    ///
    /// @param runningMs by a monotonic clock
    record Circumstances(long runningMs, long height, boolean isSuspended, boolean hasTimeLeft) {}

    Step step(State state, Event event, Circumstances now) {
        return switch (event) {
            case GoOn _ ->
                state instanceof Claiming(Fitted fit, Vigil _)
                        ? new Step(state, rank(fit))
                        : new Step(new Finding(), new Find());
            case Found(ReturnFit.NeedsPointer(UUID from, UUID to)) -> write(state, Stored.pointer(from, to), now);
            case Found(ReturnFit.BesideItsLike(UUID id, ClaimRow.Held held)) -> held(id, held);
            case Found(ReturnFit.Untold(UUID id)) ->
                finish(Settlement.uncertified(id, Status.PENDING, Settlement.NOT_SAVED));
            case Found(Fitted fit) -> found(fit);
            case Ranked(ClaimRow.Standing standing) -> ranked((Claiming) state, standing, now);
            case Settled(Settlement settled) -> settled(state, settled);
            case WasKept _ ->
                new Step(state instanceof Telling told ? new Telling(told.paid, true) : state, new Nothing());
            case Told(boolean isKept) -> finish(isKept ? ((Telling) state).paid : answerIn(state));
        };
    }

    /// What its caller is told at this point.
    Settlement answerIn(State state) {
        return switch (state) {
            case Answered(Settlement answer) -> answer;
            case Telling(Settlement paid, boolean isKept) -> isKept ? paid : paid.stillPending(Settlement.NOT_SAVED);
            case Queued _, Finding _, Claiming _, Paying _ -> Settlement.underWay(idIn(state));
        };
    }

    UUID idIn(State state) {
        return switch (state) {
            case Queued _, Finding _ -> text.idSoFar();
            case Claiming(Fitted fit, Vigil _) -> fit.sent().id();
            case Paying(Fitted fit) -> fit.hasItsId() ? fit.sent().id() : Return.NO_ID;
            case Telling(Settlement paid, boolean _) -> paid.id();
            case Answered(Settlement answer) -> answer.id();
        };
    }

    private Step found(Fitted fit) {
        Obstacle why = fit.obstacle();
        if (isRepeat) return settle(fit, why == null || why.canReject() ? Obstacle.POSSIBLE_DUPLICATE : why);
        return fit.needsClaim() ? new Step(new Claiming(fit, null), rank(fit)) : settle(fit, why);
    }

    private static Step held(UUID id, ClaimRow.Held held) {
        Stored paid = held.paid();
        String place =
                paid == null ? "" : paid.place().height() + "/" + paid.place().index();
        Answer answer = Answer.uncertified(Status.INVALID, Obstacle.POSSIBLE_DUPLICATE.label());
        return finish(new Settlement(id, answer, "", null, "", place));
    }

    private Step write(State state, Operation.Cancel cancel, Circumstances now) {
        return now.isSuspended ? pending(state, Reasons.BANK_SUSPENDED) : unlessLate(state, new Write(cancel), now);
    }

    private Effect rank(Fitted fit) {
        return new Rank(new ClaimRow(requireNonNull(fit.credit()), fit.sent(), amount));
    }

    private Step ranked(Claiming state, ClaimRow.Standing standing, Circumstances now) {
        return switch (standing) {
            case ClaimRow.Granted _ -> settle(state.fit, null);
            case ClaimRow.Denied(Obstacle why) -> settle(state.fit, why);
            case ClaimRow.Held held -> held(idIn(state), held);
            case ClaimRow.Unclaimed(Operation.Cancel claim) -> write(state, claim, now);
            case ClaimRow.Behind(UUID first) -> {
                Vigil vigil = continued(state.vigil, first, now);
                Effect effect = vigil.waitedMs > ABANDONED_MS ? new Write(new Operation.Cancel(first)) : new Pause();
                yield unlessLate(new Claiming(state.fit, vigil), effect, now);
            }
        };
    }

    private static Vigil continued(@Nullable Vigil last, UUID first, Circumstances now) {
        if (last == null || !last.awaited.equals(first)) return new Vigil(first, 0, now.runningMs, now.height);
        if (now.height == last.lookedHeight) return last;
        long stepMs = Math.min(now.runningMs - last.lookedMs, LONGEST_STEP_MS);
        return new Vigil(first, last.waitedMs + stepMs, now.runningMs, now.height);
    }

    private Step settle(Fitted fit, @Nullable Obstacle obstacle) {
        Instruction instruction = fit.sent().instruction(bank, fit.credit(), amount, fit.inOtherZones(), obstacle);
        return new Step(new Paying(fit), new Settle(instruction, fit.original()));
    }

    /// The bank that was paid is told, whatever the return would fit by now.
    private Step settled(State state, Settlement settled) {
        if (!(state instanceof Paying(Fitted fit))) return finish(settled);
        if (!settled.answer().isApplied())
            return finish(fit.hasItsId() || isOfItsPayment(settled) ? settled : withNoId(fit, settled));
        Operation.Transfer stored = settled.stored();
        Return.Credit credit = fit.credit();
        AccountId paid = stored != null ? stored.to() : credit == null ? null : credit.from();
        UUID original = fit.original();
        int receiver = paid == null || original == null ? -1 : paid.bank();
        return new Step(new Telling(settled, false), new Tell(settled, receiver, original));
    }

    /// Whether what the ledger holds shows that it is under the id which the return's payment gives. An earlier
    /// release rejected a return under the id of its text, which stops no copy that names its payment otherwise.
    private boolean isOfItsPayment(Settlement settled) {
        Status status = settled.answer().status();
        if (text.showsItsId())
            return status.isCertified()
                    || status == Status.CONFLICT
                    || !settled.appliedAt().isEmpty();
        return !settled.salt().isEmpty()
                && (status == Status.DECLINED || !settled.id().equals(text.id()));
    }

    private static Settlement withNoId(Fitted fit, Settlement settled) {
        return Verdict.of(settled.answer()).isRejection()
                ? Settlement.uncertified(
                        Return.NO_ID,
                        Status.INVALID,
                        requireNonNull(fit.obstacle()).label())
                : new Settlement(Return.NO_ID, settled.answer(), "");
    }

    private Step unlessLate(State next, Effect effect, Circumstances now) {
        return now.hasTimeLeft ? new Step(next, effect) : pending(next, Reasons.TIMEOUT);
    }

    private Step pending(State state, String reason) {
        return finish(Settlement.uncertified(idIn(state), Status.PENDING, reason));
    }

    private static Step finish(Settlement answer) {
        return new Step(new Answered(answer), new Finish());
    }
}
