package meridian.replica.follower;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.FeedHead;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.FeedSection;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/// Reads the part of a bank's feed that the block log lacks, since its blocks have no COMMIT certificate.
final class EarlyFeedRead implements StateRead {
    private final Asker asker;
    private final long height;
    private final Follower follower;
    private final HistoryReads history;
    private List<ExecutedBlock> blocks = List.of();
    private @Nullable BankProof proof;

    EarlyFeedRead(Asker asker, long height, Follower follower, HistoryReads history) {
        this.asker = asker;
        this.height = height;
        this.follower = follower;
        this.history = history;
    }

    @Override
    public long minHeight() {
        return height;
    }

    @Override
    public boolean isExact() {
        return true;
    }

    @Override
    public void take(Ledger ledger) {
        if (ledger.roster().hasBank(asker.bank())) proof = ledger.proveBank(asker.bank());
        blocks = follower.uncertified();
    }

    @Override
    public void certified(Anchor anchor) {
        BankProof state = proof;
        if (state == null) fail();
        else history.inTurn(asker, () -> asker.answer(anchor, new Finding.EarlyFeed(page(state))));
    }

    @Override
    public void fail() {
        asker.unavailable();
    }

    private FeedPage page(BankProof state) {
        var sections = new ArrayList<FeedSection>();
        FeedHead start = state.state().feed();
        for (ExecutedBlock block : blocks.reversed()) {
            if (block.height() != start.height()) continue;
            FeedResults feeds = block.results().feeds();
            sections.addFirst(BlockFeeds.section(block.block().batches(), block.results(), state.bank()));
            start = feeds.extended().get(feeds.positionOf(state.bank())).before();
        }
        return new FeedPage(state.bank(), start, sections, new FeedPage.InState(state));
    }
}
