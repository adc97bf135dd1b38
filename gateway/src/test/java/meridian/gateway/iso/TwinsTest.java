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
import meridian.client.Turn;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import org.junit.jupiter.api.Test;

class TwinsTest {
    @Test
    void everyRoundWaitsForTheRequestBeforeAndOnlyTheLastLetsTheNextIn() {
        var turn = new Turn(new UUID(1, 2), new UUID(1, 1));
        var turns = new ArrayList<Turn>();
        var applied = new Settlement(Answer.certified(Outcome.APPLIED, 7, 0, true, Basis.COMMIT), "salt");

        new Twins(List.of(twin(0), twin(1)), turn, (some, own) -> {
                    turns.add(requireNonNull(own));
                    return completedFuture(Collections.nCopies(some.size(), applied));
                })
                .settle()
                .join();

        assertEquals(2, turns.size());
        assertEquals(turn.after(), turns.getFirst().after());
        assertNotEquals(turn.label(), turns.getFirst().label());
        assertEquals(turn, turns.getLast());
    }

    private static Instruction twin(int place) {
        var account = new AccountId(0, 1);
        return new Instruction(
                new UUID(8, place), Hash.ZERO, account, account, 1, Operation.NO_DEADLINE, null, new UUID(8, 0), "");
    }
}
