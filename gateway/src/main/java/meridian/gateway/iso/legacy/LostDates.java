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

/// Where release 5.0.0 may have paid the original of a copy that has a `TxId` and no date. It left its names on that
/// date, and nothing on the day of its stamp, so other dates are tried.
///
/// Senders use a `TxId` again. But nothing is paid before it is stamped, which rules out the uses of earlier days.
public final class LostDates {
    /// Each costs every such transaction two look-ups, until the switch to version 5 of the rules.
    private static final int DAYS_BEFORE_THE_STAMP = 31;

    /// No date is paid before its time, so these cost a fresh stamp nothing.
    private static final int DAYS_AFTER_THE_STAMP = 366;

    private LostDates() {}

    /// At most so many ids [#kinOf] gives.
    public static long kinToExpect(Identity identity, AgentView view) {
        return 2 * datesOf(identity, view).count();
    }

    static List<Kin> kinOf(Instruction sent, Payers payers) {
        Identity identity = sent.identity();
        List<LocalDate> dates = datesOf(identity, payers.view()).toList();
        if (dates.isEmpty()) return List.of();
        NameStem stem = new Kinship(sent, payers).byTxId();
        long sinceMs = identity.startOf(Identity.parsed(identity.dayOfStamp()).minusDays(1));
        List<Naming> namings = identity.hasUetr() ? List.of(Naming.TX_ID) : List.of(Naming.TX_ID, Naming.BOTH);
        var all = new ArrayList<Kin>();
        for (LocalDate date : dates) {
            long name = stem.name(stem.given().getFirst(), date.toString());
            for (Naming naming : namings)
                all.add(new Kin(SealNames.idOf(name + naming.ordinal(), sent.amount()), false, sinceMs, true));
        }
        return all;
    }

    /// Without the three days around the stamp, which [Kinship] has.
    private static Stream<LocalDate> datesOf(Identity identity, AgentView view) {
        CutOver.Fifth fifth = view.fifth();
        if (fifth != null && fifth.height() == 0) return Stream.empty();
        if (identity.isDated() || !Naming.of(identity).hasTxId || identity.isReturn()) return Stream.empty();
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
