package meridian.gateway.payer;

import java.util.List;
import java.util.Optional;
import meridian.gateway.letter.Room;
import meridian.protocol.flow.Budget;

/// The memory of a bank's requests that go on after their calls, when the server no longer counts them.
public record Allowance(Budget.Share share) {
    /// Gives what frees the room for a request with these transactions again, or nothing if there is none. Each is kept
    /// as text, in a letter and as objects. Any thread may call both.
    public Optional<Runnable> tryHold(List<byte[]> cuttings) {
        long bytes = 0;
        for (byte[] each : cuttings) bytes += 3L * each.length + 2 * Room.OVERHEAD_BYTES;
        Budget.Claim claim = share.newClaim();
        return claim.tryGrow(bytes) ? Optional.of(claim::release) : Optional.empty();
    }
}
