package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kinship;
import meridian.gateway.iso.NamesLeft;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.record.TextFields;
import org.jspecify.annotations.Nullable;

/// All that can be worked out of one transaction before the ledger is asked. The caller's thread does that.
///
/// @param decision for the case that none of its ids is used
/// @param ids see [Decider#idsOf]
/// @param earlierKeys see [Decider#earlierKeysOf]
/// @param write of that decision, if it is paid unasked. A whole file is on one shard, which other banks share
/// @param text null unless it is paid by offer
record PaymentPlan(
        Instruction sent,
        Decision decision,
        List<UUID> ids,
        List<UUID> earlierKeys,
        NamesLeft names,
        @Nullable SealedWrite write,
        @Nullable Text text) {
    /// What its payee is to get.
    ///
    /// @param latestMs the deadline to which its offer may be prolonged
    /// @param seemsSuspended whether the payee was, by the roster that the call found
    record Text(TextFields fields, int payee, byte[] xml, long latestMs, boolean seemsSuspended) {}

    /// Of one that is paid by offer.
    PaymentLog.Outgoing forRecord() {
        Text offer = requireNonNull(text);
        return new PaymentLog.Outgoing(sent, offer.payee, offer.fields, offer.xml);
    }

    static PaymentPlan of(Instruction sent, @Nullable Text text, PayTerms terms) {
        Decider decider = terms.decider();
        Decision decision = decider.decide(sent);
        var kinship = new Kinship(sent, decider.payers());
        List<UUID> ids = decider.idsOf(sent, kinship);
        NamesLeft names = kinship.namesLeft();
        SealedWrite write = terms.isUnasked() && decision instanceof Decision.Write unasked
                ? SealedWrite.of(unasked, terms.keys().seal(unasked.content()), names, ids, Set.of())
                : null;
        return new PaymentPlan(sent, decision, ids, decider.earlierKeysOf(sent), names, write, text);
    }
}
