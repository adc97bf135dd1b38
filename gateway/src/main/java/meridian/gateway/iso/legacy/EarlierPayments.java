package meridian.gateway.iso.legacy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.Seal;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.proof.FeedEntry;

/// What a bank paid by message before version 4 of the rules, as its feed shows it. An earlier release may have indexed
/// those, and so under their ids alone. See [FormerKin#inFeed].
public interface EarlierPayments {
    /// For the payee's account, which an offer does not have yet.
    long ANY_ACCOUNT = -1;

    /// Likewise for one that a verdict named, which need not be the message's.
    long ACCEPTED_ACCOUNT = -2;

    /// What gave the id of a payment that an earlier release made.
    enum Origin {
        /// Its message, before version 3 of the rules.
        FORMER_ID,
        UETR,
        PRESENT_ID,
        UETR_AND_TX_ID
    }

    /// For those of these keys that any payment has, the id of the last, at the newest height. It fails as a gateway's
    /// read does.
    CompletableFuture<Map<UUID, UUID>> under(List<UUID> keys, Duration timeout);

    /// The key of the payments between these accounts with this amount.
    ///
    /// @param to the number of the payee's account, or what stands for it
    static UUID keyOfLookalike(Origin kind, AccountId from, int payee, long to, long amount) {
        return Ids.derived(Sha256.of(
                "pacs.008-lookalike/1",
                out -> out.u8(kind.ordinal()).i64(from.key()).i64(payee).i64(to).i64(amount)));
    }

    /// A payment is kept under its seal's name and, unless it has left all its names, under its accounts and amount.
    static List<UUID> keysOf(FeedEntry entry, Genesis genesis) {
        Reference seal = entry.reference();
        if (entry.payee() || entry.event() != FeedEntry.Event.TRANSFER || seal.isLongSeal()) return List.of();
        if (FourthRules.holdUnder(genesis.rulesVersion())) return List.of();
        var keys = new ArrayList<UUID>();
        OptionalLong name = Seal.shortNameIn(seal);
        name.ifPresent(first -> keys.add(SealNames.idOf(first, entry.amount())));
        Origin kind = !Ids.mayBeDerived(entry.id())
                ? name.isPresent() ? Origin.UETR_AND_TX_ID : Origin.UETR
                : entry.timeMs() == FeedEntry.NO_TIME ? Origin.FORMER_ID : Origin.PRESENT_ID;
        boolean mayBeOfFirstRelease = kind == Origin.FORMER_ID && seal.isEmpty() && genesis.rulesVersion() == 1;
        if (!Seal.mayBeOfEarlierRelease(seal) && !mayBeOfFirstRelease) return keys;
        AccountId to = entry.counterparty();
        LongStream.of(to.number(), ANY_ACCOUNT, ACCEPTED_ACCOUNT)
                .filter(number -> number != ACCEPTED_ACCOUNT || Seal.isAccepted(seal))
                .forEach(number -> keys.add(keyOfLookalike(kind, entry.account(), to.bank(), number, entry.amount())));
        return keys;
    }
}
