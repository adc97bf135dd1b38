package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.Reasons;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Verdict;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// One bank's use of an id that a message may mean. A payment that is passed on has several under one name.
///
/// @param payee negative for a cancel, which does not show whom it would have paid
/// @param amount or 0 if that is not known
/// @param from the account that paid or would have, or null if that is not known
/// @param to the account that was credited, or null
/// @param isSealed whether it comes from a message
/// @param doubt null unless another of the message's identifiers is of another payment, or its payer has more payments
///     of that name than were read
record Leg(
        int payer,
        UUID id,
        int payee,
        long amount,
        @Nullable AccountId from,
        @Nullable AccountId to,
        Verdict verdict,
        Original.Place place,
        boolean isSealed,
        @Nullable Obstacle doubt) {
    private static final Original.Place NOWHERE = new Original.Place(0, 0);
    /// The version of an id that is no UETR.
    private static final int DERIVED = 8;
    private static final Verdict FORGOTTEN = Verdict.pending(Reasons.ID_EXPIRED);

    /// Of what this bank has been paid, has paid or was offered.
    static Leg of(Fate fate, int bank) {
        AccountId to = fate.account();
        return new Leg(
                fate.payer(),
                fate.id(),
                to == null ? bank : to.bank(),
                fate.amount(),
                to == null ? null : new AccountId(fate.payer(), fate.debited()),
                to,
                fate.verdict(),
                fate.place(),
                fate.isSealed(),
                null);
    }

    /// Of this bank's own id.
    static Leg of(Stored own, Verdict verdict, int bank) {
        if (!(own.operation() instanceof Operation.Transfer sent))
            return new Leg(bank, own.id(), -1, 0, null, null, verdict, own.place(), true, null);
        AccountId credited = own.outcome().isApplied() ? sent.to() : null;
        return new Leg(
                bank,
                own.id(),
                sent.to().bank(),
                sent.amount(),
                sent.from(),
                credited,
                verdict,
                own.place(),
                true,
                null);
    }

    static Leg ofOpenOffer(int payer, UUID id, int payee, long amount) {
        return pending(payer, id, payee, amount, StatusRequest.NOT_SETTLED);
    }

    static Leg pending(int payer, UUID id, int payee, long amount, String reason) {
        return new Leg(payer, id, payee, amount, null, null, Verdict.pending(reason), NOWHERE, true, null);
    }

    /// Of an id of this bank that is behind its horizon.
    static Leg ofForgotten(int bank, UUID id) {
        return new Leg(bank, id, -1, 0, null, null, FORGOTTEN, NOWHERE, true, null);
    }

    boolean isForgotten() {
        return verdict.equals(FORGOTTEN);
    }

    Leg inDoubt(Obstacle why) {
        return new Leg(payer, id, payee, amount, from, to, verdict, place, isSealed, why);
    }

    boolean hasDerivedId() {
        return id.version() == DERIVED;
    }

    boolean isPaid() {
        return to != null;
    }

    /// Two transactions with a UETR each are two payments.
    boolean mayBeCopiedBy(Leg paid) {
        return (amount == 0 || amount == paid.amount) && (hasDerivedId() || paid.hasDerivedId());
    }

    /// A bank uses an id once.
    boolean is(Leg other) {
        return payer == other.payer && id.equals(other.id);
    }

    /// The first of each.
    static List<Leg> distinct(Stream<Leg> legs) {
        var first = new LinkedHashMap<Map.Entry<Integer, UUID>, Leg>();
        legs.forEachOrdered(leg -> first.putIfAbsent(Map.entry(leg.payer, leg.id), leg));
        return List.copyOf(first.values());
    }

    Return.Credit credit() {
        return new Return.Credit(id, requireNonNull(from), requireNonNull(to), amount);
    }
}
