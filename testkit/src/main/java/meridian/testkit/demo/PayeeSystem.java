package meridian.testkit.demo;

import java.time.Duration;
import meridian.cli.Causes;
import meridian.cli.Terminal;
import meridian.gateway.sdk.InboxMessage;
import meridian.gateway.sdk.Messages;

/// A bank's own system, which accepts every payment but those to one account. After a failed call it asks for the same
/// page again.
final class PayeeSystem implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

    private final Messages messages;
    private final String bank;
    private final String closedAccount;
    private final Thread thread;
    private volatile boolean isClosed;

    PayeeSystem(Messages messages, String bank, String closedAccount) {
        this.messages = messages;
        this.bank = bank;
        this.closedAccount = closedAccount;
        thread = Thread.startVirtualThread(this::run);
    }

    private void run() {
        try {
            for (long ack = 0; !isClosed; ) ack = answerPage(ack);
        } catch (InterruptedException _) {
            // Its scenes are over.
        }
    }

    /// Returns what to acknowledge next.
    private long answerPage(long ack) throws InterruptedException {
        try {
            Messages.Page page = messages.inbox(ack, POLL);
            for (InboxMessage message : page.messages()) {
                if (message.isOffer()) answer(message);
            }
            return page.ack();
        } catch (RuntimeException e) {
            if (!isClosed) Terminal.note(bank + "'s system tries again: " + Causes.describe(e));
            Thread.sleep(PAUSE_AFTER_FAILURE);
            return ack;
        }
    }

    private void answer(InboxMessage offer) throws InterruptedException {
        String account = offer.text("account");
        boolean rejects = account.equals(closedAccount);
        Terminal.note("%s's system %s %s from %s for %s"
                .formatted(bank, rejects ? "rejects" : "accepts", offer.text("amount"), offer.from(), account));
        var _ = rejects ? messages.reject(offer.ref(), "AC04") : messages.accept(offer.ref());
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }
}
