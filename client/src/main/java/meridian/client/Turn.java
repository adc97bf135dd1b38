package meridian.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Keeps writes in order that are made without waiting for each other's answers.
///
/// @param label names this write, and stays the same when it is sent again
/// @param after the label of the write before it, or null once all before it have final answers. This write waits until
///     the gateway has accepted all of that one, so it overtakes nothing that was lost, refused or voided
public record Turn(UUID label, @Nullable UUID after) {}
