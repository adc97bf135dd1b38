package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Reference;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.machine.Dice;

/// A bank that signs by hand: rival batches for one position, gaps, replays, repeated ids, forgeries and batches in
/// another bank's name, each shown to whichever nodes it likes.
final class RogueBank {
    private static final int HONEST_BANKS_LEFT = 2;

    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    /// Only large batches congest the ledger, and they are costly to simulate.
    private static final double SHARE_WITH_LARGE_BATCHES = 0.1;

    private static final int LARGE_BATCH_TRANSFERS = 3000;

    private final int mostTransfers;
    private final Consortium consortium;
    private final Dice dice;
    private final RogueGateway gateway;
    private final List<Batch> sent = new ArrayList<>();
    private ChainHead head = ChainHead.EMPTY;

    private RogueBank(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
        this.mostTransfers = dice.chance(SHARE_WITH_LARGE_BATCHES) ? LARGE_BATCH_TRANSFERS : 1;
        this.gateway = consortium.turnRogue(consortium.banks().getLast());
    }

    static void start(Stage stage) {
        if (stage.consortium.banks().size() <= HONEST_BANKS_LEFT) return;
        var bank = new RogueBank(stage.consortium, stage.dice.fork());
        stage.repeat(() -> stage.dice.millis(1, 100), bank::misbehave);
    }

    private void misbehave() {
        if (dice.chance(0.2)) head = consortium.chain().headOf(gateway.bank());
        Batch batch = switch (sent.isEmpty() ? 0 : dice.nextInt(12)) {
            case 0 ->
                Batch.opening(
                        consortium.domain(),
                        gateway.key(),
                        gateway.bank(),
                        head.opening(),
                        randomHash(),
                        consortium.chain().membership().branch());
            case 1 -> dice.pick(sent);
            case 2 -> sign(new SigningDomain(randomHash(), consortium.domain().scheme()), gateway.bank(), head);
            case 3 -> sign(consortium.domain(), 0, consortium.chain().headOf(0));
            case 4 ->
                sign(
                        consortium.domain(),
                        gateway.bank(),
                        new ChainHead(head.sequence() + 1, head.batch(), head.opening()));
            default -> sign(consortium.domain(), gateway.bank(), head);
        };
        sent.add(batch);
        if (dice.chance(0.7)) head = requireNonNullElse(head.after(batch), head);
        List<SimNode> nodes = consortium.nodes();
        gateway.submit(batch, dice.nextBoolean() ? nodes : dice.some(1 + dice.nextInt(nodes.size()), nodes));
    }

    private Batch sign(SigningDomain domain, int bank, ChainHead after) {
        var transfer = new Operation.Transfer(
                new UUID(0, dice.nextInt(10)),
                new AccountId(bank, 1),
                new AccountId(dice.nextInt(5), 2),
                dice.scale(1, 500),
                Operation.NO_DEADLINE,
                LONG_REFERENCE,
                false);
        int count = 1 + dice.nextInt(mostTransfers);
        return Batch.after(
                after, domain, gateway.key(), bank, Operations.pack(bank, Collections.nCopies(count, transfer)), count);
    }

    private Hash randomHash() {
        return Hash.of(dice.bytes(Hash.BYTES));
    }
}
