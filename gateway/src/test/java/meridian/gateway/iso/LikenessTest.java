package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Status;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LikenessTest {
    @Test
    void whatTheFirstReleaseRejectedKeepsItsCodeWhileItHasItsCause() {
        Settlement rejected = requireNonNull(resentWith(Obstacle.UNKNOWN_PAYEE_BANK));

        assertEquals(new Verdict("RJCT", "CNOR", "unknown_payee_bank"), Verdict.of(rejected.answer()));
        assertNull(resentWith(Obstacle.NOT_YET_DUE));
        assertNull(resentWith(null));
    }

    private static @Nullable Settlement resentWith(@Nullable Obstacle obstacle) {
        UUID id = UUID.randomUUID();
        return Likeness.asFirstReleaseRejected(
                new Instruction(id, Hash.ZERO, null, null, 1, Operation.NO_DEADLINE, obstacle, null, ""),
                new Operation.Cancel(id),
                new Answer(Status.CANCELLED, "", 7, 0, true, Basis.COMMIT));
    }
}
