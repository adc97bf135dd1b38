package meridian.gateway.courier;

import meridian.client.post.Line;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/// One message that [Notices] has from another bank.
final class Arrival {
    sealed interface State {
        /// An earlier life has left it on disk. It waits to be read, or to be tried again.
        record Left() implements State {}

        /// It waits for the store's word on its credit.
        record Checking(Note.Notice notice) implements State {}

        /// It waits for the proof of the payment that it says it returns.
        ///
        /// @param shown what the inbox calls it. All copies of a transfer's message have its credit's ref
        record Proving(Ticket.Ref shown) implements State {}

        /// A poll can get it.
        record Shown(Ticket.Ref shown) implements State {}

        record Ended() implements State {}
    }

    enum File {
        NONE,
        WRITING,
        SAVED
    }

    final Spool.Item item;
    State state;
    File file;
    boolean movesMoney;
    boolean isOverdue;

    /// The line that it last came by, until that has been told that it is in the inbox.
    @Nullable
    Line asker;

    Arrival(Spool.Item item, State state, File file) {
        this.item = item;
        this.state = state;
        this.file = file;
    }

    /// Null unless it has been admitted, and has not ended.
    Ticket.@Nullable Ref shown() {
        return switch (state) {
            case State.Proving(Ticket.Ref shown) -> shown;
            case State.Shown(Ticket.Ref shown) -> shown;
            case State.Left _, State.Checking _, State.Ended _ -> null;
        };
    }
}
