package meridian.replica.membership;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.act.Reseating;

/// A seat that could pass from a member to a standby.
record Move(String leaving, String joining) {
    /// The change must keep the committee's size.
    static List<Move> listOf(Reseating seats) {
        return IntStream.range(0, seats.leaving().size())
                .mapToObj(i -> new Move(seats.leaving().get(i), seats.joining().get(i)))
                .toList();
    }

    static Reseating together(List<Move> moves) {
        return new Reseating(
                moves.stream().map(Move::leaving).toList(),
                moves.stream().map(Move::joining).toList());
    }
}
