package meridian.protocol.message;

import java.util.List;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.CutOver;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.HoldProof;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.proof.ResultProof;
import meridian.protocol.proof.RosterPages;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A node's answer to the [Question] of the same name, with its proof against one commit. None of it is checked yet.
public sealed interface Finding extends Writable {
    Variants<Finding> VARIANTS = new Variants<Finding>("finding")
            .with(1, Head.class, in -> new Head(BankProof.read(in)))
            .with(2, Balance.class, in -> new Balance(in.list(Question.Balance.MAX_ACCOUNTS, AccountProof::read)))
            .with(3, Chain.class, Chain::read)
            .with(4, BatchAt.class, in -> new BatchAt(Batch.read(in), BatchProof.read(in)))
            .with(21, OperationAt.class, in -> new OperationAt(OperationProof.read(in)))
            .with(5, Feed.class, in -> new Feed(FeedPage.read(in)))
            .with(6, Members.class, Members::read)
            .with(20, RosterChanges.class, RosterChanges::read)
            .with(30, OpenHold.class, in -> new OpenHold(HoldProof.read(in)))
            .with(31, EarlyFeed.class, in -> new EarlyFeed(FeedPage.read(in)))
            .with(7, ResultAt.class, _ -> new ResultAt())
            .with(8, HeaderAt.class, in -> new HeaderAt(BlockHeader.read(in)))
            .with(
                    9,
                    EarlyBalance.class,
                    in -> new EarlyBalance(in.list(Question.Balance.MAX_ACCOUNTS, AccountProof::read)))
            .with(10, Agents.class, Agents::read);

    record Head(BankProof proof) implements Finding {
        @Override
        public void write(Writer out) {
            out.put(proof);
        }
    }

    record OpenHold(HoldProof proof) implements Finding {
        @Override
        public void write(Writer out) {
            out.put(proof);
        }
    }

    /// In the order of the question.
    record Balance(List<AccountProof> proofs) implements Finding {
        @Override
        public void write(Writer out) {
            out.list(proofs);
        }
    }

    /// Likewise, from a state that may have no COMMIT certificate.
    record EarlyBalance(List<AccountProof> proofs) implements Finding {
        @Override
        public void write(Writer out) {
            out.list(proofs);
        }
    }

    /// The sections of the blocks that have no COMMIT certificate. The reply's anchor is at or above the page's start,
    /// and proves nothing of it.
    record EarlyFeed(FeedPage page) implements Finding {
        @Override
        public void write(Writer out) {
            out.put(page);
        }
    }

    /// One or more consecutive applied batches. Each result names the one before, so only the last needs a proof.
    record Chain(List<Link> links, ResultProof last) implements Finding {
        public static final int MAX_LINKS = 4096;

        /// A node stops adding links once it has about this many bytes of batches.
        public static final int PAGE_BYTES = 1 << 20;

        public record Link(Batch batch, BatchResult result, Outcomes outcomes) implements Writable {
            public static Link read(Reader in) {
                return new Link(Batch.read(in), BatchResult.read(in), Outcomes.read(in));
            }

            @Override
            public void write(Writer out) {
                out.put(batch).put(result).put(outcomes);
            }
        }

        static Chain read(Reader in) {
            return new Chain(in.list(MAX_LINKS, Link::read), ResultProof.read(in));
        }

        @Override
        public void write(Writer out) {
            out.list(links).put(last);
        }
    }

    record BatchAt(Batch batch, BatchProof proof) implements Finding {
        @Override
        public void write(Writer out) {
            out.put(batch).put(proof);
        }
    }

    /// One operation of another bank's batch.
    record OperationAt(OperationProof proof) implements Finding {
        @Override
        public void write(Writer out) {
            out.put(proof);
        }
    }

    record Feed(FeedPage page) implements Finding {
        @Override
        public void write(Writer out) {
            out.put(page);
        }
    }

    /// The reply's anchor is the whole answer.
    record ResultAt() implements Finding {
        @Override
        public void write(Writer out) {}
    }

    record HeaderAt(BlockHeader header) implements Finding {
        @Override
        public void write(Writer out) {
            out.put(header);
        }
    }

    /// The entries that the asker lacks, with the hashes of the rest of the membership state.
    record Agents(CutOver cutOver, List<AgentEntry> added, Hash roster, Hash otherRecords, StateSummary summary)
            implements Finding {
        /// The whole register, or null unless the known one with the added entries is that of the commit.
        public @Nullable AgentRecords provenBy(Commit commit, AgentRegister known) {
            if (!summary.isIn(commit)) return null;
            try {
                var records = new AgentRecords(cutOver, known.with(added));
                Hash membership = Roster.hashOfMembership(roster, records.hashWith(otherRecords));
                return membership.equals(summary.membership()) ? records : null;
            } catch (MalformedException _) {
                return null;
            }
        }

        static Agents read(Reader in) {
            return new Agents(
                    CutOver.read(in),
                    in.list(AgentRegister.MAX_ENTRIES, AgentEntry::read),
                    Hash.read(in),
                    Hash.read(in),
                    StateSummary.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(cutOver).list(added).put(roster).put(otherRecords).put(summary);
        }
    }

    record RosterChanges(RosterPages.Changes changes, Hash records, StateSummary summary) implements Finding {
        /// Null if the changes do not fit the roster that the question named.
        public @Nullable Members appliedTo(Roster known) {
            try {
                return new Members(changes.appliedTo(known), records, summary);
            } catch (MalformedException _) {
                return null;
            }
        }

        static RosterChanges read(Reader in) {
            return new RosterChanges(RosterPages.Changes.read(in), Hash.read(in), StateSummary.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(changes).put(records).put(summary);
        }
    }

    /// The roster, and the hash of the rest of the membership state: see [Roster#hashWith].
    record Members(Roster roster, Hash records, StateSummary summary) implements Finding {
        public static Members read(Reader in) {
            return new Members(Roster.read(in), Hash.read(in), StateSummary.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(roster).put(records).put(summary);
        }
    }
}
