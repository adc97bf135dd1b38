package meridian.testkit.chaos.check;

import static meridian.testkit.chaos.history.Promise.ACCEPTED_IS_PAID;
import static meridian.testkit.chaos.history.Promise.BANKS_AGREE;
import static meridian.testkit.chaos.history.Promise.MESSAGE_ARRIVES;
import static meridian.testkit.chaos.history.Promise.WITHIN_ORIGINAL;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Header;

/// Demands a cause in the record for each rejected offer, cancelled return and lost message.
final class MessageFates {
    private static final long LIMIT_MICROS = 7_000_000;

    /// Between the ledger's clock and the recorder's.
    private static final long SKEW_MICROS = 500_000;

    /// As long as service may take to resume.
    private static final long AFTERMATH_MICROS = 10_000_000;

    /// An outage counts for no more of a return's wait, since a spare has noticed it by then.
    private static final long OUTAGE_MICROS = 3_600_000;

    private final Header header;
    private final Findings findings;
    private final List<Event> events = new ArrayList<>();
    private final List<Event.Harm> harms = new ArrayList<>();
    private final List<Event.Outage> outages = new ArrayList<>();
    private long endMicros = Long.MAX_VALUE;

    MessageFates(Header header, Findings findings) {
        this.header = header;
        this.findings = findings;
    }

    void learn(Event event) {
        switch (event) {
            case Event.Offer _, Event.CancelledReturn _, Event.Letter _ -> events.add(event);
            case Event.Harm harm -> harms.add(harm);
            case Event.Stall(long at, long late) -> harms.add(new Event.Harm(at, at - late, List.of(), false));
            case Event.Outage outage -> outages.add(outage);
            case Event.End(long at) -> endMicros = at;
            default -> {}
        }
    }

    /// @param service has found its gaps
    void check(Service service) {
        for (Event event : events) {
            if (event instanceof Event.Offer offer) check(offer, isUndisturbed(offer, service));
            if (!header.injectsFaults()) continue;
            if (event instanceof Event.CancelledReturn cancelled) check(cancelled);
            if (event instanceof Event.Letter letter) check(letter);
        }
    }

    private void check(Event.Offer offer, boolean isUndisturbed) {
        String status = offer.payerHeard();
        boolean isLate = status.equals("RJCTAB05") || status.equals("RJCTTM01");
        boolean hasCause = switch (status) {
            case "ACSC" -> offer.verdicts().contains("ACCP");
            case "RJCTMS03" -> offer.verdicts().contains("RJCT");
            case "RJCTAM05" -> offer.paidByAnother();
            default -> isLate && offer.endedMicros() - offer.sentMicros() >= LIMIT_MICROS - SKEW_MICROS;
        };
        findings.require(BANKS_AGREE, hasCause, () -> "a status with no cause: " + offer);
        boolean mayBeUnseen = isLate || status.equals("RJCTAM05");
        findings.require(
                BANKS_AGREE,
                offer.payeeHeard().isEmpty() ? mayBeUnseen : offer.payeeHeard().equals(status),
                () -> "the banks disagree: " + offer);
        if (isUndisturbed && !offer.ignored())
            findings.require(
                    ACCEPTED_IS_PAID,
                    !isLate,
                    () -> "with no fault, at " + findings.when(offer.sentMicros()) + ": " + offer);
    }

    /// The run's start counts as a fault, since gateways then begin to listen.
    private boolean isUndisturbed(Event.Offer offer, Service service) {
        long from = offer.sentMicros();
        long until = Math.min(offer.endedMicros(), from + LIMIT_MICROS);
        return header.injectsFaults()
                && from > AFTERMATH_MICROS
                && until < endMicros
                && harmsIn(from - AFTERMATH_MICROS, until).findAny().isEmpty()
                && !service.wasInterrupted(List.of(offer.payer(), offer.payee()), from, until);
    }

    private void check(Event.CancelledReturn cancelled) {
        long from = cancelled.sentMicros();
        long until = cancelled.atMicros();
        long uncounted = outages.stream()
                .mapToLong(outage -> Math.min(until, outage.atMicros()) - Math.max(from, outage.fromMicros()))
                .map(overlap -> Math.max(0, overlap - OUTAGE_MICROS))
                .sum();
        // An outage cuts a spare off from its writer, since members carry their calls.
        boolean lostAGateway = outages.stream().anyMatch(each -> each.fromMicros() < until && from < each.atMicros())
                || harmsIn(from - AFTERMATH_MICROS, until)
                        .anyMatch(harm -> harm.banks().contains(cancelled.bank()));
        findings.require(
                WITHIN_ORIGINAL,
                lostAGateway && until - from - uncounted >= LIMIT_MICROS,
                () -> "cancelled with no lost gateway, or before 7 s with a quorum: " + cancelled);
    }

    private void check(Event.Letter letter) {
        long lostDisks = harmsIn(letter.sentMicros(), letter.atMicros())
                .filter(harm -> harm.losesDisk() && !harm.banks().isEmpty())
                .count();
        findings.require(MESSAGE_ARRIVES, letter.taken() || lostDisks > 1, () -> "it never came: " + letter);
    }

    private Stream<Event.Harm> harmsIn(long fromMicros, long untilMicros) {
        return harms.stream().filter(harm -> harm.fromMicros() <= untilMicros && fromMicros <= harm.atMicros());
    }
}
