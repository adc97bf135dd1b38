package meridian.gateway.iso;

import java.util.Optional;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// What became of one transaction. A certified answer is this transaction's own, or the cancel that used up its id,
/// whose reason is the [Obstacle] if it was a rejection. A conflict means that the id, or its `TxId`, is certified to
/// be
/// another's. Both are final, and no other answer is.
///
/// @param id under which it was settled, or would be
/// @param salt opens the [Seal] of a transaction that is on the ledger; otherwise empty
/// @param stored the ledger's transfer, if an earlier directory gave it other accounts than those that were sent
/// @param appliedAt if it is not shown to be paid and yet its id has applied, the height and index; otherwise empty
/// @param similarAt likewise, if what may be its original has paid under another id.
/// @param rejectedAt likewise, if what may be its original has been rejected
public record Settlement(
        UUID id,
        Answer answer,
        String salt,
        Operation.@Nullable Transfer stored,
        String appliedAt,
        String similarAt,
        String rejectedAt) {
    /// The reason of a transfer that release 1.0.0 paid, which can be compared by accounts and amount only.
    public static final String CONTENT_NOT_COMPARED = "content_not_compared";

    /// Pending: it has paid, but its message is not known to be on two disks.
    public static final String NOT_SAVED = "message_not_saved";

    public Settlement(
            UUID id,
            Answer answer,
            String salt,
            Operation.@Nullable Transfer stored,
            String appliedAt,
            String similarAt) {
        this(id, answer, salt, stored, appliedAt, similarAt, "");
    }

    public Settlement(UUID id, Answer answer, String salt) {
        this(id, answer, salt, null, "", "");
    }

    public static Settlement uncertified(UUID id, Status status, String reason) {
        return new Settlement(id, Answer.uncertified(status, reason), "");
    }

    public static Settlement underWay(UUID id) {
        return uncertified(id, Status.PENDING, Obstacle.UNDER_WAY.label());
    }

    /// For any call but the one that made it.
    public Settlement asReplay() {
        if (!answer.status().isCertified() || answer.replayed()) return this;
        var again = new Answer(answer.status(), answer.reason(), answer.height(), answer.index(), true, answer.basis());
        return new Settlement(id, again, salt, stored, appliedAt, similarAt, rejectedAt);
    }

    Settlement thoughApplied(Stored applied) {
        UUID shown = answer.status().isCertified() ? id : applied.id();
        return new Settlement(shown, answer, salt, stored, placeOf(applied), "");
    }

    /// For one that has applied, and must be sent again all the same.
    public Settlement stillPending(String reason) {
        return new Settlement(
                id,
                Answer.uncertified(Status.PENDING, reason),
                "",
                null,
                Ids.position(answer.height(), answer.index()),
                "");
    }

    Settlement thoughSimilar(Stored applied) {
        return new Settlement(id, answer, salt, stored, "", placeOf(applied));
    }

    Settlement besideRejected(Stored ended) {
        return new Settlement(id, answer, salt, stored, "", "", placeOf(ended));
    }

    /// With which to end its offer, if a copy has decided its fate and its own id may be unused.
    public Optional<Obstacle> overtakenBy() {
        if (answer.isApplied() || !similarAt.isEmpty()) return Optional.of(Obstacle.PAID_UNDER_ANOTHER_ID);
        return rejectedAt.isEmpty() ? Optional.empty() : Optional.of(Obstacle.REJECTED_UNDER_ANOTHER_ID);
    }

    private static String placeOf(Stored applied) {
        return Ids.position(applied.outcome().height(), applied.outcome().index());
    }

    /// For a person who might pay it again. Empty unless a place is given.
    public String warning() {
        if (!rejectedAt.isEmpty())
            return "one like it was rejected at " + rejectedAt + ", under another id, so this one is not paid";
        if (!similarAt.isEmpty())
            return "one like it has paid this amount at " + similarAt + ", under another id; check that payment";
        return appliedAt.isEmpty() ? "" : "this id has already applied at " + appliedAt + "; do not pay it again";
    }
}
