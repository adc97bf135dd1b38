package meridian.testkit.load.check;

import java.util.List;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.traffic.FeedRead;
import meridian.testkit.load.traffic.TransferFields;

/// What each bank's feed must have said, as far as the bank read it.
final class ExpectedFeeds {
    private final List<FeedRead> read;
    private final long[] throughHeights;
    private final long[] entries;
    private final long[] digests;

    ExpectedFeeds(List<FeedRead> read, int banks) {
        this.read = read;
        throughHeights = new long[banks];
        entries = new long[banks];
        digests = new long[banks];
        for (FeedRead feed : read) throughHeights[feed.bank()] = feed.throughHeight();
    }

    /// Takes an applied transfer just after the model has made it.
    void add(long height, int index, TransferFields transfer, Model model) {
        if (read.isEmpty()) return;
        add(height, index, transfer, false, model);
        add(height, index, transfer, true, model);
    }

    private void add(long height, int index, TransferFields transfer, boolean isPayee, Model model) {
        long account = isPayee ? transfer.to : transfer.from;
        int bank = AccountId.bankOf(account);
        if (bank >= digests.length || height > throughHeights[bank]) return;
        long balance = model.balanceOf(account);
        if (balance == Model.NO_ACCOUNT) balance = FeedRead.UNKNOWN_BALANCE;
        else if (!isPayee && transfer.from == transfer.to) balance -= transfer.amount;
        entries[bank]++;
        digests[bank] = FeedRead.fold(digests[bank], height, index, transfer, isPayee, balance);
    }

    void compare(Findings findings) {
        for (FeedRead feed : read) {
            if (feed.entries() == entries[feed.bank()] && feed.digest() == digests[feed.bank()]) continue;
            findings.add(() -> "the " + feed.entries() + " entries in the feed of bank " + feed.bank() + " are not the "
                    + entries[feed.bank()] + " that its transfers make");
        }
    }
}
