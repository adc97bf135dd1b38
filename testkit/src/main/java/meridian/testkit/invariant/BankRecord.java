package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.CERTIFIED_IS_TRUE;
import static meridian.testkit.invariant.Promise.EXACTLY_ONCE;
import static meridian.testkit.invariant.Promise.ONE_FIRST_ANSWER;
import static meridian.testkit.invariant.Promise.REFUSED_NEVER_APPLIES;
import static meridian.testkit.invariant.Promise.UNKNOWN_ONLY_IF_SO;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// What one honest bank has asked and been told, held against what the ledger did.
final class BankRecord {
    /// One call for one operation.
    static final class Attempt {
        final String gateway;

        /// Whether the id was on the ledger before the call came.
        final boolean wasPlaced;

        final Operation operation;
        /// Whether its gateway had given the operation's outcome before the call came, and has forgotten nothing since.
        boolean wasTold;

        /// Whether the bank has been told that this attempt can never take effect.
        boolean ruledOut;

        Attempt(String gateway, boolean wasPlaced, Operation operation) {
            this.gateway = gateway;
            this.wasPlaced = wasPlaced;
            this.operation = operation;
        }
    }

    private final Map<UUID, List<Attempt>> attempts = new HashMap<>();
    private final Map<UUID, Placement> placed = new HashMap<>();
    private final Set<UUID> givenUp = new HashSet<>();
    private final Set<UUID> toldFirst = new HashSet<>();

    private final Map<String, Set<Operation>> toldByGateway = new HashMap<>();

    Attempt attempted(String gateway, Operation operation) {
        var attempt = new Attempt(gateway, placed.containsKey(operation.id()), operation);
        attempt.wasTold = toldBy(gateway).contains(operation);

        attemptsAt(operation.id()).add(attempt);
        return attempt;
    }

    @Nullable
    Placement placementOf(UUID id) {
        return placed.get(id);
    }

    void executed(Placement placement) {
        Operation operation = placement.operation();
        Placement earlier = placed.putIfAbsent(operation.id(), placement);
        EXACTLY_ONCE.require(earlier == null, () -> "one id is on the ledger as " + earlier + " and as " + placement);
        REFUSED_NEVER_APPLIES.require(
                attemptsAt(operation.id()).stream()
                        .anyMatch(each -> !each.ruledOut && each.operation.equals(operation)),
                () -> placement + " is on the ledger, though every attempt at it was turned down");
        requireNotGivenUp(operation.id());
    }

    void forgot(String gateway) {
        toldBy(gateway).clear();
    }

    void gaveUp(UUID id) {
        givenUp.add(id);
        requireNotGivenUp(id);
    }

    void countIfFirst(UUID id, Answer certified) {
        ONE_FIRST_ANSWER.require(
                certified.replayed() || toldFirst.add(id), () -> "two answers for " + id + " were not marked replayed");
    }

    void answered(Attempt attempt, Answer answer, long certifiedHeight) {
        REFUSED_NEVER_APPLIES.require(
                !answer.unused() || answer.status() == Status.REFUSED, () -> "a bank got " + answer);
        switch (answer.status()) {
            case APPLIED, DECLINED, CANCELLED -> {
                Operation recorded = requireTrue(attempt.operation.id(), answer, certifiedHeight);
                CERTIFIED_IS_TRUE.require(
                        recorded.equals(attempt.operation) || isCancel(recorded) || isCancel(attempt.operation),
                        () -> attempt.operation + " was given the outcome of " + recorded);
                countIfFirst(attempt.operation.id(), answer);
                ONE_FIRST_ANSWER.require(
                        answer.replayed()
                                || (!attempt.wasPlaced && !attempt.ruledOut && recorded.equals(attempt.operation)),
                        () -> attempt.operation + " was called new, though another attempt had been certified");
                if (!answer.basis().isEarly()) toldBy(attempt.gateway).add(attempt.operation);
            }
            case REFUSED, UNKNOWN -> {
                attempt.ruledOut = true;
                if (answer.status() == Status.REFUSED) refused(attempt, answer.unused());
                UNKNOWN_ONLY_IF_SO.require(
                        !attempt.wasTold || !toldBy(attempt.gateway).contains(attempt.operation),
                        () -> attempt.gateway + " knows no fate for " + attempt.operation + ", whose outcome it gave");
            }
            case CONFLICT, INVALID -> {
                attempt.ruledOut = true;
                if (answer.reason().equals(Reasons.ID_REUSED)) requirePlaceNamed(attempt.operation.id(), answer);
            }
            case EXPIRED -> attempt.ruledOut = true;
            case PENDING -> {}
        }
    }

    /// Checks a certified answer, and returns the operation that it is about.
    Operation requireTrue(UUID id, Answer answer, long certifiedHeight) {
        Placement placement = placed.get(id);
        if (placement == null) throw CERTIFIED_IS_TRUE.broken(id + " is not on the ledger, but its bank got " + answer);
        CERTIFIED_IS_TRUE.require(
                answer.height() == placement.height()
                        && answer.index() == placement.index()
                        && answer.status() == Status.of(placement.outcome())
                        && answer.reason().equals(placement.outcome().reason()),
                () -> "a bank got " + answer + " for " + placement);
        CERTIFIED_IS_TRUE.require(
                answer.height() <= certifiedHeight,
                () -> "a bank got " + answer + " before a quorum signed that height");
        return placement.operation();
    }

    /// No attempt that reached the refusing gateway earlier can apply. Only one that went to another gateway or came
    /// later may, since this one has never seen it. An id that is called unused was not on the ledger when the call
    /// came.
    private void refused(Attempt attempt, boolean isUnused) {
        List<Attempt> all = attemptsAt(attempt.operation.id());
        all.subList(0, all.indexOf(attempt) + 1).stream()
                .filter(earlier -> earlier.gateway.equals(attempt.gateway))
                .forEach(earlier -> earlier.ruledOut = true);
        Placement placement = placed.get(attempt.operation.id());
        REFUSED_NEVER_APPLIES.require(
                placement == null || all.stream().anyMatch(other -> !other.ruledOut),
                () -> attempt.gateway + " refused what is on the ledger as " + placement);
        REFUSED_NEVER_APPLIES.require(
                !attempt.wasPlaced
                        || (!isUnused && all.stream().anyMatch(other -> !other.gateway.equals(attempt.gateway))),
                () -> attempt.gateway + " refused what was on the ledger before the call: " + placement);
    }

    private void requirePlaceNamed(UUID id, Answer conflict) {
        Placement other = placed.get(id);
        Optional<String> place = Optional.ofNullable(other)
                .filter(found -> Status.of(found.outcome()) == Status.APPLIED)
                .map(found -> found.height() + "/" + found.index());
        CERTIFIED_IS_TRUE.require(conflict.appliedAt().equals(place), () -> "a bank got " + conflict + " for " + other);
    }

    private void requireNotGivenUp(UUID id) {
        Placement placement = placed.get(id);
        REFUSED_NEVER_APPLIES.require(
                placement == null || !givenUp.contains(id),
                () -> "a caller followed the manual and gave up " + placement);
    }

    private Set<Operation> toldBy(String gateway) {
        return toldByGateway.computeIfAbsent(gateway, _ -> new HashSet<>());
    }

    private List<Attempt> attemptsAt(UUID id) {
        return attempts.computeIfAbsent(id, _ -> new ArrayList<>());
    }

    private static boolean isCancel(Operation operation) {
        return operation instanceof Operation.Cancel;
    }
}
