package meridian.testkit.chaos.check;

import static meridian.testkit.chaos.history.Promise.STATUS_TRUE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.protocol.operation.AccountId;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Report;
import meridian.testkit.chaos.history.Event.Wording;
import meridian.testkit.chaos.history.Header;
import meridian.testkit.chaos.history.Plan;

/// Holds the final statuses of each payment order against each other, and against the money that it moved. It knows
/// an order by its bank and amount, so it trusts no id that a gateway derived.
final class Reports {
    private record Order(int bank, long number) {}

    private final Map<Order, List<Report>> reports = new HashMap<>();
    private final Map<Order, List<String>> payments = new HashMap<>();

    /// Gateways of an earlier release reject other wordings of what has paid, and only a run with faults has none.
    private final boolean keepsBooks;

    Reports(Header header) {
        keepsBooks = header.injectsFaults();
    }

    void learn(Event event) {
        if (!(event instanceof Report report) || report.status().equals("PDNG")) return;
        reports.computeIfAbsent(new Order(report.bank(), report.order()), _ -> new ArrayList<>())
                .add(report);
    }

    /// A transfer that applied between two of the plan's accounts, under no id of the plan.
    void enter(long place, Plan.Transfer transfer) {
        var order = new Order(AccountId.bankOf(transfer.from()), transfer.minorUnits());
        payments.computeIfAbsent(order, _ -> new ArrayList<>()).add(Place.height(place) + "/" + Place.index(place));
        reports.putIfAbsent(order, new ArrayList<>());
    }

    void check(Findings findings) {
        reports.forEach((order, told) -> {
            List<String> paid = payments.getOrDefault(order, List.of());
            String flaw = flawIn(told, paid);
            findings.require(
                    STATUS_TRUE,
                    flaw.isEmpty(),
                    () -> "%s: %s was paid at %s, and told %s"
                            .formatted(
                                    flaw,
                                    order,
                                    paid,
                                    told.stream()
                                            .map(Reports::describe)
                                            .distinct()
                                            .toList()));
        });
    }

    private String flawIn(List<Report> all, List<String> paid) {
        List<Report> told = all.stream().filter(each -> !isHeld(each)).toList();
        for (Report held : all.stream().filter(Reports::isHeld).toList()) {
            if (paid.isEmpty()) return "held behind nothing";
            if (told.stream().anyMatch(each -> isSettled(each) && each.wording() == held.wording()))
                return "a resend with another status";
        }
        List<Report> settled = told.stream().filter(Reports::isSettled).toList();
        Set<String> places = settled.stream().map(Report::place).collect(Collectors.toSet());
        if (!paid.containsAll(places)) return "ACSC without a payment";
        if (!places.containsAll(paid)) return "a payment without ACSC";
        if (paid.size() > 1) return "one id paid twice";
        if (settled.stream().anyMatch(one -> isFlawed(one.wording()))) return "ACSC for what cannot be paid";
        boolean isRefunded = told.stream().anyMatch(one -> !isSettled(one) && one.wording() != Wording.OTHER_CURRENCY);
        if (keepsBooks && isRefunded && !paid.isEmpty()) return "refunded and paid";
        return flawInOwners(told);
    }

    /// An order has one id, which holds one wording, paid or rejected, or else the rejection of twins. So at most one
    /// wording gets anything but `AM05`, and always the same. A twin only repeats what it got alone.
    private static String flawInOwners(List<Report> told) {
        List<Report> owners =
                told.stream().filter(report -> !report.code().equals("AM05")).toList();
        List<Report> heldByTwins = told.stream()
                .filter(report ->
                        report.code().equals("AM05") && !report.place().isEmpty())
                .toList();
        if (owners.isEmpty()) {
            if (heldByTwins.stream().map(Report::place).distinct().count() > 1) return "one id rejected twice";
            return told.isEmpty() || heldByTwins.stream().anyMatch(Reports::isTwin) ? "" : "a duplicate of nothing";
        }
        if (!heldByTwins.isEmpty()) return "an id that twins used up has another status";
        if (owners.stream().allMatch(Reports::isTwin)) return "a twin that is not named as a duplicate";
        Report owner = owners.getFirst();
        for (Report other : told) {
            if (owner.wording() != other.wording()) {
                if (!other.code().equals("AM05")) return "a duplicate that is not named";
            } else if (!statusOf(owner).equals(statusOf(other))) {
                return "a resend with another status";
            }
        }
        return "";
    }

    private static boolean isHeld(Report report) {
        return report.status().equals(Report.HELD);
    }

    private static boolean isTwin(Report report) {
        return !report.hasUetr() && report.message().size() > 1;
    }

    private static String statusOf(Report report) {
        return String.join(" ", report.status(), report.code(), report.place());
    }

    private static boolean isFlawed(Wording wording) {
        return wording == Wording.NO_CREDITOR || wording == Wording.OTHER_CURRENCY;
    }

    private static boolean isSettled(Report report) {
        return report.status().equals("ACSC");
    }

    private static String describe(Report report) {
        return "%s in %s: %s".formatted(report.wording(), report.message(), statusOf(report));
    }
}
