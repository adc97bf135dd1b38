package meridian.gateway.iso;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// What else the same transaction may have been when it was first sent.
///
/// @param contents its content with the element names of other [Versions], where that differs
/// @param version 0, or its schema's if it has an element whose content in another version cannot be worked out
/// @param isListed whether a row of the directory gave one of its accounts, so that it may have had others
/// @param meanings empty if its message has the same transaction before it, of which it is no resend
/// @param zonedDates null unless the only such value is its date, and its text is at hand
/// @param idsInOtherZones those that a return has if the stamp that dates its payment falls on another day
public record Variants(
        List<Hash> contents,
        int version,
        boolean isListed,
        List<Meaning> meanings,
        @Nullable ZonedDates zonedDates,
        List<UUID> idsInOtherZones) {
    public static final Variants NONE = new Variants(List.of(), 0, false, List.of(), null);

    public Variants(
            List<Hash> contents, int version, boolean isListed, List<Meaning> meanings, @Nullable ZonedDates dates) {
        this(contents, version, isListed, meanings, dates, List.of());
    }

    /// Whether a seal that binds none of these contents may still be of this transaction, in another shape.
    public boolean mayBeOfAnotherVersionThan(Reference stored) {
        return version > 0
                && Seal.keyIdOf(stored).isPresent()
                && (version == Versions.UNSTATED || version != Seal.versionIn(stored));
    }

    Variants inOtherZones(List<UUID> ids) {
        return new Variants(contents, version, isListed, meanings, zonedDates, ids);
    }

    Variants listed() {
        return new Variants(contents, version, true, meanings, zonedDates);
    }

    Variants meaning(List<Meaning> all, @Nullable ZonedDates dates) {
        return all.isEmpty() ? this : new Variants(contents, version, isListed, all, dates);
    }

    /// With those of another content of the same transaction.
    Variants and(Variants more) {
        if (more.equals(NONE) || more.equals(this)) return this;
        List<Hash> all = Stream.concat(contents.stream(), more.contents.stream())
                .distinct()
                .toList();
        return new Variants(all, version, isListed, meanings, zonedDates);
    }
}
