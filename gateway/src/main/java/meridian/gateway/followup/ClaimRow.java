package meridian.gateway.followup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Stored;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// Keeps the returns of one payment within its amount, with no state but the ledger's. A return first *claims* its
/// amount, by a cancel under the first unused one of a row of ids. It is paid only if it fits beside every earlier
/// claim that has been paid or still can be, and is the *twin* of none of them. Twins have no `RtrId`, and the same
/// amount and date. `model/messages.py` checks that.
///
/// The row also shows a return's *likes*: the other returns of its amount, where either has no `RtrId`. A like may be
/// a copy of it, so it is not rejected while one has paid or can.
record ClaimRow(Return.Credit original, Return sent, long amount) {
    private static final int MOST = 100;
    private static final byte TAG = 0x0E;
    private static final int BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;

    private static final Comparator<Original.Place> ORDER =
            Comparator.comparingLong(Original.Place::height).thenComparingInt(Original.Place::index);

    /// Where a return stands in the row.
    sealed interface Standing {}

    /// It may be paid, and that holds for ever.
    record Granted() implements Standing {}

    record Denied(Obstacle why) implements Standing {}

    /// It may be a copy of another, so it is neither paid nor rejected.
    ///
    /// @param paid null if that has not paid
    record Held(@Nullable Stored paid) implements Standing {}

    /// It has no place yet. Only reading the row again tells who has got the one that this cancel asks for.
    record Unclaimed(Operation.Cancel claim) implements Standing {}

    /// It depends on what becomes of this earlier return.
    record Behind(UUID first) implements Standing {}

    /// @param mark see [Return#mark]
    private record Claim(UUID id, long amount, int mark) {}

    /// A rule of a [FactSheet].
    Standing standing(FactSheet sheet) {
        if (amount > original.amount()) return new Denied(Obstacle.ABOVE_ORIGINAL);
        Standing standing = inTheRow(sheet);
        Held held = standing instanceof Denied ? besideItsLikes(null, sheet) : null;
        return held == null ? standing : held;
    }

    /// Null if it may be called rejected. A rule of a [FactSheet].
    ///
    /// @param rejection the cancel under its id, if it has one. A return that claims after that is a new try
    @Nullable
    Held besideItsLikes(@Nullable Stored rejection, FactSheet sheet) {
        var likes = new ArrayList<Claim>();
        for (int place = 1; place <= MOST; place++) {
            Stored found = sheet.get(new Wanted.UnderOwnId(idAt(place), LedgerCalls.NEWEST))
                    .orElse(null);
            if (found == null || (rejection != null && ORDER.compare(found.place(), rejection.place()) > 0)) break;
            Claim claim = claimIn(found);
            if (claim != null && isLike(claim)) likes.add(claim);
        }
        List<Optional<Stored>> outcomes = outcomesOf(likes, sheet);
        Stored paid = firstPaidAsMuch(outcomes.stream());
        return paid != null || outcomes.contains(Optional.empty()) ? new Held(paid) : null;
    }

    private boolean isLike(Claim claim) {
        return claim.amount == amount && !claim.id.equals(sent.id()) && (claim.mark != 0 || sent.mark() != 0);
    }

    private UUID idAt(int place) {
        return Ids.ofClaim(original.from().bank(), original.id(), place);
    }

    private static List<Optional<Stored>> outcomesOf(List<Claim> claims, FactSheet sheet) {
        return sheet.each(claims, claim -> sheet.get(new Wanted.UnderOwnId(claim.id, LedgerCalls.ANY_HEIGHT)));
    }

    private @Nullable Stored firstPaidAsMuch(Stream<Optional<Stored>> outcomes) {
        return outcomes.flatMap(Optional::stream)
                .filter(used -> used.outcome().isApplied()
                        && used.operation() instanceof Operation.Transfer paid
                        && paid.amount() == amount)
                .findFirst()
                .orElse(null);
    }

    private Standing inTheRow(FactSheet sheet) {
        var own = new Claim(sent.id(), amount, sent.mark());
        var earlier = new ArrayList<Claim>();
        for (int place = 1; place <= MOST; place++) {
            UUID at = idAt(place);
            Optional<Stored> found = sheet.get(new Wanted.UnderOwnId(at, LedgerCalls.ANY_HEIGHT));
            if (found.isEmpty()) return behind(earlier, cancelOf(own, at), sheet);
            Claim claim = claimIn(found.get());
            if (own.equals(claim)) return behind(earlier, null, sheet);
            // An id pays once, so a copy with another amount cannot be paid beside this one.
            if (claim != null && !claim.id.equals(own.id)) earlier.add(claim);
        }
        return new Denied(Obstacle.TOO_MANY_RETURNS);
    }

    /// @param toClaim null if it has its place
    private Standing behind(List<Claim> earlier, Operation.@Nullable Cancel toClaim, FactSheet sheet) {
        List<Optional<Stored>> outcomes = outcomesOf(earlier, sheet);
        // It may have lost its RtrId on the way. It then shares that return's fate, whichever that is.
        List<Claim> named = earlier.stream()
                .filter(claim -> claim.mark == 0 && isLike(claim))
                .toList();
        if (!named.isEmpty()) return new Held(firstPaidAsMuch(outcomesOf(named, sheet).stream()));
        IntPredicate marksOfTwins = sent.marksOfTwins();
        Predicate<Claim> isTwin = claim -> marksOfTwins.test(claim.mark) && claim.amount == amount;
        var unsettled = new ArrayList<Claim>();
        var counted = new HashSet<UUID>();
        long left = original.amount();
        for (int i = 0; i < earlier.size(); i++) {
            Stored used = outcomes.get(i).orElse(null);
            if (used == null) {
                unsettled.add(earlier.get(i));
            } else if (used.outcome().isApplied() && used.operation() instanceof Operation.Transfer paid) {
                if (paid.amount() == amount && isTwin.test(earlier.get(i))) return new Held(used);
                if (counted.add(used.id())) left = Math.max(0, left - paid.amount());
            }
        }
        if (amount > left) return new Denied(Obstacle.ABOVE_ORIGINAL);
        if (toClaim != null) return new Unclaimed(toClaim);
        List<Claim> ahead = allFit(unsettled, left - amount)
                ? unsettled.stream().filter(isTwin).toList()
                : unsettled;
        return ahead.isEmpty() ? new Granted() : new Behind(ahead.getFirst().id);
    }

    private static boolean allFit(List<Claim> claims, long room) {
        long free = room;
        for (Claim claim : claims) {
            if (claim.amount > free) return false;
            free -= Math.max(0, claim.amount);
        }
        return true;
    }

    private static Operation.Cancel cancelOf(Claim claim, UUID at) {
        var bytes = ByteBuffer.allocate(BYTES)
                .put(TAG)
                .putLong(claim.id.getMostSignificantBits())
                .putLong(claim.id.getLeastSignificantBits())
                .putLong(claim.amount)
                .putInt(claim.mark);
        return new Operation.Cancel(at, Reference.of(bytes.array()));
    }

    private static @Nullable Claim claimIn(Stored stored) {
        if (!(stored.operation() instanceof Operation.Cancel cancel)) return null;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes());
        if (bytes.remaining() != BYTES || bytes.get() != TAG) return null;
        return new Claim(new UUID(bytes.getLong(), bytes.getLong()), bytes.getLong(), bytes.getInt());
    }
}
