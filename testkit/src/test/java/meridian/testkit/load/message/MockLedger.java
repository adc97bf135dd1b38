package meridian.testkit.load.message;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.check.Posting;
import meridian.testkit.load.traffic.TransferFields;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/// Offers and settles a script's payments at once, with answers as long as a gateway's. It tells one lie, if asked to.
final class MockLedger {
    enum Lie {
        NONE,
        OFFERS_ANOTHER_AMOUNT,
        GARBLES_THE_TEXT,
        PAYS_UNASKED,
        PAYS_WHAT_WAS_REJECTED,
        REJECTS_WHAT_WAS_ACCEPTED,
        CHANGES_THE_CODE,
        DECLINES_WITH_FUNDS,
        PAYS_WITHOUT_FUNDS,
        CREDITS_ANOTHER_AMOUNT,
        CREDITS_ANOTHER_ACCOUNT,
        CREDITS_ANOTHER_REF,
        CREDITS_TWICE,
        CREDITS_WHAT_TIMED_OUT,
        MOVES_NO_MONEY,
        MOVES_MONEY_TWICE,
        MOVES_MONEY_UNDER_ANOTHER_ID,
        MOVES_MONEY_ELSEWHERE_IN_THE_ORDER,

        // These are failures, and not wrong answers.
        LOSES_A_CREDIT,
        TIMES_OUT
    }

    private static final long UNAFFORDABLE = 1L << 50;
    private static final String TICKET = "0".repeat(214);
    private static final String PADDING = "<SplmtryData>" + "x".repeat(500) + "</SplmtryData>";
    private static final String TRANSACTION_END = "CdtTrfTxInf>";

    private record Call(int first, String[] statuses, AtomicInteger left, Consumer<String> answer) {}

    private record Open(int payment, Call call) {}

    private final Script script;
    private final Spellings spellings;
    private final Lie lie;
    private final Consumer<Posting> postings;
    private final AtomicBoolean hasLied = new AtomicBoolean();
    private final AtomicLong heights = new AtomicLong();
    private final Map<String, Open> openByRef = new ConcurrentHashMap<>();
    private final List<Queue<Map<String, Object>>> inboxes;

    MockLedger(Script script, Spellings spellings, Lie lie, Consumer<Posting> postings) {
        this.script = script;
        this.spellings = spellings;
        this.lie = lie;
        this.postings = postings;
        inboxes = Stream.<Queue<Map<String, Object>>>generate(ConcurrentLinkedQueue::new)
                .limit(script.banks())
                .toList();
    }

    private boolean tells(Lie now) {
        return lie == now && !hasLied.getAndSet(true);
    }

    void pay(String document, Consumer<String> answer) {
        var message = script.messageOf(script.paymentIn(document));
        var call = new Call(message.first(), new String[message.count()], new AtomicInteger(message.count()), answer);
        for (int payment = message.first(), at = 0; payment < message.end(); payment++) {
            int end = document.indexOf(TRANSACTION_END, document.indexOf(TRANSACTION_END, at) + 1) + 1;
            String xml = message.count() == 1 ? document : document.substring(at, end);
            at = end;
            var open = new Open(payment, call);
            if (isAffordable(payment) && tells(Lie.PAYS_UNASKED)) {
                settle(open, "ACSC", "", "");
                continue;
            }
            openByRef.put(refOf(payment), open);
            Map<String, Object> offer = message(payment, InboxMessage.OFFER);
            offer.put("ticket", TICKET);
            offer.put(
                    "xml",
                    tells(Lie.GARBLES_THE_TEXT)
                            ? xml.replace("Nm>", "Nm>?").replace(' ', '?').replace('青', '?')
                            : xml);
            if (tells(Lie.OFFERS_ANOTHER_AMOUNT)) offer.put("amount", "0.00");
            inboxes.get(script.payeeOf(payment)).add(offer);
        }
    }

    String judge(String verdicts) {
        List<Status> all = Status.allIn(verdicts);
        for (Status verdict : all) {
            int at = verdict.xml().indexOf("<AcctSvcrRef>") + "<AcctSvcrRef>".length();
            Open open =
                    openByRef.remove(verdict.xml().substring(at, verdict.xml().indexOf('<', at)));
            if (open == null) continue;
            if (verdict.word().equals("ACCP")) accepted(open);
            else if (isAffordable(open.payment) && tells(Lie.PAYS_WHAT_WAS_REJECTED)) settle(open, "ACSC", "", "");
            else settle(open, "RJCT", tells(Lie.CHANGES_THE_CODE) ? "AC03" : verdict.code(), "rejected_by_payee");
        }
        return PADDING.repeat(all.size());
    }

    private void accepted(Open open) {
        if (tells(Lie.REJECTS_WHAT_WAS_ACCEPTED)) settle(open, "RJCT", "AC04", "rejected_by_payee");
        else if (tells(Lie.TIMES_OUT) || tells(Lie.CREDITS_WHAT_TIMED_OUT))
            settle(open, "RJCT", "AB05", "payee_silent");
        else if (isAffordable(open.payment) ? tells(Lie.DECLINES_WITH_FUNDS) : !tells(Lie.PAYS_WITHOUT_FUNDS))
            settle(open, "RJCT", "AM04", "insufficient_funds");
        else settle(open, "ACSC", "", "");
    }

    private boolean isAffordable(int payment) {
        return script.describe(payment).amount < UNAFFORDABLE;
    }

    private void settle(Open open, String status, String code, String reason) {
        int payment = open.payment;
        long height = heights.addAndGet(2);
        Map<String, Object> outcome = message(payment, InboxMessage.OUTCOME);
        outcome.putAll(Map.of("status", status, "code", code, "reason", reason, "height", height, "xml", PADDING));
        var told = new ArrayList<>(List.of(outcome));
        if (status.equals("ACSC")) {
            post(script.describe(payment), height);
            falsify(outcome, told, height);
        } else if (lie == Lie.CREDITS_WHAT_TIMED_OUT && code.equals("AB05")) {
            outcome.putAll(Map.of("status", "ACSC", "code", "", "reason", ""));
        }
        inboxes.get(script.payeeOf(payment)).addAll(told);
        Call call = open.call;
        call.statuses[payment - call.first] = "<TxInfAndSts><StsId>"
                + idOf(payment).toString().replace("-", "") + "</StsId><OrgnlTxId>" + script.tagOf(payment)
                + "</OrgnlTxId><TxSts>" + status + "</TxSts><Cd>" + code + "</Cd><AddtlInf>" + reason
                + "</AddtlInf><ClrSysRef>" + height + "/0</ClrSysRef>" + PADDING + "</TxInfAndSts>";
        if (call.left.decrementAndGet() == 0) call.answer.accept(String.join("\n", call.statuses));
    }

    private void falsify(Map<String, Object> credit, List<Map<String, Object>> told, long height) {
        if (tells(Lie.CREDITS_ANOTHER_AMOUNT)) credit.put("amount", "0.00");
        if (tells(Lie.CREDITS_ANOTHER_ACCOUNT)) credit.put("account", "B01-999999");
        if (tells(Lie.LOSES_A_CREDIT)) told.clear();
        if (tells(Lie.CREDITS_ANOTHER_REF)) told.addFirst(with(credit, "ref", "another"));
        if (tells(Lie.CREDITS_TWICE)) told.add(with(credit, "height", height + 1));
    }

    private static Map<String, Object> with(Map<String, Object> message, String field, Object value) {
        var other = new HashMap<>(message);
        other.put(field, value);
        return other;
    }

    private void post(TransferFields paid, long height) {
        if (tells(Lie.MOVES_NO_MONEY)) return;
        long at = tells(Lie.MOVES_MONEY_ELSEWHERE_IN_THE_ORDER) ? height + 1 : height;
        postings.accept(new Posting(at, 0, paid.idHigh, paid.idLow, paid.from, paid.to, paid.amount, true));
        if (tells(Lie.MOVES_MONEY_TWICE) || tells(Lie.MOVES_MONEY_UNDER_ANOTHER_ID)) {
            long idLow = lie == Lie.MOVES_MONEY_TWICE ? paid.idLow : ~paid.idLow;
            postings.accept(new Posting(height + 1, 0, paid.idHigh, idLow, paid.from, paid.to, paid.amount, true));
        }
    }

    private Map<String, Object> message(int payment, String type) {
        TransferFields sent = script.describe(payment);
        var message = new LinkedHashMap<String, Object>();
        message.put("type", type);
        message.put("from", spellings.banks().get(script.payerOf(payment)));
        message.put("id", idOf(payment).toString());
        message.put("ref", refOf(payment));
        message.put("amount", spellings.format(sent.amount));
        message.put("account", spellings.format(AccountId.ofKey(sent.to)));
        return message;
    }

    private UUID idOf(int payment) {
        TransferFields sent = script.describe(payment);
        return new UUID(sent.idHigh, sent.idLow);
    }

    private String refOf(int payment) {
        return "ReferenceOfOffer" + script.tagOf(payment);
    }

    boolean hasMessagesFor(int bank) {
        return !inboxes.get(bank).isEmpty();
    }

    byte[] pageOf(int bank) {
        var page = new ByteArrayOutputStream(16_384);
        try (JsonGenerator json = JsonMapper.shared().createGenerator(page)) {
            json.writeStartObject().writeArrayPropertyStart("messages");
            Map<String, Object> message;
            for (int left = 2000; left > 0 && (message = inboxes.get(bank).poll()) != null; left--)
                json.writePOJO(message);
            json.writeEndArray().writeNumberProperty("ack", 1).writeEndObject();
        }
        return page.toByteArray();
    }
}
