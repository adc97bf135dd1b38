package meridian.protocol.witness;

import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;

/// Where a statement is filed. The void blocks at an epoch's end share heights with the next epoch, so the epoch is
/// part of it.
record Place(long epoch, long height) implements Comparable<Place> {
    /// A NULLIFY has no height, so each view gets a negative one, which no result will ever settle.
    static Place of(Statement statement) {
        long height = switch (statement) {
            case Vote vote -> vote.height();
            case Result result -> result.height();
            case Nullify nullify -> ~nullify.view();
        };
        return new Place(statement.epoch(), height);
    }

    boolean isOfView() {
        return height < 0;
    }

    /// Keeps a table quick though its keys were chosen to have one `hashCode`.
    @Override
    public int compareTo(Place that) {
        return epoch != that.epoch ? Long.compare(epoch, that.epoch) : Long.compare(height, that.height);
    }
}
