package meridian.gateway.exchange;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/// The memory of a bank's requests that go on after their calls, when the server no longer counts them.
@FunctionalInterface
public interface Allowance {
    /// Gives what frees these bytes again, or nothing if there is no room for them. Any thread may call both.
    Optional<Runnable> tryHold(long bytes);

    static Allowance of(int bytes) {
        var room = new Semaphore(bytes);
        return wanted -> wanted <= bytes && room.tryAcquire((int) wanted)
                ? Optional.of(() -> room.release((int) wanted))
                : Optional.empty();
    }

    /// The same for a request with these transactions. Each is kept as text, in a letter and as objects.
    default Optional<Runnable> tryHold(List<byte[]> cuttings) {
        return tryHold(cuttings.stream()
                .mapToLong(each -> 2L * each.length + Room.OVERHEAD_BYTES)
                .sum());
    }
}
