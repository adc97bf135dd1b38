package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Rival;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;

/// Carries out one request's decisions, in one submission unless copies race.
///
/// A transfer and a rejection both carry their transaction's [Seal], so the gateway's index of ids replays a true
/// resend by itself. Only where an id turns out to be taken is its operation fetched, and the transaction decided anew.
/// Its other ids that were found unused go with it as [Rival]s, since a copy may take one before it is signed.
final class Attempt {
    /// Pending: the id was taken by an operation that never reached the ledger.
    private static final String ID_FREED = "id_freed";

    /// Pending: other copies kept taking ids that it may have had.
    private static final String CONTENDED = "contended";

    private static final int MOST_SUBMISSIONS = 4;
    private static final int FETCHED_AT_ONCE = 256;

    private final Decider decider;
    private final SaltKeys keys;
    private final List<Instruction> instructions;
    private final LedgerCalls ledger;
    private final Recollection finals;
    private final Decision[] decisions;
    private final Settlement[] settlements;
    private final Map<UUID, CompletableFuture<Optional<Stored>>> fetched = new ConcurrentHashMap<>();

    /// By transaction, its [Decider#idsOf].
    private final List<List<UUID>> ids;

    /// The ids of the [EarlierPayments] that were found, by their keys.
    private final Map<UUID, UUID> earlier = new ConcurrentHashMap<>();

    /// The transactions whose own ids are used, so that submitting them can pay nothing more.
    private final Set<Integer> resent = ConcurrentHashMap.newKeySet();

    /// By transaction, the used ids that its decision has taken into account.
    private final Map<Integer, Set<UUID>> weighed = new ConcurrentHashMap<>();

    /// By transaction, what stands in for paying it unasked.
    private final Map<Integer, Decision> heard = new ConcurrentHashMap<>();

    /// By transaction, the seal of its offer, since the bank's secret may change before its verdict comes.
    private final Map<Integer, Seal> offered = new ConcurrentHashMap<>();

    Attempt(Decider decider, SaltKeys keys, List<Instruction> instructions, LedgerCalls ledger, Recollection finals) {
        this.decider = decider;
        this.keys = keys;
        this.instructions = instructions;
        this.ledger = ledger;
        this.finals = finals;
        decisions = instructions.stream().map(decider::decide).toArray(Decision[]::new);
        settlements = new Settlement[decisions.length];
        ids = IntStream.range(0, decisions.length)
                .mapToObj(i -> recalls(i) && isPaid(i) ? List.<UUID>of() : decider.idsOf(instructions.get(i)))
                .toList();
    }

    static Settlement unavailable(UUID id, Throwable failure) {
        if (failure.getCause() instanceof LedgerCalls.StillOpen open) return new Settlement(id, open.answer(), "");
        if (failure.getCause() instanceof UnavailableException)
            return Settlement.uncertified(id, Status.PENDING, "unavailable");
        throw new IllegalStateException("the owner of an id could not be read", failure);
    }

    CompletableFuture<List<Settlement>> settle(@Nullable Turn turn) {
        List<Integer> writing = where(this::writes);
        return withAUsedId(writing)
                .thenCompose(suspect -> lookAndWrite(suspect, writing, turn, MOST_SUBMISSIONS))
                .thenCompose(_ -> conclude(where(this::isUnanswered)))
                .thenApply(_ -> Arrays.asList(settlements));
    }

    /// The same, but each transaction is written as soon as its payee's bank has answered. Before it asks, it looks
    /// only at what this gateway knows of the ids, which costs no trip. Whatever that misses, the submission finds.
    CompletableFuture<List<Settlement>> askAndSettle(Asking asking) {
        List<Integer> writing = where(this::writes);
        CompletableFuture<Void> looking = CompletableFuture.allOf(
                lookBeside(where(i -> !isUnanswered(i) && !isPaid(i))), conclude(where(i -> !writes(i))));
        return ledger.knownAmong(writing, ids::get)
                .thenCompose(known -> lookOrFail(known, LedgerCalls.ANY_HEIGHT))
                .thenCompose(_ -> orFail(unanswered(writing), lookAtEarlier(writing)))
                .thenCompose(_ -> CompletableFuture.allOf(writing.stream()
                        .filter(this::isUnanswered)
                        .collect(Collectors.groupingBy(i -> decisions[i].id(), LinkedHashMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .map(sharingId -> askAndWrite(sharingId.getFirst(), asking)
                                .thenCompose(_ -> conclude(sharingId))
                                .thenRun(() -> asking.settled(sharingId.getFirst(), settlements[sharingId.getFirst()])))
                        .toArray(CompletableFuture<?>[]::new)))
                .thenCombine(looking, (_, _) -> Arrays.asList(settlements));
    }

    /// What is settled so far, and the rest pending for this reason.
    List<Settlement> soFar(String reason) {
        return IntStream.range(0, decisions.length)
                .mapToObj(i -> isUnanswered(i)
                        ? finals.keep(
                                instructions.get(i), Settlement.uncertified(decisions[i].id(), Status.PENDING, reason))
                        : settlements[i])
                .toList();
    }

    /// A rejection that is recalled must still warn of what has paid since under another of its ids.
    private CompletableFuture<Void> lookBeside(List<Integer> rejected) {
        if (rejected.isEmpty()) return CompletableFuture.allOf();
        return ledger.knownAmong(
                        rejected,
                        i -> ids.get(i).stream()
                                .filter(id -> !id.equals(settlements[i].id()))
                                .toList())
                .thenCompose(known ->
                        known.isEmpty() ? CompletableFuture.allOf() : lookOrFail(known, LedgerCalls.ANY_HEIGHT));
    }

    private CompletableFuture<Void> askAndWrite(int i, Asking asking) {
        CompletableFuture<Decision> asked = decisions[i] instanceof Decision.Pay pay
                ? ledger.offLoop(asking.ask(i, pay, offered.computeIfAbsent(i, _ -> keys.seal(pay.content()))))
                : completedFuture(decisions[i]);
        return asked.thenCompose(decision -> {
            decisions[i] = decision;
            heard.put(i, decision);
            if (!writes(i)) return CompletableFuture.allOf();
            return write(List.of(i), null).thenCompose(overtaken -> tryAgain(overtaken, MOST_SUBMISSIONS - 1));
        });
    }

    private CompletableFuture<Void> conclude(List<Integer> some) {
        if (unanswered(some).isEmpty()) return CompletableFuture.allOf();
        return lookOrFail(unanswered(some), LedgerCalls.ANY_HEIGHT)
                // That an id is unused holds only at the newest height.
                .thenCompose(_ -> lookOrFail(unanswered(some), LedgerCalls.NEWEST))
                .thenRun(() -> {
                    for (int i : unanswered(some)) {
                        answer(
                                i,
                                decisions[i] instanceof Decision.Wait(UUID id, Obstacle why)
                                        ? Settlement.uncertified(id, Status.INVALID, why.label())
                                        : Settlement.uncertified(decisions[i].id(), Status.PENDING, ID_FREED));
                    }
                });
    }

    private List<Integer> unanswered(List<Integer> some) {
        return some.stream().filter(this::isUnanswered).toList();
    }

    /// Names are left to the writer. They are many, and what it finds under one is not paid, so no order is lost.
    /// A crowd's claim is not, since an earlier request may have made it for this very crowd.
    private CompletableFuture<List<Integer>> withAUsedId(List<Integer> some) {
        Stream<UUID> claims = some.stream()
                .flatMap(i -> decider.claimOfCrowd(instructions.get(i)).stream())
                .map(Operation::id)
                .distinct();
        Stream<UUID> others = some.stream()
                .map(ids::get)
                .filter(each -> each.size() > 1)
                .flatMap(List::stream)
                .filter(id -> !SealNames.isOfAName(id));
        List<UUID> asked = Stream.concat(claims, others).toList();
        return ledger.usedAmong(asked, LedgerCalls.ANY_HEIGHT)
                .thenApply(used -> some.stream()
                        .filter(i -> !Collections.disjoint(used, ids.get(i)))
                        .toList());
    }

    private CompletableFuture<Void> lookAndWrite(
            List<Integer> suspect, List<Integer> some, @Nullable Turn turn, int submissionsLeft) {
        return look(suspect, true, LedgerCalls.ANY_HEIGHT)
                .thenCompose(_ -> orFail(unsent(some), lookAtEarlier(some)))
                .thenCompose(_ -> write(some.stream().filter(this::writes).toList(), turn))
                .thenCompose(overtaken -> tryAgain(overtaken, submissionsLeft - 1));
    }

    private CompletableFuture<Void> tryAgain(List<Integer> some, int submissionsLeft) {
        if (!some.isEmpty() && submissionsLeft > 0)
            return orFail(some, lookAndWrite(some, some, null, submissionsLeft));
        for (int i : some) answer(i, Settlement.uncertified(decisions[i].id(), Status.PENDING, CONTENDED));
        return CompletableFuture.allOf();
    }

    /// Completes with those that a rival has overtaken.
    private CompletableFuture<List<Integer>> write(List<Integer> some, @Nullable Turn turn) {
        Map<Integer, Operation> claims = claimsAfter(some);
        if (some.size() + claims.size() <= Gateway.MAX_SUBMISSION) return write(some, claims, turn);
        // A claim holds a copy back even before its transfers have paid.
        return ledger.certified(List.copyOf(claims.values())).thenCompose(_ -> write(some, Map.of(), turn));
    }

    /// By the transaction that it follows. That is the last of its crowd, since the claim is a rival of each.
    private Map<Integer, Operation> claimsAfter(List<Integer> some) {
        var claims = new TreeMap<Integer, Operation>();
        var made = new HashSet<Operation>();
        for (int i : some.reversed()) {
            if (decisions[i] instanceof Decision.Rejection || resent.contains(i)) continue;
            decider.claimOfCrowd(instructions.get(i)).filter(made::add).ifPresent(claim -> claims.put(i, claim));
        }
        return claims;
    }

    private CompletableFuture<List<Integer>> write(
            List<Integer> some, Map<Integer, Operation> claims, @Nullable Turn turn) {
        var rivals = new ArrayList<Rival>();
        var operations = new OperationsBuilder(decider.bank(), 2 * some.size());
        var positions = new ArrayList<Integer>(some.size());
        var salts = new ArrayList<String>(some.size());
        for (int i : some) {
            var write = (Decision.Write) decisions[i];
            Seal seal = requireNonNullElseGet(offered.get(i), () -> keys.seal(write.content()));
            Set<UUID> known = weighed.getOrDefault(i, Set.of());
            for (UUID id : ids.get(i)) {
                if (!id.equals(write.id()) && !known.contains(id)) rivals.add(new Rival(operations.count(), id));
            }
            salts.add(seal.salt());
            positions.add(operations.count());
            operations.addSealed(write.operation(seal, decider.payers()));
            if (claims.containsKey(i)) operations.add(claims.get(i));
        }
        return ledger.submit(operations.packed(), rivals, turn).thenApply(all -> {
            List<Answer> answers = positions.stream().map(all::get).toList();
            take(some, salts, answers);
            return IntStream.range(0, some.size())
                    .filter(at -> answers.get(at).reason().equals(Rival.REASON))
                    .mapToObj(some::get)
                    .toList();
        });
    }

    private void take(List<Integer> sent, List<String> salts, List<Answer> answers) {
        for (int position = 0; position < sent.size(); position++) {
            int i = sent.get(position);
            Answer answer = answers.get(position);
            boolean isAnothers = answer.status() == Status.CONFLICT
                    || (answer.status() == Status.CANCELLED && !(decisions[i] instanceof Decision.Rejection));
            if (isAnothers) continue;
            boolean isCertified = answer.status().isCertified();
            // An announcement's answer must say whether its UETR has paid, which only a look shows.
            UUID aside = instructions.get(i).identity().announcementId();
            if (isCertified && decisions[i].id().equals(aside)) continue;
            if (isCertified && decisions[i] instanceof Decision.Rejection rejection) {
                answer = new Answer(
                        answer.status(),
                        rejection.reason(),
                        answer.height(),
                        answer.index(),
                        answer.replayed(),
                        answer.basis());
            }
            answer(i, new Settlement(decisions[i].id(), answer, isCertified ? salts.get(position) : ""));
        }
    }

    private CompletableFuture<Void> lookOrFail(List<Integer> some, long minHeight) {
        return orFail(some, look(some, false, minHeight));
    }

    private CompletableFuture<Void> orFail(List<Integer> some, CompletableFuture<Void> step) {
        return step.exceptionally(failure -> {
            for (int i : some) answer(i, unavailable(decisions[i].id(), failure));
            return null;
        });
    }

    /// Decides anew about those that have a used id.
    ///
    /// @param isSubmittedNext to leave it to the submission to answer a plain resend
    private CompletableFuture<Void> look(List<Integer> some, boolean isSubmittedNext, long minHeight) {
        List<UUID> asked = some.stream().map(ids::get).flatMap(List::stream).toList();
        return ledger.usedAmong(asked, minHeight).thenCompose(used -> {
            var found = new ArrayList<Integer>();
            for (int i : some) {
                if (isSubmittedNext && isPlainResend(i, used)) resent.add(i);
                else if (ids.get(i).stream().anyMatch(used::contains)) found.add(i);
            }
            return decideAnew(found, used::contains);
        });
    }

    /// Whether its id is used, and nothing else but what its own transfer would use.
    private boolean isPlainResend(int i, Set<UUID> used) {
        return used.contains(ids.get(i).getFirst())
                && ids.get(i).stream()
                        .skip(1)
                        .filter(used::contains)
                        .allMatch(decider.idsLeftBy(instructions.get(i))::contains);
    }

    /// Decides anew about those that may be among the [EarlierPayments].
    private CompletableFuture<Void> lookAtEarlier(List<Integer> some) {
        var keysOf = new LinkedHashMap<Integer, List<UUID>>();
        for (int i : unsent(some)) keysOf.put(i, decider.earlierKeysOf(instructions.get(i)));
        return ledger.earlier(keysOf.values().stream().flatMap(List::stream).toList())
                .thenCompose(found -> {
                    earlier.putAll(found);
                    keysOf.values().removeIf(each -> each.stream().noneMatch(found::containsKey));
                    return decideAnew(List.copyOf(keysOf.keySet()), _ -> true);
                });
    }

    private List<Integer> unsent(List<Integer> some) {
        return some.stream().filter(i -> writes(i) && !resent.contains(i)).toList();
    }

    private CompletableFuture<Void> decideAnew(List<Integer> some, Predicate<UUID> mayBeUsed) {
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<Integer> window :
                some.stream().gather(Gatherers.windowFixed(FETCHED_AT_ONCE)).toList()) {
            done = done.thenCompose(_ -> CompletableFuture.allOf(window.stream()
                    .map(i -> finals.inTurn(instructions.get(i), () -> decideAnew(i, mayBeUsed)))
                    .toArray(CompletableFuture<?>[]::new)));
        }
        return done.thenRun(fetched::clear);
    }

    private CompletableFuture<Void> decideAnew(int i, Predicate<UUID> mayBeUsed) {
        if (isUnanswered(i) && recalls(i)) return CompletableFuture.allOf();
        var stored = new ConcurrentHashMap<UUID, Stored>();
        Stream<UUID> sought = Stream.concat(
                ids.get(i).stream().filter(mayBeUsed),
                decider.earlierKeysOf(instructions.get(i)).stream().filter(earlier::containsKey));
        return CompletableFuture.allOf(sought.map(id -> fetch(id, stored)).toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    Decision anew = decider.decide(instructions.get(i), stored, keys);
                    decisions[i] = anew instanceof Decision.Pay ? heard.getOrDefault(i, anew) : anew;
                    weighed.put(i, stored.keySet());
                    return decisions[i] instanceof Decision.Repeat(Settlement found)
                            ? onceSaved(found, stored.get(found.id())).thenAccept(settled -> answer(i, settled))
                            : CompletableFuture.allOf();
                })
                .exceptionally(failure -> {
                    answer(i, unavailable(decisions[i].id(), failure));
                    return null;
                });
    }

    /// A respelled return or pacs.009 does not open its seal, so it cannot stand in for a message that was lost.
    private CompletableFuture<Settlement> onceSaved(Settlement found, @Nullable Stored paid) {
        if (!found.answer().isApplied()
                || !found.salt().isEmpty()
                || paid == null
                || !(paid.operation() instanceof Operation.Transfer transfer)
                || !IdentifierCheck.announcesMessage(transfer.reference())) return completedFuture(found);
        return ledger.offLoop(ledger.storedBy(BookkeepingIds.ofKeptMessage(found.id()), LedgerCalls.NEWEST))
                .thenApply(mark -> mark.isPresent() ? found : found.stillPending(Settlement.NOT_SAVED));
    }

    /// Adds what an id holds, and what that points to.
    private CompletableFuture<?> fetch(UUID id, Map<UUID, Stored> into) {
        return requireNonNull(fetched.computeIfAbsent(earlier.getOrDefault(id, id), ledger::stored))
                .thenCompose(found -> {
                    if (found.isEmpty() || into.put(id, found.get()) != null) return completedFuture(found);
                    UUID target = found.get().pointsTo();
                    return target == null
                            ? completedFuture(found)
                            : fetch(target, into).thenApply(_ -> found);
                });
    }

    private void answer(int i, Settlement found) {
        settlements[i] = finals.keep(instructions.get(i), found);
    }

    /// Answers it, if another request has found its final answer.
    private boolean recalls(int i) {
        Settlement known = finals.recall(instructions.get(i));
        if (known != null) settlements[i] = known;
        return known != null;
    }

    private boolean isPaid(int i) {
        return settlements[i].answer().isApplied();
    }

    private boolean isUnanswered(int i) {
        return settlements[i] == null;
    }

    private boolean writes(int i) {
        return isUnanswered(i) && decisions[i] instanceof Decision.Write;
    }

    private List<Integer> where(IntPredicate test) {
        return IntStream.range(0, decisions.length).filter(test).boxed().toList();
    }
}
