package meridian.testkit.chaos.traffic;

import static meridian.testkit.chaos.traffic.Teller.text;

import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.cli.consortium.OwnBank;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Consent;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Reference;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.Status;
import meridian.testkit.chaos.traffic.Api.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The life of two fresh accounts, through every kind of operation that concerns one. Nothing else touches them, so
/// the right answer to each step is known, and a step that is lost or repeated shows in a later one.
final class Script {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final String APPLIED = "applied";
    private static final String TOO_LATE = "deadline_passed";
    private static final int HOLD_MILLIS = 1500;
    private static final int RACE_MILLIS = 300;

    record Account(Teller teller, String name) {}

    private final List<Teller> tellers;
    private final SplittableRandom dice;
    private final Account payer;
    private final Account payee;
    private long height;

    Script(List<Teller> tellers, SplittableRandom dice) {
        this.tellers = tellers;
        this.dice = dice;
        payer = freshAccount();
        payee = freshAccount();
    }

    void play() throws InterruptedException {
        open(payer);
        open(payee);
        fund("issue", payer, 100);
        reserveAndDecide("post_hold", "void_hold");
        expectBalance(payer, 70, 0);
        reserveAndDecide("void_hold", "post_hold");
        letHoldExpire();
        meetAndMissDeadlines();
        step(payee, APPLIED, on("freeze", payee));
        step(payer, "payee_frozen", moving("transfer", 1));
        step(payee, APPLIED, on("unfreeze", payee));
        step(payer, "linked_declined insufficient_funds", linked(40), moving("transfer", 31));
        step(payer, "applied applied", linked(40), moving("transfer", 30));
        expectBalance(payer, 0, 0);
        expectBalance(payee, 100, 0);
        step(payee, "balance_not_zero", on("close", payee));
        fund("redeem", payee, 100);
        step(payee, APPLIED, on("close", payee));
        step(payer, APPLIED, on("close", payer));
        step(payer, "account_closed", on("open", payer));
    }

    void open(Account account) throws InterruptedException {
        step(account, APPLIED, on("open", account));
    }

    private void reserveAndDecide(String decision, String tooLate) throws InterruptedException {
        long expiresMillis = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
        ObjectNode hold = moving("hold", 30).put("expires_ms", expiresMillis);
        step(payer, APPLIED, hold);
        step(payer, "insufficient_funds", moving("transfer", 71));
        step(payee, APPLIED, moving(decision, 30).put("hold", text(hold, "id")));
        step(payee, "unknown_hold", moving(tooLate, 30).put("hold", text(hold, "id")));
    }

    /// A hold that arrives after its expiry is declined, which an outage can bring about. Then another is placed.
    private void letHoldExpire() throws InterruptedException {
        ObjectNode hold;
        do {
            hold = moving("hold", 30).put("expires_ms", ledgerMillis() + HOLD_MILLIS);
        } while (!stepAgainstTime(hold, "expires_ms"));
        while (ledgerMillis() <= hold.path("expires_ms").asLong()) Thread.sleep(RETRY_PAUSE);
        expectBalance(payer, 70, 0);
        step(payee, "unknown_hold", moving("post_hold", 30).put("hold", text(hold, "id")));
    }

    /// The payer pays itself in the race, so that later balances do not depend on who wins it.
    private void meetAndMissDeadlines() throws InterruptedException {
        step(payer, TOO_LATE, moving("transfer", 1).put("deadline_ms", ledgerMillis() - 1));
        ObjectNode race = moving("transfer", 1).put("to", payer.name());
        stepAgainstTime(race.put("deadline_ms", ledgerMillis() + dice.nextInt(RACE_MILLIS)), "deadline_ms");
    }

    /// The ledger time in the operation's receipt decides what the right answer was. Returns whether it was in time.
    private boolean stepAgainstTime(ObjectNode operation, String limit) throws InterruptedException {
        String actual = settle(payer, operation);
        JsonNode receipt = read(payer, "/v1/transfers/" + text(operation, "id") + "/receipt");
        long atMillis = Instant.parse(text(receipt, "time")).toEpochMilli();
        boolean isInTime = atMillis <= operation.path(limit).asLong();
        String what = operation + " at " + atMillis;
        payer.teller().recorder().expect(Promise.RULES_KEPT, what, isInTime ? APPLIED : TOO_LATE, actual);
        return isInTime;
    }

    private long ledgerMillis() throws InterruptedException {
        return read(payer, "/v1/ledger").required("time_ms").asLong();
    }

    /// Every other bank approves, which is enough under any parameters.
    void fund(String kind, Account account, long minorUnits) throws InterruptedException {
        String reference = HexFormat.of().toHexDigits(dice.nextLong());
        step(account, "not_approved", funding(kind, account, minorUnits, reference));
        for (Teller approver : tellers) {
            var sender = new Account(approver, "");
            ObjectNode approval = funding("approve_" + kind, account, minorUnits, reference);
            if (approver.bank() == account.teller().bank()) step(sender, "own_account", approval);
            else step(sender, APPLIED, signed(approval, approver, minorUnits));
        }
        step(account, APPLIED, funding(kind, account, minorUnits, reference));
        step(account, "reference_used", funding(kind, account, minorUnits, reference));
    }

    private static ObjectNode signed(ObjectNode approval, Teller approver, long minorUnits) {
        var terms = new Consent.Terms(
                Json.oneOf(approval, "kind", Kind.values()),
                text(approval, "account"),
                minorUnits,
                new Reference(text(approval, "reference")),
                System.currentTimeMillis() + Duration.ofDays(1).toMillis());
        var own = new OwnBank(
                approver.api().cluster(),
                approver.api().chosen().get().bank(),
                approver.genesis().domain(Ed25519.SCHEME));
        Consent consent = terms.signedBy(own.treasuryKey(), own.domain());
        return approval.put("expires_ms", consent.expiresMs())
                .put("signature", consent.signature().toString());
    }

    /// Sends the operations until they have final answers, and records those beside the right ones.
    private void step(Account sender, String expected, ObjectNode... operations) throws InterruptedException {
        String actual = settle(sender, operations);
        sender.teller()
                .recorder()
                .expect(Promise.RULES_KEPT, List.of(operations).toString(), expected, actual);
    }

    private String settle(Account sender, ObjectNode... operations) throws InterruptedException {
        Teller teller = sender.teller();
        JsonNode outcomes = teller.api().operate(List.of(operations)).body();
        while (!outcomes.isArray() || outcomes.valueStream().anyMatch(Script::isOpen)) {
            Thread.sleep(RETRY_PAUSE);
            outcomes = teller.api().operate(List.of(operations)).body();
        }
        height = Math.max(height, outcomes.path(0).path("height").asLong(0));
        return outcomes.valueStream()
                .map(outcome -> text(outcome, outcome.hasNonNull("reason") ? "reason" : "status"))
                .collect(Collectors.joining(" "));
    }

    void expectBalance(Account account, long balance, long held) throws InterruptedException {
        Teller teller = account.teller();
        JsonNode read = read(account, "/v1/accounts/" + account.name());
        teller.recorder()
                .expect(
                        Promise.RULES_KEPT,
                        "the balance and holds of " + account.name(),
                        teller.amount(balance) + " " + teller.amount(held),
                        text(read, "balance") + " " + text(read, "held"));
    }

    /// Asks until there is a proven answer that is no older than the last step.
    private JsonNode read(Account reader, String path) throws InterruptedException {
        while (true) {
            Reply reply = reader.teller().api().get(path, "min_height=" + height + "&");
            if (reply.code() == 200 || reply.code() == 404) return reply.body();
            Thread.sleep(RETRY_PAUSE);
        }
    }

    private static boolean isOpen(JsonNode outcome) {
        Status status = Status.of(text(outcome, "status"));
        return status == Status.PENDING || status.isTurnedAway();
    }

    private Account freshAccount() {
        return freshAccountAt(tellers.get(dice.nextInt(tellers.size())));
    }

    Account freshAccountAt(Teller teller) {
        return new Account(teller, teller.plan().spell(Plan.freshAccount(teller.bank(), dice)));
    }

    private ObjectNode funding(String kind, Account account, long minorUnits, String reference) {
        return on(kind, account)
                .put("amount", account.teller().amount(minorUnits))
                .put("reference", reference);
    }

    private ObjectNode linked(long minorUnits) {
        return moving("transfer", minorUnits).put("linked", true);
    }

    private ObjectNode moving(String kind, long minorUnits) {
        return operation(kind)
                .put("from", payer.name())
                .put("to", payee.name())
                .put("amount", payer.teller().amount(minorUnits));
    }

    private static ObjectNode on(String kind, Account account) {
        return operation(kind).put("account", account.name());
    }

    private static ObjectNode operation(String kind) {
        return Json.object().put("kind", kind).put("id", UUID.randomUUID().toString());
    }
}
