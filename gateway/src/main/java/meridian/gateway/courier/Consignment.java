package meridian.gateway.courier;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.gateway.courier.ConsignmentEffect.End;
import meridian.gateway.courier.ConsignmentState.Doubt;
import meridian.gateway.courier.ConsignmentState.Doubted;
import meridian.gateway.courier.ConsignmentState.Gone;
import meridian.gateway.courier.ConsignmentState.Intended;
import meridian.gateway.courier.ConsignmentState.Kept;
import meridian.gateway.courier.ConsignmentState.Mark;
import meridian.gateway.courier.ConsignmentState.Paid;
import meridian.gateway.courier.ConsignmentState.Safe;
import meridian.gateway.courier.ConsignmentState.Taken;
import meridian.gateway.courier.ConsignmentState.Unproven;
import meridian.gateway.courier.CourierCaller.Goal;
import meridian.gateway.courier.CourierCaller.Standing;
import meridian.gateway.letter.Reach;
import meridian.gateway.store.Spool;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// One message in a [Courier]'s hands. It reaches nothing: [#take] gives it an event, and it answers with effects.
final class Consignment {
    /// For how long a letter stands.
    static final long STANDING_NANOS = 1_000_000_000;

    /// For how long the sender of a transfer waits for a second disk. The receiver may have to be woken first.
    static final long KEEPING_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long LEAST_PAUSE_NANOS = 25_000_000;
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

    /// After this, the sender's other gateways are asked for that disk too.
    private static final long RECEIVERS_HEAD_START_NANOS = 500_000_000;

    /// A transfer whose id stays unused for this long, by the ledger's clock and by this gateway's, was lost with its
    /// gateway, or voided.
    private static final long LOST_MS = 10_000;

    /// The same for one whose request may still be waiting to sign it.
    private static final long UNSIGNED_MS = Duration.ofMinutes(1).toMillis();

    /// A message as it goes out and lies on disk.
    ///
    /// @param transfer null if it moves nothing
    record Text(Bytes letter, @Nullable UUID transfer) {}

    /// The clocks at an event.
    ///
    /// @param runOutBeforeMs what was made earlier has [run out][LetterCustody#runOutBeforeMs]
    record Moment(long nanos, long ledgerMs, long runOutBeforeMs) {}

    private final Spool.Item item;
    private final Consumer<ConsignmentEffect> out;
    private final Copies copies;
    private final List<CourierCaller> callers = new ArrayList<>();
    private ConsignmentState state;
    private long madeMs;
    private boolean isOverdue;
    private Reach reach = Reach.NOT_REACHED;

    /// Its present round of repeats. Null until its turn has come.
    private ConsignmentEvent.@Nullable Repeat round;

    /// Null while it is only on disk.
    private @Nullable Bytes letter;

    /// Null until its letter has been seen, and if it tells of none.
    private @Nullable UUID transfer;

    /// @param text null for one that an earlier life has left on disk
    Consignment(Spool.Item item, @Nullable Text text, Consumer<ConsignmentEffect> out) {
        this.item = item;
        this.out = out;
        madeMs = item.madeMs();
        copies = new Copies(text == null);
        if (text != null) hold(text);
        if (text != null) state = new Intended(Doubt.FRESH);
        else state = movesMoney() ? new Doubted(Doubt.FRESH) : new Paid(false);
    }

    Spool.Item item() {
        return item;
    }

    ConsignmentState state() {
        return state;
    }

    void take(ConsignmentEvent event, Moment now) {
        if (state instanceof Gone) {
            if (event instanceof ConsignmentEvent.Await(CourierCaller late))
                out.accept(new ConsignmentEffect.Tell(late, new Standing(reach, false, false)));
            return;
        }
        switch (event) {
            case ConsignmentEvent.Intend(Text text) -> renew(text);
            case ConsignmentEvent.Send(Text text) -> {
                renew(text);
                send(now);
            }
            case ConsignmentEvent.Await(CourierCaller caller) -> await(caller);
            case ConsignmentEvent.Impatient(CourierCaller caller) -> giveUp(caller);
            case ConsignmentEvent.Turn _ -> beginRound(now);
            case ConsignmentEvent.Repeat due -> {
                if (due.equals(round)) repeat(due, now);
            }
            case ConsignmentEvent.Seek(long pausedNanos) -> seekAgain(pausedNanos);
            case ConsignmentEvent.Heard(Reach said, boolean sharesDisk) -> heard(said, sharesDisk);
            case ConsignmentEvent.Loaded(Text text) -> loaded(text, now);
            case ConsignmentEvent.NotLoaded(boolean isDamaged) -> notLoaded(isDamaged);
            case ConsignmentEvent.Written(boolean isDone) -> copies.saved(isDone);
            case ConsignmentEvent.Shelved(boolean isDone) -> copies.shelved(isDone);
            case ConsignmentEvent.Marked(Mark mark) -> state = ((Kept) state).with(mark);
            case ConsignmentEvent.Found(TransferCheck.Finding finding) -> found(finding, now);
            case ConsignmentEvent.Twinned(long twinsMs) -> madeMs = Math.max(madeMs, twinsMs);
        }
        if (!(state instanceof Gone)) advance();
    }

    /// Takes every step that needs no further event.
    private void advance() {
        if (letter != null) copies.writeIfWanted(letter, out);
        if (state instanceof Paid && movesMoney() && copies.areTwo()) state = new Safe(Mark.WANTED);
        if (transfer != null && !(state instanceof Kept) && !copies.areTwo()) copies.shelveIfWanted(out);
        if (transfer != null && state instanceof Kept kept && kept.mark() == Mark.WANTED) {
            state = kept.with(Mark.UNDER_WAY);
            out.accept(new ConsignmentEffect.SetMark(transfer));
        }
        if (state instanceof Taken(Mark mark) && mark == Mark.SET) {
            end(End.TAKEN);
            return;
        }
        tell(caller -> caller.goal() == Goal.WRITTEN ? !copies.isBusy() : isFinal(), standing());
        boolean isSeeking = state instanceof Paid paid && paid.isSeeking();
        if (round == null && copies.isSaved() && callers.isEmpty() && !isSeeking) letter = null;
    }

    private void hold(Text text) {
        letter = text.letter;
        transfer = text.transfer;
    }

    /// Its sender has given it again, which mends its file.
    private void renew(Text text) {
        hold(text);
        copies.read(out);
        tryAgain();
        if (state instanceof Unproven open)
            state = open.with(Doubt.FRESH.lookingUp(open.doubt().isLookingUp()));
    }

    /// Failed writes wait for an occasion, so that none spins.
    private void tryAgain() {
        copies.want();
        if (state instanceof Kept kept && (kept.mark() == Mark.FAILED || kept.mark() == Mark.BARRED))
            state = kept.with(Mark.WANTED);
    }

    /// A resend goes out at once.
    private void send(Moment now) {
        boolean begins = state instanceof Intended && round != null;
        if (state instanceof Unproven) state = new Paid(false);
        if (begins) beginRound(now);
        else offer(STANDING_NANOS);
    }

    private void offer(long standingNanos) {
        if (letter != null && !(state instanceof Intended) && !(state instanceof Taken))
            out.accept(new ConsignmentEffect.Offer(letter, standingNanos));
    }

    private void beginRound(Moment now) {
        round = new ConsignmentEvent.Repeat(round == null ? 0 : round.round() + 1, now.nanos);
        repeat(round, now);
    }

    private void repeat(ConsignmentEvent.Repeat present, Moment now) {
        if (!(state instanceof Taken) && madeMs < now.runOutBeforeMs) {
            if (!movesMoney()) {
                end(End.RUN_OUT);
                return;
            }
            if (!isOverdue) out.accept(new ConsignmentEffect.ReportOverdue());
            isOverdue = true;
        }
        long ageNanos = now.nanos - present.sinceNanos();
        out.accept(new ConsignmentEffect.Later(pauseAt(ageNanos), present));
        if (letter == null) copies.read(out);
        else goOut(letter, ageNanos);
    }

    private long pauseAt(long ageNanos) {
        boolean isUrgent = reach == Reach.NOT_REACHED && !(state instanceof Intended);
        return Math.clamp(ageNanos / 3, isUrgent ? LEAST_PAUSE_NANOS : STANDING_NANOS, LONGEST_PAUSE_NANOS);
    }

    private void goOut(Bytes held, long ageNanos) {
        tryAgain();
        // Only a letter that stands for a while makes the post look for a gateway that has restarted.
        offer(Math.min(Math.max(pauseAt(ageNanos), 2 * ageNanos), STANDING_NANOS));
        if (ageNanos < RECEIVERS_HEAD_START_NANOS || !movesMoney()) return;
        // A receiver that has had it may since have restarted, and have forgotten a credit that is this old.
        boolean mayLackCredit = reach == Reach.NOT_REACHED || isOverdue;
        if (transfer != null && mayLackCredit && !(state instanceof Unproven))
            out.accept(new ConsignmentEffect.Locate(transfer));
        // The request may have given up, or be lost.
        if (state instanceof Unproven open && !open.doubt().isLookingUp()) {
            state = open.with(open.doubt().lookingUp(true));
            out.accept(new ConsignmentEffect.LookUp(held));
        } else if (state instanceof Paid && !isAwaited()) {
            seekDisk();
        }
    }

    private void loaded(Text text, Moment now) {
        copies.saved(true);
        if (letter != null) return;
        hold(text);
        if (round != null) goOut(text.letter, now.nanos - round.sinceNanos());
    }

    private void notLoaded(boolean isDamaged) {
        // With no letter to mend it, a file that cannot be read is tried again.
        copies.saved(letter == null);
        copies.want();
        if (letter == null && isDamaged) end(End.DAMAGED);
    }

    private void found(TransferCheck.Finding finding, Moment now) {
        if (!(state instanceof Unproven open)) return;
        End unpaid = open instanceof Doubted ? End.LOST : End.UNPAID;
        switch (finding) {
            case PAID -> {
                send(now);
                seekDisk();
            }
            case NEVER -> end(unpaid);
            case UNKNOWN -> state = open.with(Doubt.FRESH);
            case UNUSED -> {
                Doubt since =
                        open.doubt().unusedSinceMs() == 0 ? new Doubt(false, now.ledgerMs, now.nanos) : open.doubt();
                state = open.with(since.lookingUp(false));
                long ownMs =
                        Duration.ofNanos(now.nanos - since.unusedSinceNanos()).toMillis();
                long unusedMs = Math.min(now.ledgerMs - since.unusedSinceMs(), ownMs);
                if (unusedMs > (open instanceof Doubted ? LOST_MS : UNSIGNED_MS)) end(unpaid);
            }
        }
    }

    private void seekDisk() {
        if (state instanceof Taken || letter == null) return;
        out.accept(new ConsignmentEffect.Wake(KEEPING_NANOS));
        if (!(state instanceof Paid paid) || copies.isElsewhere()) return;
        out.accept(new ConsignmentEffect.AskTwins(letter, STANDING_NANOS, true));
        if (!paid.isSeeking()) planSeeking(RECEIVERS_HEAD_START_NANOS);
    }

    private void planSeeking(long pauseNanos) {
        state = new Paid(true);
        out.accept(new ConsignmentEffect.Later(pauseNanos, new ConsignmentEvent.Seek(pauseNanos)));
    }

    private void seekAgain(long pausedNanos) {
        if (!(state instanceof Paid)) return;
        state = new Paid(false);
        if (copies.isElsewhere() || letter == null) return;
        offer(STANDING_NANOS);
        out.accept(new ConsignmentEffect.AskTwins(letter, STANDING_NANOS, false));
        if (isAwaited()) planSeeking(Math.min(2 * pausedNanos, 2 * STANDING_NANOS));
    }

    private void heard(Reach said, boolean sharesDisk) {
        if (said.compareTo(reach) > 0) reach = said;
        copies.keptByAnother(sharesDisk);
        if (said != Reach.TAKEN) return;
        state = new Taken(state instanceof Kept kept ? kept.mark() : movesMoney() ? Mark.WANTED : Mark.SET);
    }

    private void await(CourierCaller caller) {
        callers.add(caller);
        out.accept(new ConsignmentEffect.Later(caller.patienceNanos(), new ConsignmentEvent.Impatient(caller)));
        if (caller.goal() == Goal.SAFE) seekDisk();
    }

    private void giveUp(CourierCaller caller) {
        if (!callers.remove(caller)) return;
        if (caller.goal() == Goal.TAKEN) callers.add(new CourierCaller(Goal.WRITTEN, 0, caller.then()));
        else out.accept(new ConsignmentEffect.Tell(caller, standing()));
    }

    private void tell(Predicate<CourierCaller> isDue, Standing standing) {
        for (CourierCaller caller : callers) {
            if (isDue.test(caller)) out.accept(new ConsignmentEffect.Tell(caller, standing));
        }
        callers.removeIf(isDue);
    }

    private void end(End why) {
        tell(_ -> true, standing());
        state = new Gone();
        letter = null;
        out.accept(why);
    }

    private Standing standing() {
        return new Standing(reach, copies.isSaved() || state instanceof Taken, isFinal());
    }

    private boolean isFinal() {
        return state instanceof Kept kept && (kept.mark() == Mark.SET || kept.mark() == Mark.BARRED);
    }

    private boolean isAwaited() {
        return callers.stream().anyMatch(caller -> caller.goal() == Goal.SAFE);
    }

    private boolean movesMoney() {
        return item.side() == Spool.Side.PAID;
    }
}
