package meridian.gateway.payee;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.post.Line;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.CreditPage;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Spool;
import meridian.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;
/// What a [PayeeHub] is sent.

sealed interface PayeeEvent {
    /// From the post.
    record Offered(Line line, Note.Offer letter) implements PayeeEvent {}

    /// From the post: where a payer says that an offer's id was used.
    record Hinted(int payer, Note.Unpaid hint) implements PayeeEvent {}

    /// From an [UnpaidSearch].
    record Unpaid(Ticket ticket, Receipt receipt) implements PayeeEvent {}

    /// From a shard: it has read a letter, whose room is free again.
    ///
    /// @param isChecking whether it has opened an offer that waits for the store
    record Read(long number, int payer, int textBytes, boolean isChecking) implements PayeeEvent {}

    /// From a shard.
    record Unreadable(int payer, RuntimeException cause) implements PayeeEvent {}

    /// From a shard: a new offer, or a copy of one with a later deadline.
    record Opened(OfferTerms offer, OfferStage stage) implements PayeeEvent {}

    /// From a shard.
    record Moved(OfferTerms offer, OfferStage stage) implements PayeeEvent {}

    /// From a shard: a verdict to sign and send.
    record Said(SignedVerdict.Word word, List<Line> lines) implements PayeeEvent {}

    /// From a shard: a letter to send.
    record Reply(Line line, Note letter) implements PayeeEvent {}

    /// From a shard: an offer has outlived the usual limit, so its payer is to be asked.
    record Stale(Ticket ticket) implements PayeeEvent {}

    /// From the store, before its first page.
    record Begun(long height, Spool.@Nullable Mark mark) implements PayeeEvent {}

    /// From the store, which sends it here before any shard has it.
    record Page(CreditPage page) implements PayeeEvent {}

    /// A credit that did not seem to be accepted when it was read.
    record CreditedAfterAll(Fate credit) implements PayeeEvent {}

    /// A call with verdicts, which may wait until its end for their offers to come.
    ///
    /// @param timeoutNanos when its caller wants an answer
    record Report(Hearing hearing, long endNanos, long timeoutNanos, CompletableFuture<List<Pacs002.Entry>> answer)
            implements PayeeEvent {}

    /// From the post.
    record FromTwin(Line line, Note letter) implements PayeeEvent {}

    /// From the store: what it knows of the ids that a report's offers may have had.
    record Recalled(Report report, Map<UUID, List<Fate>> fates) implements PayeeEvent {}

    /// A call that asks what became of an offer.
    record Asked(Ticket ticket, CompletableFuture<Optional<Delivery.Ended>> answer) implements PayeeEvent {}

    /// From the store: what it knows of that offer's id.
    record Found(Asked question, List<Fate> fates) implements PayeeEvent {}
}
