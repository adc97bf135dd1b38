package meridian.testkit.simulation.search.fork;

import java.time.Duration;
import meridian.client.Await;
import meridian.protocol.operation.Operation;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;

/// A bank that pays all the time, and acts on the first certificate.
final class Customer {
    private static final Duration PAUSE = Duration.ofMillis(15);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Consortium consortium;
    private final SimBank bank;
    private boolean paying;

    Customer(Consortium consortium, SimBank bank) {
        this.consortium = consortium;
        this.bank = bank;
    }

    SimGateway gateway() {
        return bank.gateway();
    }

    int bank() {
        return bank.index();
    }

    void start() {
        paying = true;
        pay();
    }

    void stop() {
        paying = false;
    }

    /// The highest height for which its gateway has stored such a certificate.
    long heightOf(Reach reach) {
        return gateway().storedCertificates().stream()
                .map(stored -> stored.certificate().statement())
                .filter(statement -> reachOf(statement) == reach)
                .mapToLong(Result::height)
                .max()
                .orElse(0);
    }

    private static Reach reachOf(Result statement) {
        if (!(statement instanceof Outcome outcome)) return Reach.COMMIT;
        return outcome.grade() == Outcome.Grade.LOCKED ? Reach.LOCKED : Reach.VOTED;
    }

    private void pay() {
        if (!paying) return;
        var transfer = new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
        var _ = gateway().submit(transfer, null, Await.FIRST, TIMEOUT);
        consortium.after(PAUSE, this::pay);
    }
}
