package meridian.gateway.payer;

import meridian.client.Await;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Recollection;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.limit.Spender;
import org.jspecify.annotations.Nullable;

/// What all transactions of one call share.
///
/// @param gateway its decisions rest on what it reads, so it signs nothing after a restart ceremony
/// @param endNanos when the caller is to have its answer
/// @param spender null unless the caller's token is limited
record PayTerms(
        PayWay way,
        Gateway gateway,
        Decider decider,
        SaltKeys keys,
        Recollection finals,
        Await await,
        long endNanos,
        @Nullable Spender spender) {
    /// Whether its payments go on after the call. Otherwise each of their steps ends with it.
    boolean outlivesCall() {
        return way instanceof PayWay.ByOffer;
    }

    boolean isUnasked() {
        return way instanceof PayWay.Unasked;
    }

    boolean isFile() {
        return way instanceof PayWay.Unasked unasked && unasked.isFile();
    }

    boolean isBankTransfer() {
        return way instanceof PayWay.ByOffer offered && !offered.isShownFirst();
    }
}
