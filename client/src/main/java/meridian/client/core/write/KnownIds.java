package meridian.client.core.write;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.StampedIds;
import meridian.client.Status;
import meridian.client.core.port.Environment;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.trust.Fitness;
import meridian.protocol.operation.SealNames;
import meridian.protocol.proof.OperationProof;
import org.jspecify.annotations.Nullable;

/// Looks an id up in all that a gateway holds: its outbox, its index, and the batches of its earlier lives.
public final class KnownIds {
    private static final byte[] NO_ATTEMPT = {};

    private final Environment environment;
    private final Tenure tenure;
    private final Fitness fitness;
    private final Retired retired;

    KnownIds(Environment environment, Tenure tenure, Fitness fitness, Retired retired) {
        this.environment = environment;
        this.tenure = tenure;
        this.fitness = fitness;
        this.retired = retired;
    }

    /// The positions of those that it [#knows].
    public BitSet among(List<UUID> ids) {
        var known = new BitSet();
        for (int i = 0; i < ids.size(); i++) {
            if (i % SoughtIds.MOST_TOGETHER == 0)
                expect(ids.subList(i, Math.min(ids.size(), i + SoughtIds.MOST_TOGETHER)));
            if (knows(ids.get(i))) known.set(i);
        }
        return known;
    }

    /// Whether its filters show that neither its outbox nor its index has any of them. Any thread may call it, once it
    /// has seen that the gateway is open.
    public boolean rulesOut(List<UUID> ids) {
        for (UUID id : ids) {
            // It may be behind the horizon.
            if (StampedIds.stampOf(id.getMostSignificantBits(), id.getLeastSignificantBits()) != StampedIds.NONE)
                return false;
        }
        var sought = new SoughtIds(ids);
        // An id leaves the outbox only after the index has it, so the outbox is asked first.
        return tenure.outbox().ids().rulesOut(sought.halves, sought.count)
                && environment.store().rulesOut(sought.halves, sought.count);
    }

    private void expect(List<UUID> ids) {
        var sought = new SoughtIds(ids);
        tenure.outbox().ids().expect(sought.halves, sought.count);
        environment.store().expect(sought.halves, sought.count);
    }

    /// A name is known also if a payment has [ended][SealNames#ended] with it.
    private boolean knows(UUID id) {
        long high = id.getMostSignificantBits();
        long low = id.getLeastSignificantBits();
        return known(high, low, 0) != null
                || (SealNames.isOfAName(id) && known(high, SealNames.endedLow(low), 0) != null);
    }

    /// The outcomes of those ids that were used at this height or below. Empty until the index has come so far.
    public Optional<Map<UUID, Answer>> usedThrough(List<UUID> ids, long height) {
        if (!tenure.chain().hasIndexedThrough(height)) return Optional.empty();
        var used = new HashMap<UUID, Answer>();
        for (UUID id : ids) {
            Answer answer = find(id.getMostSignificantBits(), id.getLeastSignificantBits(), 0)
                    .answer();
            if (answer != null && answer.status().isCertified() && answer.height() <= height) used.put(id, answer);
        }
        // An index that has just failed knows nothing.
        return tenure.isLive() && tenure.chain().hasIndexedThrough(height) ? Optional.of(used) : Optional.empty();
    }

    /// What this gateway knows of an id. The answer is null if that is nothing.
    public Lookup find(long idHigh, long idLow, long asOf) {
        Lookup known = known(idHigh, idLow, asOf);
        return known == null ? new Lookup(null, asOf) : known;
    }

    private @Nullable Lookup known(long idHigh, long idLow, long asOf) {
        OpenIds ids = tenure.outbox().ids();
        long handle = ids.find(idHigh, idLow);
        if (handle != OpenIds.ABSENT) {
            Parcel parcel = ids.parcel(handle);
            int slot = ids.slot(handle);
            return new Lookup(parcel.answerAt(slot), parcel.kindAt(slot), asOf);
        }
        if (!tenure.trustsIndex()) return null;
        try {
            var entry = environment.store().find(idHigh, idLow, NO_ATTEMPT, 0, 0);
            if (entry != null)
                return new Lookup(
                        Answer.certified(entry.outcome(), entry.height(), entry.index(), true, Basis.COMMIT),
                        entry.kind(),
                        asOf);
            Lookup earlier = fitness.hasQuorum() ? null : retired.find(new UUID(idHigh, idLow), asOf);
            if (earlier != null && earlier.answer() != null) return earlier;
            if (tenure.horizon().hides(idHigh, idLow))
                return new Lookup(Answer.uncertified(Status.EXPIRED, Reasons.ID_EXPIRED), asOf);
        } catch (DamagedIndexException e) {
            tenure.indexFailed(e);
        }
        return null;
    }

    /// Whether the index has this very operation of the bank, with this outcome at this place.
    public boolean hasIndexed(OperationProof proof, long height, int index) {
        if (proof.bank() != environment.bank() || !tenure.trustsIndex()) return false;
        byte[] packed = proof.packed().array();
        UUID id = proof.operation().id();
        try {
            var entry = environment
                    .store()
                    .find(id.getMostSignificantBits(), id.getLeastSignificantBits(), packed, 0, packed.length);
            return entry != null
                    && entry.sameFields()
                    && entry.outcome() == proof.outcome()
                    && entry.height() == height
                    && entry.index() == index;
        } catch (DamagedIndexException e) {
            tenure.indexFailed(e);
            return false;
        }
    }
}
