package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Reference;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.machine.Dice;

/// A bank that keeps every member's pool full for a while. Two of them send more than a leader's window lets through.
/// It signs by hand, and its transfers are large and cheap to decline, since the simulator pays for each.
final class Rush {
    static final int BANKS = 2;

    private static final int BURST_BYTES = 2 * Limits.WINDOW_BYTES;
    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    private final Consortium consortium;
    private final Dice dice;
    private final RogueGateway gateway;
    private final Deque<Batch> unapplied = new ArrayDeque<>();
    private long leftBytes;
    private long appliedSequence;

    private Rush(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
        this.gateway = consortium.turnRogue(consortium.banks().getLast());
        this.leftBytes = dice.scale(BURST_BYTES * 3 / 4, 2L * BURST_BYTES);
    }

    /// COMMITs are late meanwhile, as from busy members, which is what makes the window shrink.
    static void start(Stage stage, Dice dice) {
        List<Rush> banks = Stream.generate(() -> new Rush(stage.consortium, dice))
                .limit(BANKS)
                .toList();
        stage.after(dice.millis(300, 3000), () -> {
            var late = stage.consortium.network().delay(sent -> sent.carries(Committed.class), dice.millis(30, 300));
            stage.after(dice.millis(1000, 3000), late::end);
            banks.forEach(bank -> stage.repeat(() -> dice.millis(30, 100), bank::send));
        });
    }

    private void send() {
        ChainHead applied = consortium.chain().headOf(gateway.bank());
        boolean stalled = applied.sequence() == appliedSequence;
        appliedSequence = applied.sequence();
        if (appliedSequence == 0) {
            long branch = consortium.chain().membership().branch();
            submit(Batch.opening(consortium.domain(), gateway.key(), gateway.bank(), Hash.ZERO, Hash.ZERO, branch));
            return;
        }
        unapplied.removeIf(batch -> batch.header().sequence() <= appliedSequence);
        if (!unapplied.isEmpty() && applied.after(unapplied.getFirst()) == null) unapplied.clear();
        if (stalled) unapplied.forEach(this::submit);
        topUp(applied);
    }

    private void topUp(ChainHead applied) {
        ChainHead head = applied;
        long bytes = 0;
        for (Batch batch : unapplied) {
            head = requireNonNull(head.after(batch));
            bytes += batch.sizeBytes();
        }
        while (bytes < BURST_BYTES && leftBytes > 0) {
            Batch batch = next(head);
            head = requireNonNull(head.after(batch));
            bytes += batch.sizeBytes();
            leftBytes -= batch.sizeBytes();
            unapplied.add(batch);
            submit(batch);
        }
    }

    private Batch next(ChainHead head) {
        var account = new AccountId(gateway.bank(), 1);
        var late = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, LONG_REFERENCE, false);
        int count = (int) dice.scale(100, Limits.BATCH_BYTES / Operations.MAX_TRANSFER_BYTES);
        return gateway.sign(head, Collections.nCopies(count, late));
    }

    private void submit(Batch batch) {
        gateway.submit(batch, consortium.members());
    }
}
