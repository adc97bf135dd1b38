package meridian.gateway.iso.legacy;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kin;
import meridian.gateway.iso.Kinship;
import meridian.gateway.iso.NameStem;
import meridian.gateway.iso.Naming;
import meridian.gateway.iso.Payers;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.SealNames;

/// Where an earlier release may have paid the original of a copy that has no date. It left its names on that date, and
/// nothing on the day of its stamp, so other dates are tried: near ones under every name, and far ones by the `TxId`.
///
/// Senders use a `TxId` again. But nothing is paid before it is stamped, which rules out the uses of earlier days.
public final class LostDates {
    /// Each costs every such transaction two look-ups, until the switch to version 5 of the rules.
    private static final int DAYS_BEFORE_THE_STAMP = 31;

    /// No date is paid before its time, so these cost a fresh stamp nothing.
    private static final int DAYS_AFTER_THE_STAMP = 366;

    /// A long weekend, and some slack.
    private static final int NEAR_DAYS_BEFORE = 7;

    private static final int NEAR_DAYS_AFTER = 31;

    private LostDates() {}

    /// At most so many ids [#kinOf] gives.
    public static long kinToExpect(Identity identity, AgentView view) {
        return datesOf(identity, view)
                .mapToLong(date -> isNear(date, identity) ? identity.kinOfADay() : 2)
                .sum();
    }

    static List<Kin> kinOf(Instruction sent, Payers payers) {
        Identity identity = sent.identity();
        List<LocalDate> dates = datesOf(identity, payers.view()).toList();
        if (dates.isEmpty()) return List.of();
        var kinship = new Kinship(sent, payers);
        long sinceMs = identity.startOf(Identity.parsed(identity.dayOfStamp()).minusDays(1));
        var all = new ArrayList<Kin>();
        List<String> near = dates.stream()
                .filter(date -> isNear(date, identity))
                .map(LocalDate::toString)
                .toList();
        for (Kin each : kinship.datedOn(near)) all.add(new Kin(each.id(), false, sinceMs, true));
        if (!Naming.of(identity).hasTxId) return all;
        NameStem stem = kinship.byTxId();
        List<Naming> namings = identity.hasUetr() ? List.of(Naming.TX_ID) : List.of(Naming.TX_ID, Naming.BOTH);
        for (LocalDate date : dates) {
            if (isNear(date, identity)) continue;
            long name = stem.name(stem.given().getFirst(), date.toString());
            for (Naming naming : namings)
                all.add(new Kin(SealNames.idOf(name + naming.ordinal(), sent.amount()), false, sinceMs, true));
        }
        return all;
    }

    private static boolean isNear(LocalDate date, Identity identity) {
        long days = date.toEpochDay() - Identity.parsed(identity.dayOfStamp()).toEpochDay();
        return days >= -NEAR_DAYS_BEFORE && days <= NEAR_DAYS_AFTER;
    }

    /// Without the three days around the stamp, which [Kinship] has.
    private static Stream<LocalDate> datesOf(Identity identity, AgentView view) {
        CutOver.Fifth fifth = view.fifth();
        if (fifth != null && fifth.height() == 0) return Stream.empty();
        if (identity.isDated() || identity.identifiers().isEmpty() || identity.isReturn()) return Stream.empty();
        LocalDate stamp = Identity.parsed(identity.dayOfStamp());
        LocalDate last = fifth == null
                ? view.lastDay()
                : AgentRegister.dayOf(fifth.timeMillis()).plusDays(1);
        if (!stamp.isAfter(AgentEntry.EARLIEST) || stamp.isAfter(last) || FormerKin.saysItIsNoCopy(identity))
            return Stream.empty();
        return Stream.concat(
                stamp.minusDays(DAYS_BEFORE_THE_STAMP).datesUntil(stamp.minusDays(1)),
                stamp.plusDays(2)
                        .datesUntil(stamp.plusDays(DAYS_AFTER_THE_STAMP + 1))
                        .takeWhile(date -> !date.isAfter(last)));
    }
}
