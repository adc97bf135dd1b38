package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import org.jspecify.annotations.Nullable;

/// Settles a request in rounds, so that no twin is paid before it is known whose ids they are.
///
/// Twins are transactions of one message that have no UETR and the same identifiers, so their ids follow their order.
/// Another message could move one of them to an unused id, and have it paid again. But the content of each covers all
/// of them, so the first that is on the ledger shows whether the ids are this message's.
final class Twins {
    private static final Settlement DUPLICATE = Settlement.uncertified(Status.CONFLICT, Reasons.ID_REUSED);
    private static final Settlement NOT_SENT = Settlement.uncertified(Status.PENDING, "not_sent");
    private static final Settlement HELD_BACK = Settlement.uncertified(Status.INVALID, "earlier_twin_invalid");

    interface Round {
        CompletableFuture<List<Settlement>> settle(List<Instruction> instructions, @Nullable Turn turn);
    }

    private enum Owner {
        THIS_MESSAGE,
        ANOTHER_MESSAGE,
        /// An earlier twin has left its id unused, for any message to take.
        UNDECIDED
    }

    private final List<Instruction> instructions;
    private final @Nullable Turn turn;
    private final Round round;
    private final Map<UUID, Owner> owners = new HashMap<>();
    private final List<Settlement> settlements = new ArrayList<>();

    Twins(List<Instruction> instructions, @Nullable Turn turn, Round round) {
        this.instructions = instructions;
        this.turn = turn;
        this.round = round;
    }

    CompletableFuture<List<Settlement>> settle() {
        int first = settlements.size();
        int end = endOfRound(first);
        List<Instruction> some = instructions.subList(first, end);
        List<Instruction> sent = some.stream()
                .filter(next -> ownerOf(next) != Owner.UNDECIDED)
                .map(next -> ownerOf(next) == Owner.ANOTHER_MESSAGE ? next.with(Obstacle.ID_REUSED) : next)
                .toList();
        return round.settle(sent, turnOf(first, end)).thenCompose(answers -> {
            var answer = answers.iterator();
            for (Instruction next : some) {
                settlements.add(ownerOf(next) == Owner.UNDECIDED ? HELD_BACK : named(next, answer.next()));
            }
            for (int i = first; i < end; i++) learn(instructions.get(i), settlements.get(i));
            // The rest must not overtake what is open.
            if (answers.stream().anyMatch(each -> each.answer().status().isOpen())) {
                settlements.addAll(Collections.nCopies(instructions.size() - end, NOT_SENT));
            }
            return settlements.size() == instructions.size() ? completedFuture(settlements) : settle();
        });
    }

    private int endOfRound(int first) {
        var inDoubt = new HashSet<UUID>();
        for (int i = first; i < instructions.size(); i++) {
            Instruction next = instructions.get(i);
            if (next.firstTwin() == null || ownerOf(next) != null) continue;
            if (!inDoubt.add(next.firstTwin()) && next.obstacle() == null) return i;
        }
        return instructions.size();
    }

    /// The first round waits for the request before, and only the last lets the next one in.
    private @Nullable Turn turnOf(int first, int end) {
        if (turn == null) return null;
        UUID label = turn.label();
        if (end < instructions.size())
            label = new UUID(~label.getMostSignificantBits(), label.getLeastSignificantBits());
        return new Turn(label, first == 0 ? turn.after() : null);
    }

    private Settlement named(Instruction sent, Settlement settlement) {
        boolean isCancelled = settlement.answer().status() == Status.CANCELLED;
        return isCancelled && ownerOf(sent) == Owner.ANOTHER_MESSAGE ? DUPLICATE : settlement;
    }

    /// A cancel holds no content, so it tells nothing if this message asks for one too.
    private void learn(Instruction sent, Settlement settlement) {
        UUID firstTwin = sent.firstTwin();
        if (firstTwin == null) return;
        switch (settlement.answer().status()) {
            case APPLIED, DECLINED -> owners.putIfAbsent(firstTwin, Owner.THIS_MESSAGE);
            case CONFLICT -> owners.putIfAbsent(firstTwin, Owner.ANOTHER_MESSAGE);
            case INVALID -> owners.putIfAbsent(firstTwin, Owner.UNDECIDED);
            case CANCELLED -> {
                if (sent.obstacle() == null) owners.putIfAbsent(firstTwin, Owner.ANOTHER_MESSAGE);
            }
            case PENDING, REFUSED -> {}
        }
    }

    private @Nullable Owner ownerOf(Instruction instruction) {
        return instruction.firstTwin() == null ? null : owners.get(instruction.firstTwin());
    }
}
