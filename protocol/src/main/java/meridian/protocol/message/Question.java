package meridian.protocol.message;

import java.util.List;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.RosterPages;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a gateway asks a node, about its own bank. The [Finding] of the same name answers each.
///
/// A gateway often hears of a height a few milliseconds before a follower does, so a node that is only just short of
/// `minHeight` waits for it.
public sealed interface Question extends Writable {
    Variants<Question> VARIANTS = new Variants<Question>("question")
            .with(1, Head.class, in -> new Head(in.u64(), in.bool()))
            .with(2, Balance.class, Balance::read)
            .with(3, Chain.class, in -> new Chain(in.u64(), in.u64()))
            .with(4, BatchAt.class, in -> new BatchAt(in.u64(), in.u32()))
            .with(21, OperationAt.class, in -> new OperationAt(new BatchAt(in.u64(), in.u32()), in.u64()))
            .with(5, Feed.class, in -> new Feed(in.u64(), in.u64()))
            .with(6, Members.class, in -> new Members(in.u64()))
            .with(20, RosterChanges.class, in -> new RosterChanges(in.u64(), RosterPages.Digest.read(in)))
            .with(30, OpenHold.class, in -> new OpenHold(in.u16(), new UUID(in.i64(), in.i64()), in.u64()))
            .with(31, EarlyFeed.class, in -> new EarlyFeed(in.u64()))
            .with(7, ResultAt.class, in -> new ResultAt(in.u64()))
            .with(8, HeaderAt.class, in -> new HeaderAt(in.u64()))
            .with(9, EarlyBalance.class, in -> new EarlyBalance(Balance.read(in)))
            .with(10, Agents.class, in -> new Agents(in.u64(), in.u32()));

    /// The bank's state, its chain head included.
    ///
    /// @param wantsNews it asks whether anything has happened. Otherwise any state from that height on will do
    record Head(long minHeight, boolean wantsNews) implements Question {
        public Head(long minHeight) {
            this(minHeight, true);
        }

        @Override
        public void write(Writer out) {
            out.u64(minHeight).bool(wantsNews);
        }
    }

    /// Several accounts share a question, since the certificate and the message cost more than a proof does.
    record Balance(List<AccountId> accounts, long minHeight) implements Question {
        public static final int MAX_ACCOUNTS = 64;

        static Balance read(Reader in) {
            return new Balance(in.list(MAX_ACCOUNTS, each -> AccountId.ofKey(each.i64())), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.list(accounts, (each, account) -> each.i64(account.key())).u64(minHeight);
        }
    }

    /// The same at exactly the least height, of which the asker holds an early certificate. The reply's anchor is the
    /// node's newest, and proves nothing of it.
    record EarlyBalance(Balance balance) implements Question {
        @Override
        public void write(Writer out) {
            balance.write(out);
        }
    }

    /// The end of the bank's feed at exactly this height, of which the asker holds an early certificate.
    record EarlyFeed(long height) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(height);
        }
    }

    /// The bank's applied batches, from the first that is above `afterSequence` and at `afterHeight` or later. With
    /// none, the node is unavailable.
    ///
    /// @param afterHeight the height that applied `afterSequence`, or a later one to read ahead
    record Chain(long afterSequence, long afterHeight) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(afterSequence).u64(afterHeight);
        }
    }

    /// The batch that holds one operation, to make receipts from. If it is another bank's, the answer is a
    /// [Finding.OperationAt].
    record BatchAt(long height, int index) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(height).u32(index);
        }
    }

    /// The same for an operation that need not concern the asker. It is asked only under version 4 of the rules.
    ///
    /// @param pass see [meridian.protocol.proof.OperationProof#pass]
    record OperationAt(BatchAt place, long pass) implements Question {
        @Override
        public void write(Writer out) {
            out.put(place).u64(pass);
        }
    }

    /// The bank's debits and credits from a height on. A page that reaches the end of the feed holds at `minHeight`
    /// or later.
    record Feed(long fromHeight, long minHeight) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(fromHeight).u64(minHeight);
        }
    }

    /// A hold that the bank pays or is paid by, if it is open. It is asked only under version 4 of the rules.
    record OpenHold(int payerBank, UUID id, long minHeight) implements Question {
        @Override
        public void write(Writer out) {
            out.u16(payerBank)
                    .i64(id.getMostSignificantBits())
                    .i64(id.getLeastSignificantBits())
                    .u64(minHeight);
        }
    }

    /// The result of one height, for a gateway that has missed its COMMITs and must compare an early certificate.
    record ResultAt(long height) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(height);
        }
    }

    /// A block's header, whose version shows whether release 1.0.0 made it.
    record HeaderAt(long height) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(height);
        }
    }

    /// The cut-over, and the register of agents after its first `knownEntries`. It is asked only after the switch.
    record Agents(long minHeight, int knownEntries) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(minHeight).u32(knownEntries);
        }
    }

    /// As [Members], without what the asker has. It is asked only after the switch.
    record RosterChanges(long minHeight, RosterPages.Digest known) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(minHeight).put(known);
        }
    }

    /// The roster, from which a gateway learns of new banks, nodes, keys and addresses.
    record Members(long minHeight) implements Question {
        @Override
        public void write(Writer out) {
            out.u64(minHeight);
        }
    }
}
