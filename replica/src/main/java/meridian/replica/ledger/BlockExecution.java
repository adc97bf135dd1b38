package meridian.replica.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.WindowClock;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.proof.BatchResult.Verdict;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.FeedEntries;
import meridian.protocol.proof.FeedHead;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.History;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.proof.ProvenBlock;
import meridian.protocol.proof.ResultsSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Writable;
import meridian.replica.ledger.rules.Banks;
import meridian.replica.ledger.rules.Law;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.Rehash;
import meridian.replica.membership.MembershipState;
import org.jspecify.annotations.Nullable;

/// One block's passage through the state, in three steps: [#apply], [#seal] and [#prove].
final class BlockExecution {
    /// The hashed results, which need only a commit to be proofs.
    record Sealed(ResultsSummary summary, Merkle batchTree, FeedResults feeds) {}

    /// Finding this many bytes' accounts takes up to 0.8 ms, which pays for waking a thread and waiting for it.
    private static final int BYTES_PER_PART = 256_000;

    private static final int MAX_PARTS = 32;
    /// Digesting their feed entries takes about 0.1 ms.
    private static final int OPERATIONS_PER_OFFER = 1024;

    private final State state;
    private final Banks banks;
    private final Block block;
    private final Parallel parallel;
    private final FeedDigests digests;
    private final FeedEntries entries;
    /// Its steps have [#entries] and [#digests] to themselves, until [#seal].
    private final Handoff feeds;
    private final MembershipState before;
    private final Law law;

    private final List<BlockResults.OfBatch> stored = new ArrayList<>();
    private final List<BatchResult> results = new ArrayList<>();
    private final byte[] leaves;
    private Effects effects = Effects.NONE;
    private int nextIndex;
    /// The digest of each bank's feed entries, or null where it has none. Empty until all entries are in.
    private final List<@Nullable Hash> entriesByBank = new ArrayList<>();

    BlockExecution(State state, Block block, Parallel parallel, FeedDigests digests) {
        this.state = state;
        this.banks = state.banks();
        this.block = block;
        this.parallel = parallel;
        this.digests = digests;
        this.before = state.membership();
        this.law = new Law(
                before.rules().at(block.height()),
                before.guardsMoneyAt(block.height()),
                before.roster(),
                before.domain(),
                block.header().timeMillis());
        this.leaves = new byte[block.batches().size() * Hash.BYTES];
        int operations = block.batches().stream().mapToInt(Batch::count).sum();
        this.entries = state.rules().beginBlock(operations, digests);
        this.feeds = new Handoff(parallel);
    }

    /// Changes the accounts and the chain heads. Meanwhile another core may digest the feed entries so far.
    void apply(long parentMillis) {
        state.rules().window().beginBlock(before.fifth(), block.height(), WindowClock.step(parentMillis, law.timeMs()));
        List<Batch> batches = block.batches();
        long[][] hints = locate(batches);
        digests.cover(banks.size());
        for (int i = 0, offered = 0; i < hints.length; i++) {
            applyOrSkip(batches.get(i), hints[i]);
            if (nextIndex - offered >= OPERATIONS_PER_OFFER) {
                feeds.offer();
                offered = nextIndex;
            }
        }
        effects = state.rules().endBlock(law);
    }

    private long[][] locate(List<Batch> batches) {
        var hints = new long[batches.size()][];
        int parts = Math.min(batches.size(), Math.min(MAX_PARTS, block.sizeBytes() / BYTES_PER_PART + 1));
        (parts <= 1 ? Parallel.ONE_THREAD : parallel).run(parts, part -> {
            for (int i = part; i < hints.length; i += parts)
                hints[i] = state.rules().locate(batches.get(i));
        });
        return hints;
    }

    /// Extends the banks' feeds and hashes the results.
    Sealed seal() {
        endFeeds(banks.size());
        return resultsWith(
                state.bankNames(),
                (bank, head) -> banks.set(bank, banks.get(bank).withFeed(head)));
    }

    /// Like [#seal], while other cores begin to hash the accounts.
    Sealed sealAndHash() {
        Rehash rehash = state.tree(Table.ACCOUNTS).beginRehash();
        var sealed = new AtomicReference<@Nullable Sealed>();
        (rehash.parts() == 1 ? Parallel.ONE_THREAD : parallel).run(1 + rehash.parts(), part -> {
            if (part > 0) {
                rehash.run(part - 1);
            } else {
                sealed.set(seal());
                var _ = banks.tree();
            }
        });
        rehash.finish();
        return Objects.requireNonNull(sealed.get());
    }

    /// The root that [#seal] would give if the block's acts left these banks. It changes nothing.
    ///
    /// @param mostBanks that the block can leave in any case
    Hash resultsRootWith(TreeRoot bankNames, int mostBanks) {
        endFeeds(mostBanks);
        return resultsWith(bankNames, (_, _) -> {}).summary().root();
    }

    private void endFeeds(int bankCount) {
        if (!entriesByBank.isEmpty()) return;
        feeds.finish();
        digests.cover(bankCount);
        entries.addEndOfBlock(effects, bankCount);
        entriesByBank.addAll(digests.take(bankCount));
    }

    private Sealed resultsWith(TreeRoot bankNames, BiConsumer<Integer, FeedHead> extend) {
        var extended = new ArrayList<FeedResults.Extended>();
        var links = new ArrayList<Writable>();
        for (int bank = 0; bank < bankNames.leaves(); bank++) {
            Hash entries = entriesByBank.get(bank);
            if (entries == null) continue;
            FeedHead last = (bank < banks.size() ? banks.get(bank) : BankState.NEW).feed();
            extended.add(new FeedResults.Extended(bank, last));
            links.add(last.link(bank, block.height(), entries));
        }
        byte[] heads = Merkle.leavesOf(links);
        for (int i = 0; i < extended.size(); i++)
            extend.accept(extended.get(i).bank(), new FeedHead(block.height(), Hash.at(heads, i * Hash.BYTES)));
        var batchTree = new Merkle(leaves);
        var summary = new ResultsSummary(
                new TreeRoot(results.size(), batchTree.root()),
                new TreeRoot(extended.size(), new Merkle(heads).root()),
                bankNames,
                state.membership().stamp());
        return new Sealed(summary, batchTree, new FeedResults(effects, List.copyOf(extended)));
    }

    ProvenBlock prove(Sealed sealed, Commit commit, History history) {
        var all = new BlockResults(commit, history, sealed.summary(), List.copyOf(stored), sealed.feeds());
        return new ProvenBlock(block, all, List.copyOf(results), sealed.batchTree());
    }

    private void applyOrSkip(Batch batch, long[] hints) {
        Roster roster = law.roster();
        BankState bank = roster.hasBank(batch.bank()) ? banks.get(batch.bank()) : BankState.NEW;
        boolean inForce = before.admits(batch);
        ChainHead head = inForce ? before.headOf(bank).after(batch) : null;
        if (head == null) {
            Verdict verdict = inForce ? Verdict.NOT_AT_HEAD : Verdict.KEY_NOT_IN_FORCE;
            note(batch, new BlockResults.OfBatch(verdict, bank.head().sequence(), bank.lastResult(), Outcomes.NONE));
            return;
        }
        Outcomes outcomes = state.rules().apply(batch, hints, law);
        feeds.add(() -> entries.addBatch(batch, outcomes));
        Hash result =
                note(batch, new BlockResults.OfBatch(Verdict.APPLIED, head.sequence(), bank.lastResult(), outcomes));
        // Read again, since the batch may have voted or used an allowance.
        banks.set(batch.bank(), banks.get(batch.bank()).withBatch(head, result, block.height()));
        state.countBatch(batch.count());
    }

    private Hash note(Batch batch, BlockResults.OfBatch decided) {
        BatchResult result = decided.resultOf(batch, block.height(), nextIndex);
        Hash hash = result.hash();
        hash.copyTo(leaves, results.size() * Hash.BYTES);
        stored.add(decided);
        results.add(result);
        nextIndex += decided.outcomes().size();
        return hash;
    }
}
