package meridian.gateway.payee;

import java.util.List;
import java.util.UUID;
import meridian.client.post.Line;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Seen;
import meridian.protocol.proof.OperationProof;
/// What an [OfferShard] is sent.

sealed interface OfferTask {
    /// The letter of an offer, for which room is held.
    ///
    /// @param number see [OfferTerms]
    /// @param mayShow whether a new one for the bank's system may be taken
    /// @param mayAccept whether one may that needs no verdict
    record Letter(long number, Line line, Note.Offer offer, boolean mayShow, boolean mayAccept) implements OfferTask {}

    /// What is left of one for which there is no room. It counts only if it repeats an open offer.
    record Echo(Line line, UUID id, OfferMark mark) implements OfferTask {}

    /// The shard's credits of one page of the feed.
    record Page(List<Fate> credits, Seen seen) implements OfferTask {}

    /// The store's answer for each of these.
    record Looked(List<OfferTerms> offers, List<List<Fate>> fates) implements OfferTask {}

    /// The [Clearance] goes on with the answer to one of its questions.
    record Resumed(Runnable step) implements OfferTask {}

    /// For these very copies.
    record ForCopies(List<OfferTerms> offers, OfferEvent event) implements OfferTask {}

    /// For the offer with this ticket's ref, whichever of its copies is the latest.
    record Judged(Ticket ticket, OfferEvent.Judged verdict) implements OfferTask {}

    /// Likewise, and also if no copy is open.
    record Unpaid(Ticket ticket, Verdict verdict, OperationProof proof) implements OfferTask {}
}
