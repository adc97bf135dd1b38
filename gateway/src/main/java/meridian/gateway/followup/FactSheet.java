package meridian.gateway.followup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.gateway.store.CreditFloor;
import meridian.gateway.store.CreditsFound;

/// The facts that one return or status request has gathered.
///
/// Its rules are plain functions of a sheet. Where one reads a fact that is missing, it stops, and is run again from
/// its start once that has come: see [Research]. So such a function must change nothing. One thread uses a sheet at a
/// time.
final class FactSheet {
    /// Stops a rule that lacks a fact.
    private static final class Missing extends RuntimeException {
        Missing() {
            super(null, null, false, false);
        }
    }

    private record Failed(Throwable cause) {}

    private final Map<Wanted<?>, Object> facts = new HashMap<>();
    private final SequencedSet<Wanted<?>> missing = new LinkedHashSet<>();

    /// Empty if the rule lacks some facts, which [#takeMissing] then gives.
    <T> Optional<T> tryRule(Function<FactSheet, T> rule) {
        try {
            return Optional.of(rule.apply(this));
        } catch (Missing _) {
            return Optional.empty();
        }
    }

    List<Wanted<?>> takeMissing() {
        List<Wanted<?>> all = List.copyOf(missing);
        missing.clear();
        return all;
    }

    /// @throws CompletionException with the cause, if it could not be fetched
    @SuppressWarnings("unchecked") // Only an answer to it is filed under it.
    <T> T get(Wanted<T> wanted) {
        Object fact = facts.get(wanted);
        if (fact instanceof Failed(Throwable cause)) throw new CompletionException(cause);
        if (fact != null) return (T) fact;
        missing.add(wanted);
        throw new Missing();
    }

    /// What any of the store's answers may lack. A rule that runs to its end has had them all.
    CreditFloor floor() {
        CreditFloor floor = CreditFloor.NONE;
        for (Object fact : facts.values()) {
            if (fact instanceof CreditsFound found)
                floor = floor.and(found.seen().floor());
        }
        return floor;
    }

    /// Applies a rule to each, so that all which they lack is fetched at once.
    <A, T> List<T> each(List<A> all, Function<A, T> rule) {
        var results = new ArrayList<T>(all.size());
        for (A one : all) tryRule(_ -> rule.apply(one)).ifPresent(results::add);
        if (results.size() < all.size()) throw new Missing();
        return results;
    }

    /// The same for two rules.
    <T> List<T> both(Supplier<T> first, Supplier<T> second) {
        return each(List.of(first, second), Supplier::get);
    }

    <T> void file(Wanted<T> wanted, T fact) {
        facts.put(wanted, fact);
    }

    void fileFailure(Wanted<?> wanted, Throwable failure) {
        facts.put(
                wanted,
                new Failed(
                        failure instanceof CompletionException && failure.getCause() != null
                                ? failure.getCause()
                                : failure));
    }

    /// A used id stays as it is, but an unused one may have been taken since.
    void forgetUnusedIds() {
        facts.entrySet()
                .removeIf(each -> each.getKey() instanceof Wanted.UnderOwnId
                        && each.getValue().equals(Optional.empty()));
    }
}
