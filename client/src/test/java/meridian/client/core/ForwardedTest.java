package meridian.client.core;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.UUID;
import java.util.stream.LongStream;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import org.junit.jupiter.api.Test;

class ForwardedTest {
    private static final int OVER_THE_LIMIT = Forwarded.MAX_BYTES / Operations.MIN_BYTES + 1;

    private final Forwarded forwarded = new Forwarded();

    @Test
    void anOpenIdIsKnownHoweverMuchWasForwardedAfterIt() {
        Forwarded.Entry oldest = forwarded.add(cancels(0, 1));
        Forwarded.Entry large = forwarded.add(cancels(1, OVER_THE_LIMIT));
        large.settled(5);
        var _ = forwarded.add(cancels(2L * OVER_THE_LIMIT, 1));
        forwarded.forgetThrough(5);
        assertTrue(forwarded.mayHaveAnyOf(cancels(0, 1)));
        assertFalse(forwarded.mayHaveAnyOf(cancels(3L * OVER_THE_LIMIT, 100)));

        oldest.settled(7);
        forwarded.forgetThrough(6);
        assertTrue(forwarded.mayHaveAnyOf(cancels(0, 1)));
        forwarded.forgetThrough(7);
        assertFalse(forwarded.mayHaveAnyOf(cancels(0, OVER_THE_LIMIT)));
    }

    private static byte[] cancels(long firstId, int count) {
        return Operations.pack(
                0,
                LongStream.range(firstId, firstId + count)
                        .mapToObj(id -> new Operation.Cancel(new UUID(0, id)))
                        .toList());
    }
}
