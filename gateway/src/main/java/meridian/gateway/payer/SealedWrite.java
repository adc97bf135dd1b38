package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.NamesLeft;
import meridian.gateway.iso.Seal;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.SealNames;

/// A transfer or a rejection, ready to be submitted. Both carry their transaction's [Seal], so the gateway's index of
/// ids replays a true resend by itself.
///
/// @param rivals its other ids that were found unused, since a copy may take one before it is signed
record SealedWrite(Operation operation, String salt, List<UUID> rivals) {
    /// @param weighed the used ids that the decision has taken into account
    static SealedWrite of(Decision.Write write, Seal seal, NamesLeft names, List<UUID> ids, Set<UUID> weighed) {
        return new SealedWrite(write.operation(seal, names), seal.salt(), rivalsOf(write, ids, weighed));
    }

    static SealedWrite of(Decision.Close close, Decider decider, List<UUID> ids, Set<UUID> weighed) {
        return new SealedWrite(close.operation(decider.payers()), "", rivalsOf(close, ids, weighed));
    }

    private static List<UUID> rivalsOf(Decision decision, List<UUID> ids, Set<UUID> weighed) {
        var rivals = new ArrayList<UUID>(ids.size());
        UUID own = decision.id();
        for (UUID id : ids) {
            boolean isWeighed = !weighed.isEmpty()
                    && (weighed.contains(id) || (SealNames.isOfAName(id) && weighed.contains(SealNames.ended(id))));
            if (!id.equals(own) && !isWeighed) rivals.add(id);
        }
        return rivals;
    }
}
