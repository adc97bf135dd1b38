package meridian.testkit.chaos.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.cli.Causes;
import meridian.client.Basis;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Amount;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.Receipt;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.chaos.history.Recorder;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;
import meridian.testkit.chaos.traffic.Api.Reply;
import tools.jackson.databind.JsonNode;

/// Makes one bank's calls, and records each with its answer.
///
/// @param newestHeight the highest that any bank has been told
/// @param sealed the first serial of each array that has gone as pacs.008
record Teller(
        int bank,
        Api api,
        Plan plan,
        Genesis genesis,
        Recorder recorder,
        AtomicLong newestHeight,
        Set<Integer> sealed) {
    private static final String TRANSFERS = "/v1/transfers";
    private static final int MESSAGES_ONE_IN = 8;
    private static final int HEDGED_ONE_IN = 8;
    private static final int RACED_ONE_IN = 16;
    private static final int MAX_HEDGE_MILLIS = 50;

    Teller(int bank, Api api, Plan plan, Genesis genesis, Recorder recorder, AtomicLong newestHeight) {
        this(bank, api, plan, genesis, recorder, newestHeight, ConcurrentHashMap.newKeySet());
    }

    /// Some arrays go as pacs.008, and keep to that: a transfer with the message's seal and one without are different
    /// payments. An altered one may come either way, and one that JSON has settled may be repeated as a pacs.008,
    /// which must not pay.
    ///
    /// Some go twice at once. Returns the second's answers if the first was refused, since a refusal speaks for no
    /// other attempt.
    List<Span> send(Call call, int first, int count, SplittableRandom dice) throws InterruptedException {
        boolean isDrawn = dice.nextInt(MESSAGES_ONE_IN) == 0;
        if (isDrawn && call == Call.SEND) sealed.add(first);
        boolean isMessage = call == Call.ALTER ? isDrawn : sealed.contains(first) || (isDrawn && call == Call.REPEAT);
        Api way = api.attempt(dice);
        long sentMicros = recorder.nowMicros();
        boolean isHedged = dice.nextInt(HEDGED_ONE_IN) == 0;
        boolean goesTwice = (call == Call.SEND || call == Call.RETRY) && (isHedged || dice.nextInt(RACED_ONE_IN) == 0);
        if (!goesTwice) return send(way, sentMicros, call, first, count, isMessage);
        var earlier = new FutureTask<>(() -> send(way, sentMicros, call, first, count, isMessage));
        Thread.startVirtualThread(earlier);
        Thread.sleep(dice.nextInt(MAX_HEDGE_MILLIS));
        Call copy = isHedged ? Call.HEDGE : Call.RACE;
        List<Span> second = send(way.beside(), recorder.nowMicros(), copy, first, count, isMessage);
        try {
            return earlier.get().stream().anyMatch(span -> span.status().isTurnedAway()) ? second : earlier.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    private List<Span> send(Api way, long sentMicros, Call call, int first, int count, boolean isMessage)
            throws InterruptedException {
        List<Plan.Transfer> transfers = IntStream.range(first, first + count)
                .mapToObj(serial -> plan.transfer(bank, serial).plus(call == Call.ALTER ? 1 : 0))
                .toList();
        String body = isMessage
                ? Pacs.message(plan, transfers)
                : transfers.stream().map(this::json).collect(Collectors.joining(",", "[", "]"));
        Reply reply =
                way.post((isMessage ? "/v1/pacs.008" : TRANSFERS) + (call == Call.HEDGE ? "?await=commit" : ""), body);
        if (reply.code() != 200) return record(call, sentMicros, List.of(Span.open(first, count, reply.otherwise())));
        if (isMessage) {
            List<String> outcomes = Pacs.transactionsIn(reply.text());
            return record(
                    call,
                    sentMicros,
                    merged(
                            count,
                            i -> Pacs.outcome(
                                    outcomes.get(i), "" + transfers.get(i).id(), first + i)));
        }
        JsonNode outcomes = reply.body();
        return record(call, sentMicros, merged(count, i -> span(outcomes.path(i), first + i)));
    }

    void cancel(int serial) throws InterruptedException {
        long sentMicros = recorder.nowMicros();
        Reply reply = api.post(pathOf(serial) + "/cancel", "");
        Span answer = reply.body().has("status") ? span(reply.body(), serial) : Span.open(serial, 1, reply.otherwise());
        record(Call.CANCEL, sentMicros, List.of(answer));
    }

    void lookUp(int serial, long minHeight) {
        long sentMicros = recorder.nowMicros();
        recordLookup(sentMicros, serial, minHeight, api.get(pathOf(serial), floor(minHeight)));
    }

    void fetchReceipt(int serial, long minHeight) {
        long sentMicros = recorder.nowMicros();
        Reply reply = api.get(pathOf(serial) + "/receipt", floor(minHeight));
        recordLookup(sentMicros, serial, minHeight, reply);
        if (reply.code() != 200) return;
        JsonNode receipt = reply.body();
        verify("the receipt of " + plan.id(bank, serial), () -> Receipt.verify(receipt, genesis, Ed25519.SCHEME));
        if (receipt.path("kind").asString("").equals("cancel")) return;
        Plan.Transfer sent = plan.transfer(bank, serial);
        recorder.expect(
                Promise.READS_TRUE,
                "the fields in the receipt of " + sent.id(),
                String.join(" ", plan.spell(sent.from()), plan.spell(sent.to()), amount(sent.minorUnits())),
                String.join(" ", text(receipt, "from"), text(receipt, "to"), text(receipt, "amount")));
    }

    void readBalance(long account, long minHeight, boolean withProof) {
        long sentMicros = recorder.nowMicros();
        String name = plan.spell(account);
        Reply reply = api.get("/v1/accounts/" + name, floor(minHeight) + (withProof ? "proof=true&" : ""));
        if (reply.code() == 404) recorder.expect(Promise.READS_TRUE, "the account " + name, "exists", "is unknown");
        if (reply.code() != 200) return;
        JsonNode body = reply.body();
        long height = body.path("height").asLong();
        long balance = RecordFolder.signed(text(body, "balance"), genesis.decimals());
        recorder.add(at -> new Event.BalanceRead(at, sentMicros, bank, minHeight, height, account, balance));
        newestHeight.accumulateAndGet(height, Math::max);
        if (!withProof) return;
        JsonNode proof = body.path("proof");
        verify("the balance proof of " + name, () -> BalanceProof.verify(proof, genesis, Ed25519.SCHEME));
        recorder.expect(Promise.READS_TRUE, "the claim in the proof of " + name, claim(body), claim(proof));
    }

    String amount(long minorUnits) {
        return Amount.format(minorUnits, genesis.decimals());
    }

    private void verify(String what, Runnable verifier) {
        String verdict = "valid";
        try {
            verifier.run();
        } catch (RuntimeException e) {
            verdict = Causes.describe(e);
        }
        recorder.expect(Promise.READS_TRUE, what, "valid", verdict);
    }

    private List<Span> record(Call call, long sentMicros, List<Span> answers) {
        recorder.add(at -> new Event.Write(at, sentMicros, bank, call, answers));
        newestHeight.accumulateAndGet(answers.getLast().height(), Math::max);
        return answers;
    }

    private void recordLookup(long sentMicros, int serial, long minHeight, Reply reply) {
        JsonNode body = reply.body();
        boolean isAnswer = reply.code() == 200 || reply.code() == 404 || body.has("as_of");
        if (!isAnswer) return;
        Span answer = reply.code() == 404
                ? Span.open(serial, 1, Status.UNUSED)
                : body.has("status") ? span(body, serial) : Span.open(serial, 1, Status.FAILED);
        long asOf = body.path("as_of").asLong(0);
        recorder.add(at -> new Event.Lookup(at, sentMicros, bank, minHeight, asOf, answer));
    }

    private static List<Span> merged(int count, IntFunction<Span> outcomes) {
        var spans = new ArrayList<Span>();
        for (int i = 0; i < count; i++) {
            Span next = outcomes.apply(i);
            if (spans.isEmpty() || !spans.getLast().isContinuedBy(next)) spans.add(next);
            else spans.add(spans.removeLast().longerBy(1));
        }
        return spans;
    }

    /// An outcome that is missing or names another id is recorded as invalid, which no call of ours deserves.
    private Span span(JsonNode outcome, int serial) {
        if (!text(outcome, "id").equals(plan.id(bank, serial).toString())) return Span.open(serial, 1, Status.INVALID);
        Status status = Status.of(text(outcome, "status"));
        return new Span(
                serial,
                1,
                status == Status.REFUSED && !outcome.path("unused").asBoolean(false) ? Status.NOT_SENT : status,
                text(outcome, "reason"),
                outcome.path("height").asLong(0),
                outcome.path("index").asInt(0),
                outcome.path("replayed").asBoolean(false),
                // A receipt holds its certificate in full.
                outcome.path("certificate").isObject() ? Basis.COMMIT : basisOf(text(outcome, "certificate")));
    }

    static Basis basisOf(String certificate) {
        return certificate.isEmpty() ? Basis.NONE : Basis.labelled(certificate);
    }

    private String json(Plan.Transfer transfer) {
        return "{\"id\":\"" + transfer.id() + "\",\"from\":\"" + plan.spell(transfer.from()) + "\",\"to\":\""
                + plan.spell(transfer.to()) + "\",\"amount\":\"" + amount(transfer.minorUnits())
                + "\"}";
    }

    private String pathOf(int serial) {
        return TRANSFERS + "/" + plan.id(bank, serial);
    }

    private static String floor(long minHeight) {
        return minHeight == 0 ? "" : "min_height=" + minHeight + "&";
    }

    private static String claim(JsonNode read) {
        return text(read, "account") + " has " + text(read, "balance") + " at " + text(read, "height");
    }

    static String text(JsonNode object, String field) {
        return object.hasNonNull(field) ? object.get(field).asString() : "";
    }
}
