package meridian.testkit.chaos.check;

import static meridian.testkit.chaos.history.Promise.NOT_LOST;
import static meridian.testkit.chaos.history.Promise.NOT_REORDERED;
import static meridian.testkit.chaos.history.Promise.NOT_REPEATED;
import static meridian.testkit.chaos.history.Promise.NO_OVERDRAFT;
import static meridian.testkit.chaos.history.Promise.READS_TRUE;
import static meridian.testkit.chaos.history.Promise.REFUSED_STAYS_OUT;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.testkit.chaos.history.Event.BalanceRead;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.chaos.history.Status;
import meridian.testkit.load.check.Balances;

/// Does the ledger's sums again from its exported transfers, and notes where each of our ids ended up. That takes
/// eight bytes for each id and for each account.
final class Replay {
    /// @param payer its slot among the plan's accounts, or negative, as is `payee`
    record Row(long place, Plan.Transfer transfer, int payer, int payee, String reason) {
        @Override
        public String toString() {
            return transfer + " " + Place.describe(place) + " " + reason;
        }
    }

    private final Plan plan;
    private final Spellings spellings;
    private final Sent sent;
    private final Listings listings;
    private final Reports reports;
    private final Findings findings;
    private final long[] balances;
    private final long[][] places;
    private final PriorityQueue<BalanceRead> reads = new PriorityQueue<>(Comparator.comparingLong(BalanceRead::height));
    private long lastPlace = Place.NONE;
    private long rows;

    Replay(
            Plan plan,
            Spellings spellings,
            Balances opening,
            Sent sent,
            Listings listings,
            Reports reports,
            Findings findings) {
        this.reports = reports;
        this.listings = listings;
        this.plan = plan;
        this.spellings = spellings;
        this.sent = sent;
        this.findings = findings;
        balances = opening.unpacked();
        places = new long[spellings.banks().size()][];
        Arrays.setAll(places, bank -> new long[sent.serials(bank)]);
        reads.addAll(sent.reads());
    }

    /// Reads `height,index,id,from,to,amount,status,reason`, on any thread.
    Row parse(String[] cells) {
        long place = Place.of(Long.parseLong(cells[0]), Integer.parseInt(cells[1]), Status.of(cells[6]));
        UUID id = UUID.fromString(cells[2]);
        if (!Place.isTransfer(place)) return new Row(place, new Plan.Transfer(id, 0, 0, 0), -1, -1, "");
        long from = spellings.account(cells[3]).key();
        long to = spellings.account(cells[4]).key();
        var transfer = new Plan.Transfer(id, from, to, RecordFolder.signed(cells[5], spellings.decimals()));
        return new Row(
                place, transfer, plan.accounts().slotOf(from), plan.accounts().slotOf(to), cells[7]);
    }

    void accept(Row row) {
        rows++;
        boolean ascends = Place.position(row.place()) > Place.position(lastPlace);
        findings.require(NOT_REORDERED, ascends, () -> "the export goes back at " + row);
        lastPlace = row.place();
        checkReadsBelow(Place.height(row.place()));

        UUID id = row.transfer().id();
        boolean isOurs = plan.isOurs(id) && note(id, row.place());
        if (isOurs && Place.isTransfer(row.place())) checkAgainstPlan(row);
        if (Place.status(row.place()) != Status.APPLIED) return;
        move(row);
        if (!plan.isOurs(id) && row.payer() >= 0 && row.payee() >= 0) reports.enter(row.place(), row.transfer());
    }

    void finish(Balances closing) {
        long[] closed = closing.unpacked();
        checkReadsBelow(Long.MAX_VALUE);
        for (int slot = 0; slot < balances.length; slot++) {
            long account = plan.accounts().keyAt(slot);
            long expected = balances[slot];
            int theirs = closing.accounts().slotOf(account);
            findings.require(
                    NO_OVERDRAFT,
                    theirs >= 0 && closed[theirs] == expected,
                    () -> plan.spell(account) + " does not close with its transfers' sum, " + expected);
        }
        for (int bank = 0; bank < places.length; bank++) checkRefusals(bank);
    }

    long placeOf(int bank, int serial) {
        return serial < places[bank].length ? places[bank][serial] : Place.NONE;
    }

    long rows() {
        return rows;
    }

    private boolean note(UUID id, long place) {
        int bank = Plan.bankOf(id);
        int serial = Plan.serialOf(id);
        boolean wasSent = sent.includes(bank, serial, !Place.isTransfer(place));
        long earlier = wasSent ? places[bank][serial] : Place.NONE;
        boolean isFirst = findings.require(
                NOT_REPEATED,
                wasSent && earlier == Place.NONE,
                () -> id + " is " + Place.describe(place)
                        + (wasSent ? " and " + Place.describe(earlier) : " but was never sent"));
        if (isFirst) places[bank][serial] = place;
        return isFirst;
    }

    private void checkAgainstPlan(Row row) {
        Plan.Transfer transfer = row.transfer();
        Plan.Transfer planned = plan.transfer(Plan.bankOf(transfer.id()), Plan.serialOf(transfer.id()));
        findings.require(NOT_LOST, planned.equals(transfer), () -> row + " was sent as " + planned);
        if (Place.status(row.place()) != Status.DECLINED) return;
        long balance = balances[plan.accounts().slotOf(planned.from())];
        findings.require(
                NO_OVERDRAFT,
                row.reason().equals("insufficient_funds") && balance < planned.minorUnits(),
                () -> row + " although the payer has " + spellings.format(Math.max(0, balance)));
    }

    private void move(Row row) {
        Plan.Transfer transfer = row.transfer();
        int payer = row.payer();
        int payee = row.payee();
        if (payer >= 0) {
            balances[payer] -= transfer.minorUnits();
            findings.require(
                    NO_OVERDRAFT, balances[payer] >= 0, () -> transfer + " overdraws " + plan.spell(transfer.from()));
        }
        if (payee >= 0) balances[payee] += transfer.minorUnits();
        if (payer == payee) return;
        long amount = transfer.minorUnits();
        UUID id = transfer.id();
        if (payer >= 0) listings.enter(row.place(), id, transfer.from(), transfer.to(), -amount, balances[payer]);
        if (payee >= 0) listings.enter(row.place(), id, transfer.to(), transfer.from(), amount, balances[payee]);
    }

    private void checkReadsBelow(long height) {
        while (!reads.isEmpty() && reads.element().height() < height) {
            BalanceRead read = reads.remove();
            long expected = balances[plan.accounts().slotOf(read.account())];
            findings.require(
                    READS_TRUE,
                    read.minorUnits() == expected,
                    () -> plan.spell(read.account()) + " had " + expected + ", not " + read);
        }
    }

    private void checkRefusals(int bank) {
        sent.refusedForGood(bank).stream().forEach(serial -> {
            long place = places[bank][serial];
            findings.require(
                    REFUSED_STAYS_OUT,
                    !Place.isTransfer(place),
                    () -> plan.id(bank, serial) + " of bank " + bank + ", serial " + serial + ", was refused but is "
                            + Place.describe(place));
        });
    }
}
