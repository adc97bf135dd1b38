package meridian.gateway.store;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.gateway.iso.Gist;

/// The answer to a [CreditQuery]. A key that found nothing is left out.
///
/// @param byName the first [CreditIndex#MOST_OF_A_NAME] of each payer. These fates have no seal, and no ref of any use
/// @param lastOwn the ids of those payments
public record CreditsFound(
        Map<UUID, List<Fate>> byId,
        Map<Long, List<Fate>> byName,
        Map<Long, UUID> lastOwn,
        Map<GistKey, Gist> gists,
        Seen seen) {
    public List<Fate> fatesOf(UUID id) {
        return byId.getOrDefault(id, List.of());
    }

    public List<Fate> fatesNamed(long name) {
        return byName.getOrDefault(name, List.of());
    }
}
