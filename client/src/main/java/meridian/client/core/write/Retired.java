package meridian.client.core.write;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import meridian.client.Lookup;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.OperationCursor;
import org.jspecify.annotations.Nullable;

/// What a gateway's earlier lives signed. Their callers still wait, and it may still apply until a later opening has.
/// Without a quorum that takes long, and only these parcels can repeat the answers that were given from them.
final class Retired {
    private record Place(Parcel parcel, int slot) {}

    private final Map<Hash, Parcel> byHash = new HashMap<>();
    private final Set<Parcel> doubted = new HashSet<>();

    /// Made when it is first needed.
    private @Nullable Map<UUID, Place> answered;

    void addAll(Map<Hash, Parcel> parcels) {
        byHash.putAll(parcels);
        answered = null;
    }

    @Nullable
    Parcel remove(Hash batch) {
        return byHash.remove(batch);
    }

    /// A restart ceremony may have voided their answers.
    void doubt() {
        doubted.addAll(byHash.values());
        answered = null;
    }

    void clear() {
        doubted.clear();
        byHash.clear();
        answered = null;
    }

    Lookup find(UUID id, long asOf) {
        Place place = answered().get(id);
        if (place == null || !place.parcel.hasCertificate()) return new Lookup(null, asOf);
        return new Lookup(place.parcel.answerAt(place.slot), place.parcel.kindAt(place.slot), asOf);
    }

    /// Answers the operations that repeat one of an early certificate.
    void replay(Submission submission) {
        if (answered().isEmpty()) return;
        var cursor = new OperationCursor(0, submission.operations());
        for (int position = 0; cursor.next(); position++) {
            Place place = answered().get(cursor.id());
            if (place == null || submission.isAnswered(position)) continue;
            Parcel parcel = place.parcel;
            boolean agrees = parcel.holds(place.slot, submission.operations(), cursor)
                    || Admission.agreesWithAnother(cursor, parcel.isCancel(place.slot));
            if (agrees && parcel.result() == null && parcel.isCertifiedFor(submission))
                parcel.await(place.slot, submission, position);
        }
    }

    private Map<UUID, Place> answered() {
        if (answered != null) return answered;
        var places = new HashMap<UUID, Place>();
        for (Parcel parcel : byHash.values()) {
            if (!parcel.hasCertificate() || doubted.contains(parcel)) continue;
            var cursor = new OperationCursor(0, parcel.batch().operations());
            for (int slot = 0; cursor.next(); slot++) places.put(cursor.id(), new Place(parcel, slot));
        }
        answered = places;
        return places;
    }
}
