package meridian.testkit.load.drive;

import java.time.Duration;
import meridian.client.Answers;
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
    private final TransferFields transfer = new TransferFields();

    SdkDoor(Gateway gateway) {
        this.gateway = gateway;
    }

    /// The SDK bounds its own queue, and refuses what does not fit.
    @Override
    public boolean isFree() {
        return true;
    }

    @Override
    public void send(Traffic traffic, int firstSequence, int count, Reply reply) {
        var operations = new OperationsBuilder(gateway.bank(), count);
        for (int i = 0; i < count; i++) {
            traffic.describe(gateway.bank(), firstSequence + i, transfer);
            operations.transfer(
                    transfer.idHigh, transfer.idLow, AccountId.numberOf(transfer.from), transfer.to, transfer.amount);
        }
        var _ = gateway.submit(operations.packed(), TIMEOUT).thenAccept(answers -> fill(reply, answers));
    }

    private static void fill(Reply reply, Answers answers) {
        for (int i = 0; i < answers.size(); i++) {
            reply.add(answers.status(i), answers.reason(i), answers.height(i), answers.index(i));
        }
        reply.close();
    }

    @Override
    public void read(long account, long minHeight, BalanceListener listener) {
        var _ = gateway.balance(AccountId.ofKey(account), minHeight, TIMEOUT).whenComplete((proof, failure) -> {
            if (failure != null) listener.failed();
            else listener.answered(proof.state().map(AccountState::balance).orElse(-1L), proof.height());
        });
    }
}
