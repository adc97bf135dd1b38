package meridian.gateway.courier;

import meridian.gateway.letter.Reach;
/// What happens to a [Consignment].

sealed interface ConsignmentEvent {
    /// The bank is about to sign its transfer.
    record Intend(Consignment.Text text) implements ConsignmentEvent {}

    /// It is to go out, for the first time or as a resend. Its transfer, if it has one, is paid.
    record Send(Consignment.Text text) implements ConsignmentEvent {}

    /// Someone waits for it.
    record Await(CourierCaller caller) implements ConsignmentEvent {}

    record Impatient(CourierCaller caller) implements ConsignmentEvent {}

    /// Its [lane][Lanes] has room for it.
    record Turn() implements ConsignmentEvent {}

    /// It is time to repeat it, unless a later round has begun.
    record Repeat(int round, long sinceNanos) implements ConsignmentEvent {}

    /// It is time to ask again for a second disk.
    record Seek(long pausedNanos) implements ConsignmentEvent {}

    /// Another gateway has it on disk, or has handed it over.
    ///
    /// @param reach as far as that shows
    /// @param sharesDisk whether that gateway's disk may be this one
    record Heard(Reach reach, boolean sharesDisk) implements ConsignmentEvent {}

    /// Its file is sound.
    record Loaded(Consignment.Text text) implements ConsignmentEvent {}

    /// Its file has not given it.
    ///
    /// @param isDamaged false if the file could not be read just now
    record NotLoaded(boolean isDamaged) implements ConsignmentEvent {}

    record Written(boolean isDone) implements ConsignmentEvent {}

    record Shelved(boolean isDone) implements ConsignmentEvent {}

    record Marked(ConsignmentState.Mark mark) implements ConsignmentEvent {}

    record Found(TransferCheck.Finding finding) implements ConsignmentEvent {}

    /// Another file of the same message has turned up. The newest says how long it lives.
    record Twinned(long madeMs) implements ConsignmentEvent {}
}
