package meridian.gateway.iso;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.core.Gateway;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Vocabulary;

/// An operator's word that one of the [LateBanks] need not be awaited, or that a mark which defeats [Claims] is false.
public final class Waivers {
    private Waivers() {}

    /// It holds for good, at every gateway of the bank.
    ///
    /// @throws Invalid if no waiver can have this id
    public static CompletableFuture<Void> give(UUID waiver, Gateway gateway) {
        if (!waiver.equals(Vocabulary.reserved(waiver)))
            throw new Invalid("invalid_id", "that is no waiver; the gateway's log gives each one's id");
        return LedgerCalls.inBackground(gateway).notes().make(List.of(Notes.ofWaiver(waiver)));
    }
}
