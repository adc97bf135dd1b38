package meridian.testkit.chaos.traffic;

import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.RecordFolder;

/// The digest of a bank's debits and credits, whichever document lists them. It covers what the replay can tell:
/// transfers between two accounts, on the side of an account that the plan uses.
final class Postings {
    private final Spellings spellings;
    private long digest;

    /// One entry, with its fields as every document spells them.
    record Entry(
            String event, long height, int index, UUID id, String account, String other, long change, long balance) {}

    Postings(Spellings spellings) {
        this.spellings = spellings;
    }

    void add(Entry entry) {
        if (!entry.event().equals("transfer") || entry.account().equals(entry.other())) return;
        long account = spellings.account(entry.account()).key();
        if (Plan.isScripted(account)) return;
        long other = spellings.account(entry.other()).key();
        digest += Event.digestOf(
                entry.height(), entry.index(), entry.id(), account, other, entry.change(), entry.balance());
    }

    long amount(String text) {
        return RecordFolder.signed(text, spellings.decimals());
    }

    long digest() {
        return digest;
    }
}
