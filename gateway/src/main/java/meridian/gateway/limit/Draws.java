package meridian.gateway.limit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.gateway.iso.ReservedRow;
import meridian.gateway.iso.Stored;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// The row of claims on one token's sum for one day. Each says how much all the bank's gateways have drawn so far.
record Draws(ReservedRow row, Bookkeeper books) {
    private static final byte TAG = 0x1B;
    private static final int BYTES = 1 + 2 * Long.BYTES;

    /// The last claim.
    record End(int place, long drawn) {
        static final End EMPTY = new End(0, 0);
    }

    /// One that is to follow an [End].
    ///
    /// @param nonce tells it from another gateway's of the same amount
    record Claim(End end, long change, long nonce) {}

    /// The end at this height or above.
    CompletableFuture<End> read(End known, long minHeight) {
        return row.end(known.place, ids -> books.certifiedAmong(ids, minHeight))
                .thenCompose(place -> place == known.place
                        ? completedFuture(known)
                        : books.calls()
                                .stored(row.idAt(place))
                                .thenApply(found -> new End(
                                        place,
                                        drawnBy(found.orElseThrow(
                                                () -> new UnavailableException("an open claim was lost"))))));
    }

    /// Whatever else has taken a place leaves nothing of the sum, since nobody can tell what was drawn before it.
    private static long drawnBy(Stored stored) {
        if (!(stored.operation() instanceof Operation.Cancel cancel)) return Long.MAX_VALUE;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes());
        return bytes.remaining() == BYTES && bytes.get() == TAG ? bytes.getLong() : Long.MAX_VALUE;
    }

    Claim after(End last, long change) {
        return new Claim(new End(last.place + 1, last.drawn + change), change, books.nonce());
    }

    /// Whether it has its place. If it fails, that is not known, and only writing the same claim again tells.
    CompletableFuture<Boolean> write(Claim claim) {
        if (claim.end.place > ReservedRow.LAST_PLACE)
            return CompletableFuture.failedFuture(new UnavailableException("the day's row of claims is full"));
        var bytes = ByteBuffer.allocate(BYTES).put(TAG).putLong(claim.end.drawn).putLong(claim.nonce);
        var cancel = new Operation.Cancel(row.idAt(claim.end.place), Reference.of(bytes.array()));
        return books.calls()
                .certified(List.of(cancel))
                .thenApply(answers -> answers.getFirst().status() == Status.CANCELLED);
    }
}
