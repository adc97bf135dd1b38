package meridian.replica.follower;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.wire.Writable;
import meridian.replica.archive.Archive;
import meridian.replica.archive.OldBlocks;
import meridian.replica.follower.Findings.Found;
import meridian.replica.port.Platform;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.ChainView;
import meridian.replica.storage.OpenBlock;
import meridian.replica.storage.StoredBlock;
import meridian.replica.storage.Topics;
import org.jspecify.annotations.Nullable;

/// Answers questions about the past. For recent blocks the storage loop only reads; decoding and hashing happen on
/// the history loop, so that the live blocks never wait for them. Searches that need sealed blocks queue apart, so
/// a slow object store holds up no others.
final class HistoryReads {
    private static final int REPLIES_PER_SEARCH = 2;
    /// A small bank's page of sealed batches would otherwise span gigabytes, and come too late.
    private static final Duration PAGE_TIME = Duration.ofMillis(100);
    /// A question may name a batch that never comes.
    private static final Duration SEARCH_TIME = Duration.ofSeconds(2);

    // What a bank is charged, in about the bytes that are read: it can have 32 searches waiting, or 1,024 blocks.
    private static final int SEARCH_BYTES = 4 << 20;
    private static final int BLOCK_BYTES = 128 << 10;
    private static final int SHARE_BYTES = 32 * SEARCH_BYTES;

    private interface Reading {
        List<byte[]> from(ChainView chain, int maxBytes);
    }

    /// @param height the lowest that it may need
    /// @param missesNothing whether a finding from later heights alone shows that no earlier one is needed
    /// @param inOld finds the same among all blocks, on the archive's loop
    /// @param known an anchor that may spare looking for one
    private record Search(
            Asker asker,
            long height,
            Reading read,
            Function<List<OpenBlock>, Optional<Found>> find,
            Predicate<Found> missesNothing,
            @Nullable Supplier<Optional<Found>> inOld,
            @Nullable Anchor known) {
        Search(
                Asker asker,
                long height,
                Reading read,
                Function<List<OpenBlock>, Optional<Found>> find,
                @Nullable Anchor known) {
            this(asker, height, read, find, _ -> true, null, known);
        }
    }

    private final BlockStore store;
    private final Archive archive;
    private final Supplier<EpochChain> epochs;
    private final Loop decoding;
    private final int maxSearchBytes;
    private final OpenBlocks log;
    private final RecentFeeds feeds;
    private final SearchQueue recent;
    private final SearchQueue old;

    HistoryReads(Platform platform, Follower follower) {
        this.store = follower.blocks();
        this.archive = follower.archive();
        this.epochs = follower::epochs;
        this.decoding = platform.loop("history");
        this.maxSearchBytes = REPLIES_PER_SEARCH * follower.settings().replyBytes();
        this.log = new OpenBlocks(store);
        this.feeds = new RecentFeeds(decoding, RecentFeeds.MAX_BYTES);
        this.recent = new SearchQueue(store.loop(), SHARE_BYTES);
        this.old = new SearchQueue(store.loop(), SHARE_BYTES);
    }

    void storing(List<StoredBlock> blocks) {
        feeds.offer(blocks);
    }

    void chain(Asker asker, Question.Chain question) {
        int topic = Topics.chainOf(asker.bank());
        long from = question.afterHeight();
        submit(
                question,
                SEARCH_BYTES,
                new Search(
                        asker,
                        from,
                        (chain, maxBytes) -> chain.blocks().search(from, chain.newestHeight(), topic, maxBytes),
                        blocks -> Findings.chain(blocks, asker.bank(), question.afterSequence()),
                        found -> found.finding() instanceof Finding.Chain page
                                && page.links().getFirst().result().sequence() == question.afterSequence() + 1,
                        () -> oldChain(asker.bank(), question),
                        null));
    }

    /// @param extract gives what the asker may have of the block, on the loop that decodes it
    void extract(Asker asker, long height, Function<OpenBlock, Optional<Finding>> extract) {
        inBlock(
                asker,
                height,
                blocks -> blocks.stream()
                        .findFirst()
                        .flatMap(block -> extract.apply(block).map(finding -> new Found(block.height(), finding))));
    }

    void headerAt(Asker asker, Question.HeaderAt question) {
        inBlock(asker, question.height(), Findings::headerAt);
    }

    private void inBlock(Asker asker, long height, Function<List<OpenBlock>, Optional<Found>> find) {
        submit(
                idOf(asker),
                BLOCK_BYTES,
                new Search(
                        asker,
                        height,
                        (chain, _) -> chain.blocks().read(height, Math.min(height, chain.newestHeight()), 0),
                        find,
                        null));
    }

    void resultAt(Asker asker, Question.ResultAt question) {
        var found = new Found(question.height(), new Finding.ResultAt());
        submit(
                idOf(asker),
                BLOCK_BYTES,
                new Search(asker, question.height(), (_, _) -> List.of(), _ -> Optional.of(found), null));
    }

    /// @param state the bank's state at the anchor's height, where the feed ends for now
    void feed(Asker asker, long fromHeight, BankProof state, Anchor anchor) {
        var end = state.state().feed();
        if (end.height() < fromHeight) {
            var empty = new FeedPage(asker.bank(), end, List.of(), new FeedPage.InState(state));
            asker.answer(anchor, new Finding.Feed(empty));
            return;
        }
        decoding.post(() -> feeds.page(fromHeight, state)
                .ifPresentOrElse(
                        page -> asker.answer(anchor, new Finding.Feed(page)),
                        () -> searchFeed(asker, fromHeight, state, anchor)));
    }

    /// Runs work that costs about as much as a search, in the bank's turn and off the execution loop.
    void inTurn(Asker asker, Runnable work) {
        store.loop()
                .post(() -> recent.add(
                        asker,
                        idOf(asker),
                        SEARCH_BYTES,
                        done -> decoding.post(() -> {
                            work.run();
                            store.loop().post(done);
                        })));
    }

    private void searchFeed(Asker asker, long fromHeight, BankProof state, Anchor anchor) {
        var end = state.state().feed();
        int topic = Topics.feedOf(asker.bank());
        submit(
                idOf(asker),
                SEARCH_BYTES,
                new Search(
                        asker,
                        fromHeight,
                        (chain, maxBytes) -> chain.blocks().search(fromHeight, end.height(), topic, maxBytes),
                        blocks -> Findings.feed(
                                blocks, fromHeight, state, anchor.commit().height()),
                        anchor));
    }

    private static Writable idOf(Asker asker) {
        return out -> out.u64(asker.queryId());
    }

    /// A bank that was idle asks from an old height, and all that it needs is recent. So the log is tried first.
    private void submit(Writable topic, int bytes, Search search) {
        Asker asker = search.asker;
        Runnable inOld = () -> old.add(asker, topic, bytes, done -> searchOld(search, done));
        store.loop()
                .post(() -> recent.add(asker, topic, bytes, done -> {
                    if (archive.isOld(search.height)) probeLog(search, inOld, done);
                    else searchLog(search, asker::unavailable, done);
                }));
    }

    private void probeLog(Search search, Runnable otherwise, Runnable done) {
        findInLog(search, 0, first -> {
            if (first.filter(search.missesNothing).isPresent()) {
                searchLog(search, otherwise, done);
            } else {
                otherwise.run();
                done.run();
            }
        });
    }

    private void searchLog(Search search, Runnable otherwise, Runnable done) {
        findInLog(search, maxSearchBytes, found -> {
            if (!answer(search, found, log.chain())) otherwise.run();
            done.run();
        });
    }

    private void findInLog(Search search, int maxBytes, Consumer<Optional<Found>> then) {
        List<OpenBlock> blocks =
                search.read.from(log.chain(), maxBytes).stream().map(log::open).toList();
        decoding.post(() -> {
            Optional<Found> found = search.find.apply(blocks);
            store.loop().post(() -> then.accept(found));
        });
    }

    private void searchOld(Search search, Runnable done) {
        archive.loop().post(() -> {
            Optional<Found> found = search.inOld != null
                    ? search.inOld.get()
                    : search.find.apply(search.read.from(archive.chain(), maxSearchBytes).stream()
                            .map(OpenBlock::new)
                            .toList());
            if (!answer(search, found, archive.chain())) search.asker.unavailable();
            store.loop().post(done);
        });
    }

    private Optional<Found> oldChain(int bank, Question.Chain question) {
        OldBlocks blocks = archive.blocks();
        int topic = Topics.chainOf(bank);
        long newestHeight = archive.chain().newestHeight();
        long startNanos = decoding.nanoTime();
        var page = new ChainPage(question.afterSequence());
        for (long height = blocks.nextAbout(topic, question.afterHeight()); height <= newestHeight; ) {
            OldBlocks.Stretch stretch = blocks.batchesOf(bank, height);
            if (stretch == null) break;
            page.add(stretch.batches());
            Duration allowed = page.isEmpty() ? SEARCH_TIME : PAGE_TIME;
            if (page.isFull() || decoding.nanoTime() - startNanos > allowed.toNanos()) break;
            height = blocks.nextAbout(topic, stretch.lastHeight() + 1);
        }
        return page.proved(height -> Optional.ofNullable(blocks.read(height)).map(OpenBlock::new));
    }

    private boolean answer(Search search, Optional<Found> found, ChainView chain) {
        if (found.isEmpty()) return false;
        long height = found.get().height();
        Finding finding = found.get().finding();
        Optional<Anchor> anchor = Optional.ofNullable(search.known)
                .filter(known -> known.commit().height() == height)
                .or(() -> finding instanceof Finding.BatchAt || finding instanceof Finding.OperationAt
                        ? chain.bestAnchor(height, epochs.get())
                        : chain.anchor(height, epochs.get()));
        anchor.ifPresent(proof -> search.asker.answer(proof, finding));
        return anchor.isPresent();
    }
}
