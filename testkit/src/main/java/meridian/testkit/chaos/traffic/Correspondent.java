package meridian.testkit.chaos.traffic;

import static meridian.testkit.chaos.traffic.Elements.text;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.protocol.genesis.NewForms;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Wording;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.traffic.Api.Reply;

/// Sends one bank's payment orders as pacs.008, each in several wordings under the same identifiers, some at once and
/// some later. An order has an amount of its own in all of them, by which the check finds it on the ledger.
final class Correspondent {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int MESSAGES_PER_ORDER = 4;
    private static final int MAX_DELAY_MILLIS = 3000;

    private final Teller teller;
    private final Crew crew;
    private final int order;
    private final long from;
    private final long to;
    private final String uetr;
    private final LocalDate today = LocalDate.now(ZoneOffset.UTC);

    /// @param order counts from 1, and is its amount in minor units
    Correspondent(Teller teller, Crew crew, int order, SplittableRandom dice) {
        this.teller = teller;
        this.crew = crew;
        this.order = order;
        Plan plan = teller.plan();
        from = plan.any(teller.bank(), dice);
        to = plan.any(dice.nextInt(plan.accounts().banks()), dice);
        uetr = dice.nextBoolean() ? "<UETR>" + new UUID(~plan.header().tag(), dice.nextLong()) + "</UETR>" : "";
    }

    void start(SplittableRandom dice) {
        for (int i = 0; i < MESSAGES_PER_ORDER; i++) {
            var wordings = new ArrayList<>(List.of(dice.nextBoolean() ? Wording.PLAIN : any(dice)));
            Wording second = any(dice);
            // Twins get no final status before the switch.
            if (dice.nextInt(4) == 0 && !wordings.contains(second) && (isNewLedger() || !uetr.isEmpty()))
                wordings.add(dice.nextInt(2), second);
            int delayMillis = dice.nextBoolean() ? 0 : dice.nextInt(MAX_DELAY_MILLIS);
            SplittableRandom own = dice.split();
            crew.start(() -> {
                Thread.sleep(delayMillis);
                while (!send(wordings, own)) Thread.sleep(RETRY_PAUSE);
            });
        }
    }

    /// Returns whether every status is final, or is one that the manual leaves to a person.
    private boolean send(List<Wording> wordings, SplittableRandom dice) throws InterruptedException {
        String transactions = wordings.stream().map(this::transaction).collect(Collectors.joining());
        String id = Long.toHexString(teller.plan().header().tag()) + "-" + order;
        String message = Pacs.envelope(id, wordings.size(), transactions)
                .replace("</MsgId>", "</MsgId><CreDtTm>" + Instant.now() + "</CreDtTm>");
        Reply reply = teller.api().attempt(dice).post("/v1/pacs.008", message);
        if (reply.code() != 200) return false;
        List<String> reports = Pacs.transactionsIn(reply.text());
        teller.recorder().expect(Promise.STATUS_TRUE, "statuses of " + id, "" + wordings.size(), "" + reports.size());
        boolean isFinal = true;
        for (int i = 0; i < Math.min(wordings.size(), reports.size()); i++) {
            String report = reports.get(i);
            Wording wording = wordings.get(i);
            boolean isHeld = report.contains("possible_duplicate") && report.contains("this id has already applied at");
            isFinal &= isHeld || !text(report, "TxSts").equals("PDNG");
            teller.recorder()
                    .add(at -> new Event.Report(
                            at,
                            teller.bank(),
                            order,
                            !uetr.isEmpty(),
                            wordings,
                            wording,
                            isHeld ? Event.Report.HELD : text(report, "TxSts"),
                            text(report, "Cd"),
                            text(report, "ClrSysRef")));
        }
        return isFinal;
    }

    private String transaction(Wording wording) {
        Plan plan = teller.plan();
        return """
            <CdtTrfTxInf><PmtId><EndToEndId>RENT</EndToEndId>%s</PmtId>
            <IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt><IntrBkSttlmDt>%s</IntrBkSttlmDt>
            <Dbtr><Nm>%s</Nm></Dbtr>%s%s<RmtInf><Ustrd>Invoice %d</Ustrd></RmtInf></CdtTrfTxInf>
            """.formatted(
                uetr,
                wording == Wording.OTHER_CURRENCY ? "XTS" : plan.header().currency(),
                teller.amount(order),
                dateOf(wording),
                wording == Wording.OTHER_DEBTOR ? "Second Ltd" : "First Ltd",
                Pacs.party("Dbtr", plan.spell(from)),
                wording == Wording.NO_CREDITOR ? "" : Pacs.party("Cdtr", plan.spell(to)),
                wording == Wording.OTHER_TEXT ? 2 : 1);
    }

    /// An upgraded ledger holds back what is dated before its cut-over.
    private String dateOf(Wording wording) {
        if (isNewLedger()) return wording == Wording.OTHER_DATE ? "2025-02-01" : "2025-01-01";
        return today + (wording == Wording.OTHER_DATE ? "Z" : "");
    }

    private boolean isNewLedger() {
        return NewForms.holdUnder(teller.genesis().rulesVersion());
    }

    private static Wording any(SplittableRandom dice) {
        return Wording.values()[dice.nextInt(Wording.values().length)];
    }
}
