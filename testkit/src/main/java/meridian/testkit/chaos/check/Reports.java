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
import meridian.testkit.chaos.history.Plan;

/// Holds the final statuses of each payment order against each other, and against the money that it moved. It knows
/// an order by its bank and amount, so it trusts no id that a gateway derived.
final class Reports {
    private record Order(int bank, long number) {}

    private final Map<Order, List<Report>> reports = new HashMap<>();
    private final Map<Order, List<String>> payments = new HashMap<>();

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

    private static String flawIn(List<Report> told, List<String> paid) {
        List<Report> settled = told.stream().filter(Reports::isSettled).toList();
        Set<String> places = settled.stream().map(Report::place).collect(Collectors.toSet());
        if (!paid.containsAll(places)) return "ACSC without a payment";
        if (!places.containsAll(paid)) return "a payment without ACSC";
        for (Report one : settled) {
            if (isFlawed(one.wording())) return "ACSC for what cannot be paid";
            for (Report other : told) {
                String flaw = flawBetween(one, other);
                if (!flaw.isEmpty()) return flaw;
            }
        }
        return flawInOwners(told);
    }

    /// An id holds one content, whether it was paid or rejected. So one content at most gets anything but `AM05`
    /// under it, and always the same. Without a UETR the content is the whole message, and only the message that
    /// holds the first row's id is paid.
    private static String flawInOwners(List<Report> told) {
        List<Report> owners =
                told.stream().filter(report -> !report.code().equals("AM05")).toList();
        if (!told.isEmpty() && owners.stream().noneMatch(owner -> idOf(owner) == 0)) return "a duplicate of nothing";
        for (Report owner : owners) {
            for (Report other : told) {
                boolean isSame = owner.hasUetr()
                        ? owner.wording() == other.wording()
                        : owner.message().equals(other.message());
                if (idOf(owner) == 0 && !isSame && isSettled(other)) return "paid under another's id";
                if (idOf(owner) != idOf(other)) continue;
                if (isSame && !statusOf(owner).equals(statusOf(other))) return "a resend with another status";
                if (!isSame && !other.code().equals("AM05")) return "a duplicate that is not named";
            }
        }
        return "";
    }

    private static int idOf(Report report) {
        return report.hasUetr() ? 0 : rowOf(report);
    }

    private static String statusOf(Report report) {
        return String.join(" ", report.status(), report.code(), report.place());
    }

    /// Whatever else comes under a paid id is named as a duplicate. Without a UETR an id belongs to a place in the
    /// message.
    private static String flawBetween(Report settled, Report other) {
        boolean isSame = settled.wording() == other.wording();
        if (isSettled(other)) {
            if (isSame == settled.place().equals(other.place())) return "";
            return isSame ? "one transaction paid twice" : "one payment for two transactions";
        }
        if (isSame && (settled.hasUetr() || settled.message().equals(other.message()))) return "both ACSC and RJCT";
        if (other.code().equals("AM05")) return "";
        if (settled.hasUetr() || rowOf(settled) == rowOf(other)) return "a duplicate that is not named";
        return isSame ? "both ACSC and RJCT" : "";
    }

    private static int rowOf(Report report) {
        return report.message().indexOf(report.wording());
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
