package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import meridian.client.Await;
import meridian.client.Status;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Verdict;
import meridian.gateway.iso.legacy.EarlierPayments;
import meridian.gateway.limit.Spender;
import meridian.gateway.payer.CallPart.Slot;
import meridian.gateway.payer.Lots.Want;
import meridian.gateway.payer.PaymentState.Goal;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.shard.Convoy;
import meridian.gateway.shard.Shard;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Runs one bank's [PaymentMachine]s on one thread. It asks the question of each state that one enters, and answers the
/// calls that wait for it.
final class PayerShard implements Shard.Worker<Runnable> {
    /// After a transaction's deadline, for the cancel to be certified.
    private static final Duration LAST_WORD = Duration.ofSeconds(5);

    /// For the message of a pacs.009 to be saved, however short the call.
    private static final Duration LEAST_TELLING = Duration.ofSeconds(1);

    private static final PaymentEvent GO_ON = new PaymentEvent.GoOn();

    /// Two transactions that agree in all of this have one fate, so the second joins the first's machine.
    private record Sameness(
            UUID id,
            Hash content,
            Class<?> decision,
            boolean isFlagged,
            @Nullable AccountId from,
            int payee,
            @Nullable Obstacle obstacle,
            Await await,
            @Nullable Spender spender) {
        /// These two tell nearly all apart.
        @Override
        public int hashCode() {
            return 31 * id.hashCode() + content.hashCode();
        }

        static Sameness of(PaymentPlan plan, PayTerms terms) {
            Instruction sent = plan.sent();
            return new Sameness(
                    plan.decision().id(),
                    sent.content(),
                    plan.decision().getClass(),
                    sent.identity().isFlagged(),
                    sent.from(),
                    requireNonNull(plan.text()).payee(),
                    sent.obstacle(),
                    terms.await(),
                    terms.spender());
        }
    }

    private final Shard<Runnable> shard;
    private final LedgerErrands ledger;
    private final LimitErrands limits;
    private final OfferErrands offers;
    private final Convoy<OpenPayment> convoy;
    private final MessageTally tally;
    private final Map<Object, OpenPayment> joinable = new HashMap<>();
    private final SequencedSet<OrderedFile> movedFiles = new LinkedHashSet<>();

    PayerShard(Loop loop, EarlierPayments earlier, MessageTally tally, PaymentLog log) {
        this.tally = tally;
        shard = new Shard<>(loop, this);
        ledger = new LedgerErrands(shard, earlier, this::step);
        convoy = new Convoy<>(loop, held -> {
            held.forEach(each -> ledger.want(Want.SUBMISSION, each));
            ledger.flush();
        });
        limits = new LimitErrands(loop, ledger);
        offers = new OfferErrands(log, (payment, event) -> shard.send(() -> step(payment, event)));
    }

    /// Any thread may call it.
    void send(CallPart part) {
        shard.send(() -> admit(part));
    }

    @Override
    public void take(Runnable event) {
        event.run();
    }

    @Override
    public void flush() {
        do {
            while (!movedFiles.isEmpty()) movedFiles.removeFirst().advance(ledger, this::step);
            limits.flush();
        } while (ledger.flush());
        offers.flush();
    }

    private void admit(CallPart part) {
        if (part.terms.outlivesCall())
            part.deadline = shard.after(part.terms.endNanos() - shard.loop().nanoTime(), () -> endCall(part, true));
        OrderedFile file = part.terms.way() instanceof PayWay.Unasked unasked && unasked.isFile()
                ? new OrderedFile(part, unasked.turn())
                : null;
        if (file != null) movedFiles.add(file);
        begin(part.slots, part.terms, new Cohort(file));
        part.call.partTaken();
    }

    private void begin(List<Slot> slots, PayTerms terms, Cohort cohort) {
        List<OpenPayment> begun = new ArrayList<>(slots.size());
        for (Slot slot : slots) {
            Object key = terms.outlivesCall() ? Sameness.of(slot.plan, terms) : null;
            OpenPayment same = key == null ? null : joinable.get(key);
            if (same != null) {
                same.join(slot);
                continue;
            }
            var payment = new OpenPayment(slot, cohort);
            payment.key = key;
            if (key != null) joinable.put(key, payment);
            cohort.add();
            begun.add(payment);
        }
        if (terms.way() instanceof PayWay.ByOffer way && !begun.isEmpty()) {
            var texts = new ArrayList<byte[]>(begun.size());
            for (OpenPayment each : begun)
                texts.add(requireNonNull(each.plan.text()).xml());
            cohort.release = way.parts().allowance().tryHold(texts).orElse(null);
            if (begun.size() > 1) begun = firstOfEachId(begun);
        }
        for (OpenPayment each : begun) start(each, GO_ON);
    }

    /// The others follow them, so that of two with one id the earlier is offered.
    private static List<OpenPayment> firstOfEachId(List<OpenPayment> payments) {
        var firsts = new ArrayList<OpenPayment>(payments.size());
        var byId = new HashMap<UUID, OpenPayment>();
        for (OpenPayment each : payments) {
            OpenPayment first = byId.putIfAbsent(each.machine.id(), each);
            if (first == null) firsts.add(each);
            else if (first.followers.isEmpty()) first.followers = new ArrayList<>(List.of(each));
            else first.followers.add(each);
        }
        return firsts;
    }

    private void start(OpenPayment payment, PaymentEvent how) {
        if (payment.terms.way() instanceof PayWay.ByOffer way && payment.cohort.hasRoom()) {
            long leftMs = way.parts()
                    .offers()
                    .leftMs(requireNonNull(payment.plan.text()).latestMs());
            long lifeNanos = TimeUnit.MILLISECONDS.toNanos(Math.clamp(leftMs, 0, Integer.MAX_VALUE));
            long lastNanos = shard.loop().nanoTime() + lifeNanos + LAST_WORD.toNanos();
            if (lastNanos - payment.endNanos > 0) payment.endNanos = lastNanos;
        }
        step(payment, how);
    }

    /// A defect in one payment fails only the calls that wait for it.
    private void step(OpenPayment payment, PaymentEvent event) {
        PaymentState from = payment.state;
        try {
            payment.state = payment.machine.next(from, event);
            ask(payment);
        } catch (RuntimeException e) {
            payment.state = new PaymentState.Broken(e);
        }
        OrderedFile file = payment.cohort.file;
        if (file != null) {
            file.moved(payment, from, event);
            movedFiles.add(file);
        }
        if (payment.state instanceof PaymentState.Ended(Settlement settlement)) end(payment, settlement);
        else if (payment.state instanceof PaymentState.Broken(RuntimeException cause)) fail(payment, cause);
    }

    private void ask(OpenPayment payment) {
        switch (payment.state) {
            case PaymentState.Glancing glance -> ledger.want(glance.isLocal() ? Want.LOCAL_GLANCE : Want.LOOK, payment);
            case PaymentState.Looking(Goal goal) ->
                ledger.want(goal == Goal.GIVE_UP ? Want.NEWEST_LOOK : Want.LOOK, payment);
            case PaymentState.Searching _ -> ledger.want(Want.SEARCH, payment);
            case PaymentState.Fetching fetching -> ledger.fetch(payment, fetching.ids());
            case PaymentState.Doubting(Settlement paid) -> ledger.readKeptMark(payment, paid.id());
            case PaymentState.Counting _ -> limits.want(payment);
            case PaymentState.Confirming _ -> ledger.want(Want.ROSTER, payment);
            case PaymentState.Asking asking -> offers.offer(payment, asking);
            case PaymentState.Saving saving -> offers.save(payment, saving);
            case PaymentState.Submitted _ -> {
                if (payment.cohort.file == null) submit(payment);
            }
            case PaymentState.Closing _ -> ledger.want(Want.CLOSING, payment);
            case PaymentState.Telling(Settlement paid) -> {
                forget(payment);
                offers.settled(payment, paid);
                offers.tell(payment, paid);
            }
            case PaymentState.Ended(Settlement settlement) -> offers.settled(payment, settlement);
            case PaymentState.New _, PaymentState.Behind _, PaymentState.Broken _ -> {}
        }
    }

    /// Only what has waited for its payee anyway waits for the convoy too.
    private void submit(OpenPayment payment) {
        if (payment.machine.isResent()) ledger.want(Want.RESUBMISSION, payment);
        else if (!(payment.terms.way() instanceof PayWay.ByOffer && convoy.holds(payment)))
            ledger.want(Want.SUBMISSION, payment);
    }

    /// A resend that has joined has its own time and may have a later deadline, so it begins anew rather than share
    /// what a lack of time has left pending.
    private void end(OpenPayment payment, Settlement settlement) {
        close(payment);
        count(payment, settlement);
        LimitErrands.ended(payment, settlement);
        boolean isLeftPending = settlement.answer().status() == Status.PENDING
                && !settlement.answer().reason().equals(Settlement.NOT_SAVED);
        for (Slot slot : payment.slots) {
            PayTerms terms = slot.part().terms;
            if (slot.hasBegunIt) slot.answer(settlement, payment.machine.verdict());
            else if (isLeftPending || lacksItsNames(slot, payment, settlement))
                begin(List.of(slot), terms, new Cohort(null));
            else slot.answer(settlement.asReplay(), payment.machine.verdict());
        }
    }

    /// A rejection has not taken the name of a resend that came in another message.
    private static boolean lacksItsNames(Slot joined, OpenPayment payment, Settlement settlement) {
        Identity its = joined.plan.sent().identity();
        return Verdict.of(settlement.answer()).isRejection()
                && its.isBridgedByItsMessage()
                && !its.messageId().equals(payment.sent().identity().messageId());
    }

    /// An outcome counts where it was brought about, and whatever is left open counts each time.
    private void count(OpenPayment payment, Settlement settlement) {
        if (settlement.answer().replayed()) return;
        int payee = payment.payeeBy(settlement.stored());
        boolean isKnown = payment.terms.gateway().roster().hasBank(payee);
        tally.sent(isKnown ? payee : MessageTally.OTHER_BANKS, Verdict.of(settlement.answer()));
    }

    private void fail(OpenPayment payment, RuntimeException cause) {
        close(payment);
        for (Slot slot : payment.slots) {
            slot.part().call.fail(cause);
            slot.answer(Settlement.underWay(payment.machine.id()), null);
        }
    }

    private void close(OpenPayment payment) {
        forget(payment);
        payment.machine.withdraw();
        payment.cohort.ended();
        for (OpenPayment each : payment.followers)
            start(each, payment.machine.hasActed() ? new PaymentEvent.Conclude() : GO_ON);
    }

    private void forget(OpenPayment payment) {
        if (payment.key != null) joinable.remove(payment.key);
        payment.key = null;
    }

    /// The payments go on, and keep nothing of the call.
    private void endCall(CallPart part, boolean mayProlong) {
        boolean isProlonged = false;
        for (Slot slot : part.slots) {
            OpenPayment payment = slot.payment;
            if (payment == null) continue;
            if (mayProlong && payment.state instanceof PaymentState.Telling) {
                isProlonged = true;
                continue;
            }
            payment.slots.remove(slot);
            slot.answer(soFar(payment, slot), payment.machine.verdict());
        }
        if (isProlonged) part.deadline = shard.after(LEAST_TELLING, () -> endCall(part, false));
    }

    private static Settlement soFar(OpenPayment payment, Slot slot) {
        PayTerms terms = slot.part().terms;
        Settlement known = payment.state instanceof PaymentState.Telling(Settlement paid)
                ? paid
                : terms.finals().keep(slot.plan.sent(), Settlement.underWay(payment.machine.id()));
        return terms.way().untold(known);
    }
}
