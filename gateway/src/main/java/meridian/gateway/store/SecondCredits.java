package meridian.gateway.store;

import java.lang.System.Logger.Level;
import java.util.List;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.Unreadable;
import meridian.protocol.operation.CopyCheck.Match;

/// Reports a payment that the feed shows from two banks, one of which paid it by this bank's acceptance. Only a copy
/// that the ledger's window does not list can lead to that, or one that is paid unasked afterwards.
record SecondCredits(Gateway gateway, StoreUpkeep upkeep) {
    private static final System.Logger LOG = System.getLogger(SecondCredits.class.getName());

    /// @param earlier other banks' credits under its id
    void check(Fate credit, List<Fate> earlier) {
        earlier.stream()
                .filter(first -> (wasAccepted(first) || wasAccepted(credit)) && isCopy(first, credit))
                .findFirst()
                .ifPresent(first -> report(first, credit));
    }

    private static boolean wasAccepted(Fate credit) {
        return credit.isSealed() && Seal.isAccepted(credit.seal());
    }

    /// As for an offer, only a sealed credit under a UETR counts with another amount.
    private static boolean isCopy(Fate first, Fate second) {
        boolean mayDiffer = first.isSealed() && second.isSealed() && !Ids.mayBeDerived(second.id());
        return (mayDiffer ? Match.HALF : Match.EQUAL).isCopy(first.amount(), second.amount());
    }

    private void report(Fate first, Fate second) {
        upkeep.creditedTwice();
        LOG.log(
                Level.ERROR,
                "%s has been credited the payment %s twice: by %s at height %d, and by %s at height %d"
                        .formatted(
                                Unreadable.nameOf(gateway, gateway.bank()),
                                second.id(),
                                Unreadable.nameOf(gateway, first.payer()),
                                first.height(),
                                Unreadable.nameOf(gateway, second.payer()),
                                second.height()));
    }
}
