package meridian.testkit.load.drive;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.client.core.Gateway;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.proof.AccountState;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;

/// A bank's gateway in this JVM, called as a bank's own program would call it.
final class SdkDoor implements Door {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Gateway gateway;
    private final Await await;
    private final TransferFields transfer = new TransferFields();

    SdkDoor(Gateway gateway, Await await) {
        this.await = await;
        this.gateway = gateway;
    }

    /// The SDK bounds its own queue, and refuses what does not fit.
    @Override
    public boolean isFree() {
        return true;
    }

    @Override
    public void send(Traffic traffic, int firstSequence, int count, Reply reply) {
        byte[] packed = pack(traffic, count, i -> firstSequence + i);
        var _ = gateway.submit(packed, null, await, TIMEOUT).thenAccept(answers -> fill(reply, answers));
    }

    @Override
    public void confirm(Traffic traffic, List<Integer> sequences, Consumer<List<Answer>> listener) {
        var _ = gateway.submit(pack(traffic, sequences.size(), sequences::get), null, Await.COMMIT, TIMEOUT)
                .thenAccept(answers -> listener.accept(answers.toList()));
    }

    private byte[] pack(Traffic traffic, int count, IntUnaryOperator sequences) {
        var operations = new OperationsBuilder(gateway.bank(), count);
        for (int i = 0; i < count; i++) {
            traffic.describe(gateway.bank(), sequences.applyAsInt(i), transfer);
            operations.transfer(
                    transfer.idHigh, transfer.idLow, AccountId.numberOf(transfer.from), transfer.to, transfer.amount);
        }
        return operations.packed();
    }

    private static void fill(Reply reply, Answers answers) {
        for (int i = 0; i < answers.size(); i++) {
            reply.add(answers.status(i), answers.reason(i), answers.height(i), answers.index(i), answers.basis(i));
        }
        reply.close();
    }

    @Override
    public CompletableFuture<Feed> feed(long fromHeight) {
        return gateway.feed(fromHeight, 0, Feed.PRESENT, 0, TIMEOUT);
    }

    @Override
    public void read(long account, long minHeight, BalanceListener listener) {
        var _ = gateway.balance(AccountId.ofKey(account), minHeight, TIMEOUT).whenComplete((proof, failure) -> {
            if (failure != null) listener.failed();
            else listener.answered(proof.state().map(AccountState::balance).orElse(-1L), proof.height());
        });
    }
}
