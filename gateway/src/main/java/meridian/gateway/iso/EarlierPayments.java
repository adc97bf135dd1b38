package meridian.gateway.iso;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.proof.FeedEntry;

/// What a bank paid by message before version 4 of the rules, as its feed shows it. An earlier release may have indexed
/// those, and so under their ids alone. See [Kinship#inFeed].
public interface EarlierPayments {
    /// What gave the id of a payment whose seal has no name.
    enum Nameless {
        /// Its message, before version 3 of the rules.
        FORMER_ID,
        UETR,
        PRESENT_ID
    }

    /// For those of these keys that any payment has, the id of the last, at the newest height. It fails as a gateway's
    /// read does.
    CompletableFuture<Map<UUID, UUID>> under(List<UUID> keys, Duration timeout);

    /// A payment is kept under its seal's name or, with none, under its accounts and amount.
    static List<UUID> keysOf(FeedEntry entry, Genesis genesis) {
        Reference seal = entry.reference();
        if (entry.payee() || entry.event() != FeedEntry.Event.TRANSFER || seal.isLongSeal()) return List.of();
        if (FourthRules.holdUnder(genesis.rulesVersion())) return List.of();
        OptionalLong name = Seal.shortNameIn(seal);
        if (name.isPresent()) return List.of(SealNames.idOf(name.getAsLong(), entry.amount()));
        Nameless kind = entry.timeMs() == FeedEntry.NO_TIME ? Nameless.FORMER_ID : Nameless.PRESENT_ID;
        if (!Ids.mayBeDerived(entry.id())) kind = Nameless.UETR;
        boolean mayBeOfFirstRelease = kind == Nameless.FORMER_ID && seal.isEmpty() && genesis.rulesVersion() == 1;
        if (Seal.keyIdOf(seal).isEmpty() && !mayBeOfFirstRelease) return List.of();
        return List.of(
                Ids.ofLookalike(
                        kind, entry.account(), entry.counterparty().bank(), entry.counterparty(), entry.amount()),
                Ids.ofLookalike(kind, entry.account(), entry.counterparty().bank(), null, entry.amount()));
    }
}
