package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.gateway.queue.QueuePage;
import meridian.protocol.operation.Outcome;
import meridian.testkit.invariant.Placement;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.jspecify.annotations.Nullable;

/// A payer with two gateways on two disks, under version 5 of the rules. Each payment is named by its amount.
final class QueueScene {
    static final Verdict QUEUED = Verdict.pending("queued");

    final Correspondents banks = new Correspondents(5);
    final Consortium consortium = banks.consortium;
    final BankSystems systems = banks.systems;
    final SimGateway first = banks.payer;
    final SimGateway second = consortium.bank(0).addSpare();

    /// The amounts that the payee's system has been offered, in their order.
    final List<Long> shown = new ArrayList<>();

    QueueScene() {
        systems.letPaymentsWait();
        consortium.runFor(ofSeconds(1));
        systems.standBy(first);
        systems.standBy(second);
    }

    long nowMs() {
        return consortium.chain().commitAt(consortium.height()).timeMillis();
    }

    String notUrgent(long amount) {
        return with(amount, "<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><SvcLvl><Cd>NURG</Cd></SvcLvl></PmtTpInf>");
    }

    String dueIn(long amount, Duration time) {
        return with(
                amount, "<IntrBkSttlmDt>%s</IntrBkSttlmDt><SttlmTmReq><FrTm>%s</FrTm></SttlmTmReq>".formatted((Object[])
                                in(time).toString().split("T", -1)));
    }

    String notUrgentFor(long amount, Duration time) {
        return notUrgent(amount)
                .replace("<DbtrAcct>", "<AddtlDtTm><XpryDtTm>%s</XpryDtTm></AddtlDtTm><DbtrAcct>".formatted(in(time)));
    }

    Verdict send(SimGateway at, long amount, String xml) {
        return banks.send(at, offerOf(amount), xml);
    }

    /// From now on the payee's system gives these verdicts: empty accepts, and null is silence.
    void payeeAnswers(LongFunction<@Nullable String> verdicts) {
        poll(0, verdicts);
    }

    private void poll(long ack, LongFunction<@Nullable String> verdicts) {
        systems.poll(banks.payee, ack, ofSeconds(5), page -> {
            for (Delivery each : page.messages()) {
                if (!(each instanceof Delivery.Offered offer)) continue;
                shown.add(offer.amount());
                String code = verdicts.apply(offer.amount());
                if (code != null) systems.judge(banks.payee, offer.ticket(), code);
            }
            consortium.after(ofMillis(1), () -> poll(page.ack(), verdicts));
        });
    }

    /// Null while its id is unused.
    @Nullable
    Outcome outcomeOf(long amount) {
        Placement placed =
                consortium.checker().banks().placementOf(0, offerOf(amount).id());
        return placed == null ? null : placed.outcome();
    }

    Outcome awaitOutcome(long amount) {
        consortium.await("the end of " + amount, () -> outcomeOf(amount) != null);
        return requireNonNull(outcomeOf(amount));
    }

    /// By amount, what each waits for.
    Map<Long, String> listed(SimGateway at) {
        var reasons = new TreeMap<Long, String>();
        page(at).items().forEach(item -> reasons.put(item.terms().amount(), item.reason()));
        return reasons;
    }

    QueuePage page(SimGateway at) {
        return banks.await(then -> systems.listQueue(at, then));
    }

    String pacs009(long amount) {
        return systems.pacs009(offerOf(amount), PAYEE, amount);
    }

    private String with(long amount, String more) {
        return systems.pacs008(offerOf(amount), PAYEE, amount).replace("<DbtrAcct>", more + "<DbtrAcct>");
    }

    private Instant in(Duration time) {
        return Instant.ofEpochMilli(nowMs()).plus(time);
    }
}
