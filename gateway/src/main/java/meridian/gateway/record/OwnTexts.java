package meridian.gateway.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.letter.Ticket;

/// Gives the engine back the message of what any of its bank's gateways has offered or queued, if that has reached this
/// one. Any thread may call it.
public interface OwnTexts {
    /// For a gateway that keeps no record.
    OwnTexts NONE = new OwnTexts() {
        @Override
        public CompletableFuture<Optional<RecordFact.Text>> ofOffer(Ticket.Ref ref) {
            return completedFuture(Optional.empty());
        }

        @Override
        public CompletableFuture<Optional<RecordFact.Text>> under(UUID id) {
            return completedFuture(Optional.empty());
        }

        @Override
        public CompletableFuture<Optional<RecordFact.Text>> paidTo(int payee, Ticket.Ref ref) {
            return completedFuture(Optional.empty());
        }
    };

    CompletableFuture<Optional<RecordFact.Text>> ofOffer(Ticket.Ref ref);

    /// Empty unless it has paid that bank. It waits for no twin.
    CompletableFuture<Optional<RecordFact.Text>> paidTo(int payee, Ticket.Ref ref);

    /// The latest with this id.
    CompletableFuture<Optional<RecordFact.Text>> under(UUID id);
}
