package meridian.testkit.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.Status;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.ledger.RandomOperations;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Machine;

/// Banks at work: calls arrive at random at a steady mean rate, whatever becomes of the earlier ones.
public final class Traffic {
    public enum Mix {
        /// Single transfers, some of them declined.
        TRANSFERS,
        /// Every kind of operation and read, with retries, cancels and reused ids, through spares too.
        EVERYTHING
    }

    private static final int RECENT = 40;
    private static final long TYPICAL_AMOUNT = 300;

    public record Sent(Payment payment, long atNanos) {
        /// One without a certificate counts as waiting for ever.
        public long waitNanos() {
            return payment.isCertified() ? payment.answeredNanos() - atNanos : Long.MAX_VALUE;
        }
    }

    private final Consortium consortium;
    private final Mix mix;
    private final Dice dice;
    private final RandomOperations operations;
    private final Map<SimBank, List<Sent>> sent = new HashMap<>();
    private boolean stopped;

    public Traffic(Consortium consortium, Mix mix) {
        this.consortium = consortium;
        this.mix = mix;
        this.dice = consortium.newDice();
        this.operations = new RandomOperations(
                dice,
                consortium.banks().size(),
                Founding.BUSY_ACCOUNTS,
                TYPICAL_AMOUNT,
                consortium.chain()::day,
                this::signed);
    }

    private Operation.Funding signed(int bank, Operation.Funding approval, long expiresMs) {
        PublicKey key = consortium.roster().bank(bank).treasuryKey();
        if (key == null) return approval;
        return approval.signedBy(
                consortium.keyring().signerOf(key), expiresMs, consortium.roster(), consortium.domain());
    }

    /// Adds these banks, each with this many calls a second.
    public Traffic start(List<SimBank> banks, double perSecond) {
        banks.forEach(bank -> scheduleCall(bank, perSecond));
        return this;
    }

    public void stop() {
        stopped = true;
    }

    public List<Payment> paymentsOf(SimBank bank) {
        return sentBy(bank).stream().map(Sent::payment).toList();
    }

    /// The payments that may yet apply.
    public List<Payment> pending() {
        return consortium.banks().stream()
                .flatMap(bank -> paymentsOf(bank).stream())
                .filter(payment -> payment.status() == Status.PENDING)
                .toList();
    }

    /// The wait that this share of a bank's payments did not exceed, among those sent in a span of simulated time.
    public Duration waitAt(double share, SimBank bank, Duration from, Duration to) {
        long[] waits = sentBetween(bank, from, to).stream()
                .mapToLong(Sent::waitNanos)
                .sorted()
                .toArray();
        return Duration.ofNanos(waits[(int) Math.ceil(share * waits.length) - 1]);
    }

    public List<Sent> sentBetween(SimBank bank, Duration from, Duration to) {
        return sentBy(bank).stream()
                .filter(each -> each.atNanos >= from.toNanos() && each.atNanos < to.toNanos())
                .toList();
    }

    private void scheduleCall(SimBank bank, double perSecond) {
        consortium.after(Duration.ofNanos((long) (dice.nextExponential() / perSecond * 1e9)), () -> {
            if (stopped) return;
            if (mix == Mix.TRANSFERS) send(bank, List.of(transfer(bank, bank.newId())));
            else callAnything(bank);
            scheduleCall(bank, perSecond);
        });
    }

    private void callAnything(SimBank bank) {
        int choice = dice.nextInt(100);
        if (choice < 65 || sentBy(bank).isEmpty()) send(bank, anything(bank));
        else if (choice < 85) revisit(bank, earlier(bank));
        else read(bank, dice.pick(bank.gateways()));
    }

    private List<Operation> anything(SimBank bank) {
        long nowMs = Machine.START_MILLIS + consortium.now().toMillis();
        return Stream.generate(() -> operations.next(bank.index(), nowMs))
                .limit(dice.chance(0.1) ? dice.scale(2, 40) : 1)
                .flatMap(List::stream)
                .toList();
    }

    private Operation transfer(SimBank bank, UUID id) {
        return new Operation.Transfer(
                id, account(bank), account(dice.pick(consortium.banks())), dice.scale(1, 5 * TYPICAL_AMOUNT));
    }

    private AccountId account(SimBank bank) {
        return new AccountId(bank.index(), 1 + dice.nextInt(Founding.BUSY_ACCOUNTS));
    }

    private void revisit(SimBank bank, Payment earlier) {
        Operation operation = earlier.operation();
        boolean linked = operation instanceof Operation.Transfer transfer && transfer.linked();
        switch (linked ? 0 : dice.nextInt(8)) {
            case 0 -> send(bank, List.of(new Operation.Cancel(operation.id())));
            case 1 -> send(bank, List.of(transfer(bank, operation.id())));
            case 2 -> send(bank, List.of(operation, operation));
            case 3 -> earlier.retryAt(dice.pick(bank.gateways()));
            default -> earlier.retry();
        }
    }

    private void read(SimBank bank, SimGateway gateway) {
        long minHeight = dice.nextBoolean() ? 0 : consortium.height();
        var _ = switch (dice.nextInt(4)) {
            case 0 -> gateway.lookup(earlier(bank).operation().id(), minHeight, minHeight % 2 == 0);
            case 1 -> gateway.receipt(earlier(bank).operation().id());
            case 2 -> gateway.feed(1 + dice.nextLong(consortium.height() + 1));
            default -> gateway.balance(account(bank), minHeight, minHeight % 2 == 0);
        };
    }

    private Payment earlier(SimBank bank) {
        List<Sent> all = sentBy(bank);
        int reach = dice.chance(0.2) ? all.size() : Math.min(RECENT, all.size());
        return all.get(all.size() - 1 - dice.nextInt(reach)).payment;
    }

    private void send(SimBank bank, List<? extends Operation> operations) {
        long now = consortium.now().toNanos();
        bank.submit(operations).forEach(payment -> sentBy(bank).add(new Sent(payment, now)));
    }

    private List<Sent> sentBy(SimBank bank) {
        return sent.computeIfAbsent(bank, _ -> new ArrayList<>());
    }
}
