package meridian.protocol.proof;

import java.util.List;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A stretch of one bank's feed from which a node cannot have left anything out. Each head's hash covers the head
/// before it, so proving the last one proves every section, and that the first follows `start` with no gap.
public record FeedPage(int bank, FeedHead start, List<FeedSection> sections, End end) implements Writable {
    public static final int MAX_SECTIONS = 4096;

    private static final Variants<End> ENDS = new Variants<End>("end of a feed page")
            .with(1, InBlock.class, InBlock::read)
            .with(2, InState.class, in -> new InState(BankProof.read(in)));

    /// Ties the page's last head to a commit.
    public sealed interface End extends Writable {
        boolean proves(int bank, FeedHead head, Commit commit);

        /// That of the commit's block. Null before version 5 of the rules.
        @Nullable
        RulesStamp stamp();
    }

    /// The last section is in the commit's own block. Any stored block can prove this.
    public record InBlock(TreePath path, ResultsSummary summary) implements End {
        @Override
        public boolean proves(int bank, FeedHead head, Commit commit) {
            return head.height() == commit.height()
                    && path.leads(head.hash(), summary.feeds())
                    && summary.root().equals(commit.resultsRoot());
        }

        @Override
        public @Nullable RulesStamp stamp() {
            return summary.stamp();
        }

        static InBlock read(Reader in) {
            return new InBlock(TreePath.read(in), ResultsSummary.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(path).put(summary);
        }
    }

    /// The feed has nothing newer at the commit's height. Only the current state can prove this.
    public record InState(BankProof proof) implements End {
        @Override
        public boolean proves(int bank, FeedHead head, Commit commit) {
            return proof.bank() == bank && proof.state().feed().equals(head) && proof.isIn(commit);
        }

        @Override
        public @Nullable RulesStamp stamp() {
            WindowSummary window = proof.summary().window();
            return window == null ? null : window.stamp();
        }

        @Override
        public void write(Writer out) {
            out.put(proof);
        }
    }

    /// Whether the sections hold every entry of [#bank] from `fromHeight` to the commit's height, and nothing false.
    /// They may begin earlier. The caller checks the bank and the commit's certificate.
    public boolean isCompleteFrom(long fromHeight, Commit commit) {
        return beginsBy(fromHeight) && leadsTo(commit);
    }

    /// The half of [#isCompleteFrom] that depends on the question.
    public boolean beginsBy(long fromHeight) {
        return start.height() < Math.max(1, fromHeight);
    }

    /// The other half, which hashes every section.
    public boolean leadsTo(Commit commit) {
        // With no section, nothing would bind a head in a block to this bank or to its stated height.
        if (sections.isEmpty() && end instanceof InBlock) return false;
        FeedHead head = start;
        for (FeedSection section : sections) head = section.extend(bank, head);
        return end.proves(bank, head, commit);
    }

    public static FeedPage read(Reader in) {
        return new FeedPage(in.u16(), FeedHead.read(in), in.list(MAX_SECTIONS, FeedSection::read), ENDS.read(in));
    }

    @Override
    public void write(Writer out) {
        ENDS.write(out.u16(bank).put(start).list(sections), end);
    }
}
