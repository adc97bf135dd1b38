package meridian.gateway.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.List;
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
        public CompletableFuture<BitSet> lackingAmong(List<Ticket.Ref> refs) {
            return completedFuture(new BitSet());
        }

        @Override
        public CompletableFuture<Optional<RecordFact.Text>> paidTo(int payee, Ticket.Ref ref) {
            return completedFuture(Optional.empty());
        }
    };

    CompletableFuture<Optional<RecordFact.Text>> ofOffer(Ticket.Ref ref);

    /// Empty unless it has paid that bank. It waits for no twin.
    CompletableFuture<Optional<RecordFact.Text>> paidTo(int payee, Ticket.Ref ref);

    /// The positions of those that have no row with a text. It names none while the record has facts to take.
    CompletableFuture<BitSet> lackingAmong(List<Ticket.Ref> refs);

    /// The latest with this id.
    CompletableFuture<Optional<RecordFact.Text>> under(UUID id);
}
