package meridian.transport.device;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/// A few wrong PINs lock a token, whichever files they come from. So its keys log in by turns, and a PIN that was
/// refused is tried again only from a file that this process has seen written since. Other processes, and this one
/// after a restart, learn of the refusal from [RefusedPins].
final class Login {
    @FunctionalInterface
    interface Token {
        void logIn(String pin) throws DeviceException;
    }

    /// @param files when each that has held the PIN since was written
    private record Refusal(DeviceException cause, Map<Path, Long> files) {}

    private final Map<String, Refusal> refusals = new HashMap<>();
    private final String identity;

    /// `identity` tells the token from any other.
    Login(String identity) {
        this.identity = identity;
    }

    synchronized void attempt(Path pinFile, Supplier<String> reading, Token token) throws DeviceException {
        long fileMillis = pinFile.toFile().lastModified();
        String pin = reading.get();
        Refusal earlier = refusals.get(pin);
        if (earlier != null && earlier.files.computeIfAbsent(pinFile, _ -> fileMillis) == fileMillis)
            throw earlier.cause;
        try (var notes = RefusedPins.inTurn(identity, pinFile)) {
            boolean isTried = false;
            try {
                if (earlier == null) notes.requireUnlisted(pin);
                else notes.requireUnlisted(pin, fileMillis);
                isTried = true;
                token.logIn(pin);
                refusals.remove(pin);
                notes.remove(pin);
            } catch (DeviceException e) {
                if (e.refusesThePin()) {
                    refusals.put(pin, new Refusal(e, new HashMap<>(Map.of(pinFile, fileMillis))));
                    if (isTried) notes.add(pin, fileMillis);
                }
                throw e;
            }
        }
    }
}
