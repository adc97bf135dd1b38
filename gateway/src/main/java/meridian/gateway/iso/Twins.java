package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import org.jspecify.annotations.Nullable;

/// Settles a request in rounds, so that no twin is paid before it is known whose ids they are.
///
/// Twins are transactions of one message that have no UETR and the same identifiers, so their ids follow their order.
/// Another message could move one of them to an unused id, and have it paid again. But the content of each covers all
/// of them, so the seal under the first id says whose they are. Only that message's twins are paid.
final class Twins {
    private static final Settlement DUPLICATE = Settlement.uncertified(Status.CONFLICT, Reasons.ID_REUSED);
    private static final Settlement NOT_SENT = Settlement.uncertified(Status.PENDING, "not_sent");
    static final Settlement SEARCHING = Settlement.uncertified(Status.PENDING, "searching");

    interface Round {
        CompletableFuture<List<Settlement>> settle(List<Instruction> instructions, @Nullable Turn turn);
    }

    private enum Owner {
        THIS_MESSAGE,
        /// Or the first id holds no seal, so that nothing shows whose they are.
        ANOTHER_MESSAGE,
        /// The first twin has left its id unused, for any message to take.
        UNDECIDED
    }

    private final List<Instruction> instructions;
    private final int cleared;
    private final @Nullable Turn turn;
    private final Round round;
    private final Map<UUID, Owner> owners = new HashMap<>();
    private final Map<Instruction, Settlement> foreknown = new HashMap<>();
    private final List<Settlement> settlements = new ArrayList<>();

    /// @param cleared how many to settle. The rest wait for the search for [MovedTwins]
    Twins(List<Instruction> instructions, int cleared, @Nullable Turn turn, Round round) {
        this.instructions = instructions;
        this.cleared = cleared;
        this.turn = turn;
        this.round = round;
    }

    /// Asks first, in one round, about the first twins whose ids have an outcome. That pays nothing, and saves a round
    /// for each.
    CompletableFuture<List<Settlement>> settleKnowing(
            Function<List<UUID>, CompletableFuture<Set<UUID>>> certifiedAmong) {
        List<Instruction> firsts = soleFirstTwins();
        if (firsts.size() < 2) return settle();
        return certifiedAmong
                .apply(firsts.stream().map(Instruction::id).toList())
                .thenCompose(certified -> {
                    List<Instruction> old = firsts.stream()
                            .filter(each -> certified.contains(each.id()))
                            .toList();
                    if (old.isEmpty()) return settle();
                    return round.settle(old, null).thenCompose(answers -> {
                        for (int i = 0; i < old.size(); i++) {
                            learn(old.get(i), answers.get(i));
                            if (owners.containsKey(old.get(i).id())) foreknown.put(old.get(i), answers.get(i));
                        }
                        return settle();
                    });
                });
    }

    /// Those that alone decide whose their later twins are.
    private List<Instruction> soleFirstTwins() {
        var named = new HashSet<UUID>();
        var sole = new LinkedHashMap<UUID, Instruction>();
        for (Instruction each : instructions.subList(0, cleared)) {
            UUID first = each.firstTwin();
            if (first == null) continue;
            if (named.add(first) && each.isFirstTwin()) sole.put(first, each);
            else if (each.isFirstTwin()) sole.remove(first);
        }
        return List.copyOf(sole.values());
    }

    CompletableFuture<List<Settlement>> settle() {
        int first = settlements.size();
        if (first == cleared && first < instructions.size()) {
            settlements.addAll(Collections.nCopies(instructions.size() - first, SEARCHING));
            return completedFuture(settlements);
        }
        int end = endOfRound(first);
        List<Instruction> some = instructions.subList(first, end);
        return round.settle(some.stream().map(this::guarded).toList(), turnOf(end))
                .thenCompose(said -> {
                    List<Settlement> answers = IntStream.range(0, some.size())
                            .mapToObj(i -> foreknown.getOrDefault(some.get(i), said.get(i)))
                            .toList();
                    for (int i = 0; i < some.size(); i++) settlements.add(named(some.get(i), answers.get(i)));
                    for (int i = 0; i < some.size(); i++) learn(some.get(i), answers.get(i));
                    // The rest must not overtake what is open.
                    if (said.stream().anyMatch(each -> each.answer().status().isOpen())) {
                        settlements.addAll(Collections.nCopies(instructions.size() - end, NOT_SENT));
                    }
                    return settlements.size() == instructions.size() ? completedFuture(settlements) : settle();
                });
    }

    private int endOfRound(int first) {
        var inDoubt = new HashSet<UUID>();
        for (int i = first; i < cleared; i++) {
            Instruction next = instructions.get(i);
            if (foreknown.containsKey(next)) continue;
            if (next.isFirstTwin()) inDoubt.add(next.id());
            else if (inDoubt.contains(next.firstTwin())) return i;
        }
        return cleared;
    }

    private Instruction guarded(Instruction next) {
        return switch (ownerOf(next)) {
            case THIS_MESSAGE -> next;
            case ANOTHER_MESSAGE -> next.with(Obstacle.ID_REUSED);
            case UNDECIDED -> next.with(Obstacle.FIRST_TWIN_INVALID);
        };
    }

    /// Every round waits for the request before, since a gateway answers known ids out of turn. Only the last lets the
    /// next request in.
    private @Nullable Turn turnOf(int end) {
        if (turn == null) return null;
        UUID label = turn.label();
        if (end < instructions.size())
            label = new UUID(~label.getMostSignificantBits(), label.getLeastSignificantBits());
        return new Turn(label, turn.after());
    }

    private Settlement named(Instruction sent, Settlement settlement) {
        boolean isCancelled = settlement.answer().status() == Status.CANCELLED;
        boolean isDuplicate = isCancelled && ownerOf(sent) == Owner.ANOTHER_MESSAGE;
        return isDuplicate || isRejectedAsDuplicate(settlement) ? DUPLICATE : settlement;
    }

    private static boolean isRejectedAsDuplicate(Settlement settlement) {
        return settlement.answer().status() == Status.CANCELLED
                && settlement.answer().reason().equals(Obstacle.ID_REUSED.label());
    }

    private void learn(Instruction sent, Settlement settlement) {
        if (!sent.isFirstTwin()) return;
        Status status = settlement.answer().status();
        if (!settlement.salt().isEmpty() && !isRejectedAsDuplicate(settlement))
            owners.put(sent.id(), Owner.THIS_MESSAGE);
        else if (status.isCertified() || status == Status.CONFLICT) owners.put(sent.id(), Owner.ANOTHER_MESSAGE);
        else owners.remove(sent.id());
    }

    /// Any but a later twin finds out by itself whose its id is.
    private Owner ownerOf(Instruction instruction) {
        if (instruction.firstTwin() == null || instruction.isFirstTwin()) return Owner.THIS_MESSAGE;
        return owners.getOrDefault(instruction.firstTwin(), Owner.UNDECIDED);
    }
}
