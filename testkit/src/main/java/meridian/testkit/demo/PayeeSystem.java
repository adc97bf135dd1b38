package meridian.testkit.demo;

import java.io.IOException;
import java.time.Duration;
import meridian.cli.Causes;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.message.OverHttp;
import meridian.gateway.sdk.InboxMessage;
import meridian.gateway.sdk.Messages;

/// A bank's own system, which accepts every payment but those to one account.
final class PayeeSystem implements AutoCloseable {
    private final ClusterHttp http;
    private final Thread thread;

    PayeeSystem(Cluster cluster, String bank, String closedAccount) throws IOException {
        http = new ClusterHttp(cluster);
        var messages = new Messages(new OverHttp(http, cluster.gatewaysOf(bank)));
        thread = Thread.startVirtualThread(() -> answer(messages, bank, closedAccount));
    }

    private static void answer(Messages messages, String bank, String closedAccount) {
        try {
            for (long ack = 0; ; ) {
                Messages.Page page = messages.inbox(ack, Duration.ofMillis(500));
                for (InboxMessage message : page.messages()) {
                    if (!message.isOffer()) continue;
                    boolean isClosed = message.text("account").equals(closedAccount);
                    Terminal.note("%s's system %s %s from %s for %s"
                            .formatted(
                                    bank,
                                    isClosed ? "rejects" : "accepts",
                                    message.text("amount"),
                                    message.from(),
                                    message.text("account")));
                    var _ = isClosed ? messages.reject(message.ref(), "AC04") : messages.accept(message.ref());
                }
                ack = page.ack();
            }
        } catch (InterruptedException _) {
            // Its scenes are over.
        } catch (RuntimeException e) {
            if (Thread.interrupted()) return;
            Terminal.note(bank + "'s system has stopped: " + Causes.describe(e));
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        http.close();
    }
}
