package meridian.client.core.write;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Rival;
import meridian.client.Status;
import meridian.client.WindowFacts;
import meridian.client.core.port.GatewayStore;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;

/// The exactly-once rule, applied to one submission: an id that is known gets its first outcome or a conflict, and
/// only an id that is neither in the outbox nor in the index is ever signed. A conflict is final, so it waits until the
/// operation that causes it is certified.
public final class Admission {
    /// Why new ids are turned away.
    ///
    /// @param isProvable [Refusals] may yet make the status `refused`
    record Denial(Status status, String reason, boolean isProvable) {
        static Denial unknown(String reason, boolean isProvable) {
            return new Denial(Status.UNKNOWN, reason, isProvable);
        }
    }

    private static final int IDS_EXPECTED_AT_ONCE = 512;
    private static final int USUAL_RIVALS = 32;

    private final GatewayStore store;
    private final Outbox outbox;
    private final Horizon horizon;
    private final long branch;
    private final Tenure tenure;

    private final Submission submission;
    private final @Nullable Denial denial;
    private final byte[] packed;
    private final OperationCursor cursor;
    private int position;
    private int nextRival;
    /// The last parcel that held an id and had no certificate.
    private @Nullable Parcel awaited;

    private Admission(GatewayStore store, Tenure tenure, Submission submission, @Nullable Denial denial) {
        this.store = store;
        outbox = tenure.outbox();
        horizon = tenure.horizon();
        branch = tenure.openedOn();
        this.tenure = tenure;

        this.submission = submission;
        this.denial = denial;
        packed = submission.operations();
        cursor = new OperationCursor(outbox.bank(), packed);
    }

    /// Answers or queues every position that has no answer yet. One denial covers the whole submission, so that no
    /// operation overtakes an earlier one that was turned away.
    static void admit(GatewayStore store, Tenure tenure, Submission submission, @Nullable Denial denial) {
        new Admission(store, tenure, submission, denial).run();
        submission.lookedAt();
    }

    /// Answers the positions whose ids are known, and leaves the rest as they are.
    static void replay(GatewayStore store, Tenure tenure, Submission submission) {
        tenure.replayRetired(submission);
        var admission = new Admission(store, tenure, submission, null);
        for (; admission.cursor.next(); admission.position++) {
            if (!submission.isAnswered(admission.position)) admission.replay();
        }
    }

    private void run() {
        var ahead = new OperationCursor(0, packed);
        var ids = new long[2 * Math.min(submission.size(), IDS_EXPECTED_AT_ONCE)];
        for (int expected = 0; cursor.next(); position++) {
            if (position >= expected) expected += expect(ahead, ids);
            if (cursor.linked()) admitGroup();
            else if (!submission.isAnswered(position)
                    && !replay()
                    && !expire()
                    && !yieldsToRival()
                    && !lacksFunds()
                    && !wouldBeDeclined()) admitNew(1, cursor.end() - cursor.start());
        }
    }

    /// Deals with an id that is not known, if it may have been forgotten. Only a writer in good standing calls it
    /// expired, since elsewhere an earlier attempt may still be on its way.
    private boolean expire() {
        if (!horizon.hides(cursor.idHigh(), cursor.idLow())) return false;
        if (denial == null) submission.expire(position, Reasons.ID_EXPIRED);
        else submission.answer(position, denial.status(), denial.reason());
        return true;
    }

    /// Deals with a checked transfer that the window would decline, which uses its id up. Before version 5 no member
    /// would order its batch.
    private boolean wouldBeDeclined() {
        if (!cursor.isChecked() || denial != null) return false;
        WindowFacts facts = tenure.window().facts();
        if (cursor.branch() != branch || branch == BatchHeader.NO_BRANCH)
            submission.answer(position, Status.PENDING, Reasons.OTHER_BRANCH);
        else if (!tenure.window().isFresh(cursor.seen(), tenure.leftMs(cursor.deadlineMs())))
            submission.answer(position, Status.PENDING, Reasons.STALE_ACCEPTANCE);
        else if (facts == null || !outbox.credits().hasRoomBy(facts))
            tenure.writes().withhold(submission);
        else return false;
        return true;
    }

    /// A decline would use its id up, and show every node that the bank has run dry.
    private boolean lacksFunds() {
        if (!submission.needsFunds() || denial != null || !OwnFunds.isDebit(cursor.kind())) return false;
        if (outbox.funds().covers(cursor)) return false;
        submission.answer(position, Status.PENDING, Reasons.FUNDS_SHORT);
        return true;
    }

    private boolean yieldsToRival() {
        if (denial != null || nextRival == submission.rivals().size()) return false;
        List<UUID> rivals = takeRivals();
        boolean areNew = tenure.ids().rulesOut(rivals);
        boolean isOffered = false;
        for (UUID rival : rivals) {
            if (!areNew && isUsed(rival)) {
                submission.answer(position, Status.CONFLICT, Rival.REASON);
                return true;
            }
            isOffered = isOffered || waitsFor(rival);
        }
        if (isOffered) submission.answer(position, Status.PENDING, Rival.ON_OFFER);
        return isOffered;
    }

    /// Those of the present position.
    private List<UUID> takeRivals() {
        List<Rival> all = submission.rivals();
        var own = new ArrayList<UUID>(Math.min(all.size() - nextRival, USUAL_RIVALS));
        for (; nextRival < all.size() && all.get(nextRival).position() <= position; nextRival++) {
            if (all.get(nextRival).position() == position)
                own.add(all.get(nextRival).id());
        }
        return own;
    }

    /// A spare does not know this gateway's offers.
    private boolean waitsFor(UUID rival) {
        return submission.isFromSpare()
                && cursor.kind() == Kind.CANCEL
                && tenure.offered().hasBefore(null, cursor.id(), List.of(rival));
    }

    private boolean isUsed(UUID id) {
        long high = id.getMostSignificantBits();
        long low = id.getLeastSignificantBits();
        return isUsed(high, low) || (SealNames.isOfAName(id) && isUsed(high, SealNames.endedLow(low)));
    }

    private boolean isUsed(long high, long low) {
        return outbox.ids().find(high, low) != OpenIds.ABSENT
                || store.find(high, low, packed, cursor.start(), cursor.end()) != null
                || horizon.hides(high, low);
    }

    private int expect(OperationCursor ahead, long[] ids) {
        int count = 0;
        for (; 2 * count < ids.length && ahead.next(); count++) {
            ids[2 * count] = ahead.idHigh();
            ids[2 * count + 1] = ahead.idLow();
        }
        outbox.ids().expect(ids, count);
        store.expect(ids, count);
        return count;
    }

    /// A linked group is signed whole or not at all: part of one would pay without its conditions.
    private void admitGroup() {
        int first = position;
        int start = cursor.start();
        boolean allNew = true;
        var ids = new HashSet<UUID>();
        var unknown = new ArrayList<Integer>();
        boolean isDecided = false;
        boolean hasExpired = false;
        Parcel undecided = null;
        for (; ; cursor.next(), position++) {
            awaited = null;
            boolean isKnown = submission.isAnswered(position) || replay();
            boolean isNew = !isKnown && !expire();
            if (isNew) unknown.add(position);
            else if (!isKnown) hasExpired = true;
            else if (awaited == null) isDecided = true;
            else if (undecided == null) undecided = awaited;
            allNew &= ids.add(cursor.id()) && isNew;
            if (!cursor.linked()) break;
        }
        if (allNew) {
            int count = position - first + 1;
            int bytes = cursor.end() - start;
            position = first;
            cursor.seek(start);
            cursor.next();
            admitNew(count, bytes);
        } else if (denial != null || submission.hasOpenAnswer()) {
            unknown.forEach(this::leavePending);
        } else if (!isDecided && undecided == null && hasExpired) {
            unknown.forEach(member -> submission.expire(member, Reasons.LINKED_ID_EXPIRED));
        } else if (!isDecided && undecided == null) {
            unknown.forEach(member -> submission.answer(member, Status.INVALID, Reasons.LINKED_INVALID));
        } else if (isDecided || undecided == null) {
            unknown.forEach(member -> submission.answer(member, Status.CONFLICT, Reasons.LINKED_ID_REUSED));
        } else {
            for (int member : unknown) undecided.conflictOnceCertified(0, submission, member, Reasons.LINKED_ID_REUSED);
        }
    }

    /// If it waited, a later life could sign it, though positions before it have been turned away.
    private void leavePending(int member) {
        submission.answer(member, Status.PENDING, denial == null ? Reasons.TIMEOUT : denial.reason());
    }

    /// Takes `count` operations from the cursor on, and leaves it at the last of them.
    private void admitNew(int count, int bytes) {
        if (denial == null) {
            outbox.makeRoom(count, bytes);
            submission.enqueued();
        }
        for (int left = count; ; cursor.next(), position++) {
            if (denial == null) outbox.enqueue(cursor, submission, position);
            else submission.turnAway(position, denial);
            if (--left == 0) return;
        }
    }

    /// Deals with the operation under the cursor if its id is known. See [#agreesWithAnother] for cancels.
    private boolean replay() {
        OpenIds open = outbox.ids();
        long handle = open.find(cursor.idHigh(), cursor.idLow());
        if (handle != OpenIds.ABSENT) {
            Parcel parcel = open.parcel(handle);
            int slot = open.slot(handle);
            Link link = parcel.result();
            if (!parcel.isCertifiedFor(submission)) awaited = parcel;
            if (!parcel.holds(slot, packed, cursor) && !agreesWithAnother(cursor, parcel.isCancel(slot))) {
                if (parcel.isCertifiedFor(submission)) submission.conflict(position, parcel.answerAt(slot));
                else if (denial != null) leavePending(position);
                else parcel.conflictOnceCertified(slot, submission, position, Reasons.ID_REUSED);
            } else if (link == null) {
                parcel.await(slot, submission, position);
            } else {
                tell(
                        link.outcomes().get(slot),
                        link.result().height(),
                        link.result().firstIndex() + slot);
            }
            return true;
        }
        var entry = store.find(cursor.idHigh(), cursor.idLow(), packed, cursor.start(), cursor.end());
        if (entry == null) return false;
        if (entry.sameFields() || agreesWithAnother(cursor, entry.outcome() == Outcome.CANCELLED)) {
            tell(entry.outcome(), entry.height(), entry.index());
        } else {
            submission.conflict(
                    position, Answer.certified(entry.outcome(), entry.height(), entry.index(), true, Basis.COMMIT));
        }
        return true;
    }

    private void tell(Outcome outcome, long height, int index) {
        submission.certify(position, outcome, height, index, true, Basis.COMMIT);
    }

    /// A plain cancel gets the outcome of whatever holds its id, and any other kind gets that of a cancel. But a cancel
    /// with a reference rejects one thing in particular, so its caller must learn that the id is another's.
    public static boolean agreesWithAnother(OperationCursor cursor, boolean isCancelled) {
        return cursor.kind() == Kind.CANCEL ? cursor.referenceBytes() == 0 : isCancelled;
    }
}
