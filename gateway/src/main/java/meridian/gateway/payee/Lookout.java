package meridian.gateway.payee;

import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.GatewayState;
import meridian.client.core.Gateway;
import meridian.gateway.letter.Ticket;
import meridian.gateway.shard.Shard;
import meridian.gateway.store.CreditIndex;
import meridian.protocol.agent.CutOver;

/// The [Clearance] once the feed shows version 5 of the rules. It writes nothing, since the ledger declines a second
/// credit. But an acceptance of version 4 is paid unchecked, so on a ledger that has switched it looks for the
/// reservation of one in the gateway's own index of ids. `model/window.py` checks this.
final class Lookout extends RowWalks {
    Lookout(Gateway gateway, Shard<OfferTask> shard, CreditIndex credits) {
        super(gateway, shard, credits);
    }

    /// What it finds holds for good, so it looks while the bank's system thinks.
    @Override
    public void expect(OfferTerms offer) {
        var _ = begin(offer);
    }

    @Override
    public void release(Ticket unpaid) {}

    /// A gateway that has proof of a fork stands behind no height.
    @Override
    boolean holdsAll() {
        return gateway.status().state() == GatewayState.HALTED;
    }

    /// An acceptance waited for the feed to come up to its reservation, so none rests on one above the switch.
    @Override
    void tryPlaces(List<Walk> untried) {
        CutOver.Fifth fifth = gateway.agents().fifth();
        if (fifth == null) untried.forEach(this::tryLater);
        else if (fifth.height() == 0) untried.forEach(walk -> isThrough(walk, 0));
        else lookUp(untried, fifth.height());
    }

    private void lookUp(List<Walk> untried, long switchHeight) {
        List<UUID> ids = untried.stream().map(Walk::id).toList();
        onceDone(gateway.post().usedThrough(ids, switchHeight, PATIENCE), found -> {
            if (found == null || found.isEmpty()) {
                untried.forEach(this::tryLater);
                return;
            }
            for (int i = 0; i < ids.size(); i++) {
                Answer used = found.get().get(ids.get(i));
                if (used == null) isThrough(untried.get(i), switchHeight);
                else isTaken(untried.get(i), used);
            }
        });
    }
}
