package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import org.junit.jupiter.api.Test;

class TwinsTest {
    private static final Settlement APPLIED =
            new Settlement(Answer.certified(Outcome.APPLIED, 7, 0, true, Basis.COMMIT), "salt");

    @Test
    void everyRoundWaitsForTheRequestBeforeAndOnlyTheLastLetsTheNextIn() {
        var turn = new Turn(new UUID(1, 2), new UUID(1, 1));
        var turns = new ArrayList<Turn>();

        new Twins(List.of(twin(0), twin(1)), 2, turn, (some, own) -> {
                    turns.add(requireNonNull(own));
                    return completedFuture(Collections.nCopies(some.size(), APPLIED));
                })
                .settle()
                .join();

        assertEquals(2, turns.size());
        assertEquals(turn.after(), turns.getFirst().after());
        assertNotEquals(turn.label(), turns.getFirst().label());
        assertEquals(turn, turns.getLast());
    }

    @Test
    void nothingOvertakesWhatIsStillBeingSearchedFor() {
        var turn = new Turn(new UUID(1, 2), null);

        List<Settlement> settlements = new Twins(List.of(twin(0), twin(1), twin(2)), 2, turn, (some, own) -> {
                    assertNotEquals(turn.label(), requireNonNull(own).label());
                    return completedFuture(Collections.nCopies(some.size(), APPLIED));
                })
                .settle()
                .join();

        assertEquals(List.of(APPLIED, APPLIED, Settlement.uncertified(Status.PENDING, "searching")), settlements);
    }

    private static Instruction twin(int place) {
        var account = new AccountId(0, 1);
        return new Instruction(
                new UUID(8, place), Hash.ZERO, account, account, 1, Operation.NO_DEADLINE, null, new UUID(8, 0), "");
    }
}
