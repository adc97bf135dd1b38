package meridian.replica.follower;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.FeedPage;
import meridian.replica.follower.Findings.Found;
import meridian.replica.port.Platform;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.Topics;
import org.jspecify.annotations.Nullable;

/// Answers questions about the past from the block log, one at a time and with the banks taking turns. The storage
/// loop only reads; decoding and hashing happen on the history loop, so that the live blocks never wait for them.
///
/// A gateway gives up on a question and asks it again. If searches for the old copies came first, every answer would be
/// too late for as long as it kept asking. So a repeat takes the place of its waiting copy, and nothing waits long.
final class HistoryReads {
    private static final int REPLIES_PER_SEARCH = 2;
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    // What a bank is charged, in about the bytes that are read: it can have 32 searches waiting, or 1,024 blocks.
    private static final int SEARCH_BYTES = 4 << 20;
    private static final int BLOCK_BYTES = 128 << 10;
    private static final int SHARE_BYTES = 32 * SEARCH_BYTES;

    /// @param known an anchor that may spare looking for one
    private record Search(
            Asker asker,
            Supplier<List<byte[]>> read,
            Function<List<byte[]>, Optional<Found>> find,
            @Nullable Anchor known) {}

    /// Only a gateway's own copy of its chain asks for it, so an equal question about that is a repeat. Any other may
    /// be another caller's, and is a repeat only under the same id.
    private record Asked(Peer.Gateway gateway, Object topic) {}

    private final BlockStore store;
    private final Loop decoding;
    private final int maxSearchBytes;
    private final Mailbox<Integer> turns;
    private final Map<Asked, Search> waiting = new HashMap<>();
    private boolean searching;

    HistoryReads(Platform platform, BlockStore store, FollowerSettings settings) {
        this.store = store;
        this.decoding = platform.loop("history");
        this.maxSearchBytes = REPLIES_PER_SEARCH * settings.replyBytes();
        this.turns = new Mailbox<>(store.loop(), SHARE_BYTES, MAX_WAIT);
    }

    void chain(Asker asker, Question.Chain question) {
        int topic = Topics.chainOf(asker.bank());
        submit(
                question,
                SEARCH_BYTES,
                new Search(
                        asker,
                        () -> store.log().search(question.afterHeight(), store.newestHeight(), topic, maxSearchBytes),
                        records -> Findings.chain(records, asker.bank(), question.afterSequence()),
                        null));
    }

    void batchAt(Asker asker, Question.BatchAt question) {
        submit(
                asker.queryId(),
                BLOCK_BYTES,
                new Search(
                        asker,
                        () -> store.log().read(question.height(), Math.min(question.height(), store.newestHeight()), 0),
                        records -> Findings.batchAt(records, question.index()),
                        null));
    }

    void resultAt(Asker asker, Question.ResultAt question) {
        var found = new Found(question.height(), new Finding.ResultAt());
        submit(asker.queryId(), BLOCK_BYTES, new Search(asker, List::of, _ -> Optional.of(found), null));
    }

    /// @param state the bank's state at the anchor's height, where the feed ends for now
    void feed(Asker asker, long fromHeight, BankProof state, Anchor anchor) {
        var end = state.state().feed();
        if (end.height() < fromHeight) {
            var empty = new FeedPage(asker.bank(), end, List.of(), new FeedPage.InState(state));
            asker.answer(anchor, new Finding.Feed(empty));
            return;
        }
        submit(
                asker.queryId(),
                SEARCH_BYTES,
                new Search(
                        asker,
                        () -> store.log().search(fromHeight, end.height(), Topics.feedOf(asker.bank()), maxSearchBytes),
                        records -> Findings.feed(
                                records, fromHeight, state, anchor.commit().height()),
                        anchor));
    }

    private void submit(Object topic, int bytes, Search search) {
        Asker asker = search.asker();
        var asked = new Asked(asker.gateway(), topic);
        store.loop().post(() -> {
            Search repeated = waiting.put(asked, search);
            if (repeated != null) repeated.asker().superseded();
            else if (!turns.add(asker.bank(), bytes, () -> start(take(asked)), () -> decline(asked))) decline(asked);
            startNext();
        });
    }

    private Search take(Asked asked) {
        return requireNonNull(waiting.remove(asked));
    }

    private void decline(Asked asked) {
        take(asked).asker().unavailable();
    }

    private void startNext() {
        while (!searching && !turns.isEmpty()) turns.runNext();
    }

    private void start(Search search) {
        searching = true;
        List<byte[]> records = search.read().get();
        decoding.post(() -> {
            Optional<Found> found = search.find().apply(records);
            store.loop().post(() -> {
                found.ifPresentOrElse(result -> answer(search, result), search.asker()::unavailable);
                searching = false;
                startNext();
            });
        });
    }

    private void answer(Search search, Found found) {
        Optional.ofNullable(search.known())
                .filter(anchor -> anchor.commit().height() == found.height())
                .or(() -> store.anchor(found.height()))
                .ifPresentOrElse(anchor -> search.asker().answer(anchor, found.finding()), search.asker()::unavailable);
    }
}
