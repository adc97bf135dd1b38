package meridian.client;

import java.util.Locale;

/// Which certificate a write waits for: see [Basis].
public enum Await {
    /// Whichever comes first, which is usually an early one.
    FIRST,
    /// The COMMIT certificate, which takes one or two trips between the members longer.
    COMMIT;

    /// For a caller who does not say.
    public static final Await DEFAULT = FIRST;

    /// The stable spelling in APIs.
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
