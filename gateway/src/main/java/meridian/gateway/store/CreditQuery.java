package meridian.gateway.store;

import java.time.Duration;
import java.util.List;
import java.util.UUID;

/// Keys to look up in the [CreditIndex] at one height.
///
/// @param onceRead it is answered once the index has this height, or with 0 at once
/// @param patience after this it is dropped, unanswered
/// @param names short names, of payments from and to this bank
/// @param ownNames short names, each for the last payment that this bank has made under it
/// @param gists of paid offers
public record CreditQuery(
        long onceRead, Duration patience, List<UUID> ids, List<Long> names, List<Long> ownNames, List<GistKey> gists) {}
