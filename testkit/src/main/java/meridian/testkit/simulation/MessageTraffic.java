package meridian.testkit.simulation;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Amount;
import meridian.testkit.invariant.StatusReports;
import meridian.testkit.invariant.StatusReports.Sent;
import meridian.testkit.simulation.MessageDesk.Listing;
import meridian.testkit.simulation.machine.Dice;

/// A careless sender of pacs.008. It gives up waiting early, resends transactions changed and unchanged, calls any of
/// its bank's gateways, and has a directory that keeps changing. [StatusReports] checks every answer.
public final class MessageTraffic {
    /// How a transaction differs from the plain one with its id.
    public enum Change {
        NONE,
        DATE,
        DEBTOR,
        TEXT,
        AMOUNT,
        NO_FUNDS,
        ZERO,
        CURRENCY,
        NO_PAYEE
    }

    private static final Pattern STATUS = Pattern.compile("<TxSts>(\\w+)<(?:.*<ClrSysRef>([^<]+))?.*");
    private static final Duration LONG_WAIT = Duration.ofSeconds(1);
    private static final int RECENT_IDS = 4;

    private final World world;
    private final SimBank bank;
    private final Dice dice;
    private final List<Change> changes;
    private final MessageDesk desk;
    private final StatusReports reports;
    private final List<UUID> ids = new ArrayList<>();
    private final Set<Sent> sent = new LinkedHashSet<>();
    private boolean isFinishing;
    private boolean isFinished;
    private int messages;

    /// Begins to send at once.
    public MessageTraffic(SimBank bank, Dice dice, List<Change> changes) {
        this.world = bank.gateway().world;
        this.bank = bank;
        this.dice = dice;
        this.changes = changes;
        desk = new MessageDesk(world, bank.index());
        reports = new StatusReports(world.checker(), bank.index());
        sendNext();
    }

    /// Runs, sending again whatever has no final status, until all have one. Returns how many transactions there were.
    public int finish() {
        isFinishing = true;
        world.await(World.PATIENCE, "a final status for every message", () -> isFinished);
        ids.forEach(reports::requireMoneyExplained);
        return sent.size();
    }

    private void sendNext() {
        if (isFinishing) {
            List<Sent> open =
                    sent.stream().filter(each -> !reports.isFinal(each)).toList();
            isFinished = open.isEmpty();
            if (isFinished) return;
            post(bank.gateway(), open, Listing.AS_WRITTEN, LONG_WAIT);
            world.scheduler().after(LONG_WAIT, this::sendNext);
            return;
        }
        var transactions = new LinkedHashSet<Sent>();
        for (int left = 1 + dice.nextInt(3); left > 0; left--) transactions.add(draw());
        sent.addAll(transactions);
        post(
                dice.chance(0.6) ? bank.gateway() : dice.pick(bank.gateways()),
                List.copyOf(transactions),
                dice.chance(0.8)
                        ? Listing.AS_WRITTEN
                        : dice.pick(List.of(Listing.AS_WRITTEN, Listing.MOVED, Listing.MISSING)),
                dice.chance(0.7) ? LONG_WAIT : dice.millis(1, 50));
        world.scheduler().after(dice.millis(1, 300), this::sendNext);
    }

    private Sent draw() {
        if (ids.isEmpty() || dice.chance(0.25)) ids.add(new UUID(dice.nextLong(), dice.nextLong()));
        int age = dice.nextInt(dice.chance(0.8) ? Math.min(RECENT_IDS, ids.size()) : ids.size());
        Change change = dice.chance(0.5) ? Change.NONE : dice.pick(changes);
        long amount = switch (change) {
            case AMOUNT -> 2;
            case NO_FUNDS -> Long.MAX_VALUE;
            case ZERO -> 0;
            default -> 1;
        };
        return new Sent(ids.get(ids.size() - 1 - age), amount, change.name());
    }

    private void post(SimGateway gateway, List<Sent> transactions, Listing listing, Duration timeout) {
        String message =
                "<FIToFICstmrCdtTrf><GrpHdr><MsgId>%d</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf>"
                        .formatted(
                                ++messages,
                                transactions.size(),
                                transactions.stream().map(this::xml).collect(joining()));
        desk.post(gateway, message, listing, timeout, report -> {
            Matcher status = STATUS.matcher(report);
            for (Sent transaction : transactions) {
                if (!status.find()) throw new AssertionError("no status for " + transaction + " in " + report);
                reports.reported(transaction, status.group(1), String.valueOf(status.group(2)));
                if (status.group().matches("<TxSts>PDNG.*possible_duplicate.*already applied at.*"))
                    reports.held(transaction);
                // In another currency it is another amount.
                if (status.group(1).equals("RJCT") && !transaction.wording().equals(Change.CURRENCY.name()))
                    reports.refunded(transaction);
            }
        });
    }

    private String xml(Sent transaction) {
        Genesis genesis = world.founding().genesis;
        Change change = Change.valueOf(transaction.wording());
        String agent = "<FinInstnId><Othr><Id>" + bank + "</Id></Othr></FinInstnId>";
        return """
                <CdtTrfTxInf><PmtId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt>
                <IntrBkSttlmDt>%s</IntrBkSttlmDt><Dbtr><Nm>%s</Nm></Dbtr><DbtrAcct>%s</DbtrAcct><DbtrAgt>%s</DbtrAgt>
                <CdtrAgt>%s</CdtrAgt><CdtrAcct>%s</CdtrAcct><RmtInf><Ustrd>%s</Ustrd></RmtInf></CdtTrfTxInf>
                """.formatted(
                        transaction.id(),
                        change == Change.CURRENCY ? "XXX" : genesis.currency(),
                        Amount.format(transaction.amount(), genesis.decimals()),
                        change == Change.DATE ? "2020-02-06" : "2020-01-06",
                        change == Change.DEBTOR ? "Payer Two" : "Payer One",
                        account(0),
                        agent,
                        agent,
                        change == Change.NO_PAYEE ? "" : account(1),
                        change == Change.TEXT ? "Invoice 2" : "Invoice 1");
    }

    private String account(long number) {
        return "<Id><Othr><Id>" + bank + "-" + number + "</Id></Othr></Id>";
    }
}
