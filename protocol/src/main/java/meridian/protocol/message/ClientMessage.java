package meridian.protocol.message;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// All that passes between gateways and nodes. A gateway's bank is the one that its connection authenticated.
public sealed interface ClientMessage extends Message {
    Variants<ClientMessage> VARIANTS = new Variants<ClientMessage>("client message")
            .with(1, Submit.class, in -> new Submit(Batch.read(in)))
            .with(2, Subscribe.class, in -> new Subscribe(in.u64(), in.bool(), in.bool()))
            .with(3, Executed.class, Executed::read)
            .with(4, Certified.class, in -> new Certified(Certificate.readCommit(in)))
            .with(5, Epochs.class, in -> new Epochs(readHandovers(in)))
            .with(6, Query.class, in -> new Query(in.u64(), in.u64(), Question.VARIANTS.read(in)))
            .with(7, Reply.class, Reply::read)
            .with(8, Unavailable.class, in -> new Unavailable(in.u64()))
            .with(9, Poll.class, in -> new Poll(in.u64()))
            .with(10, Polled.class, in -> new Polled(in.u64(), in.u64(), in.u64(), Hash.read(in)))
            .with(11, Relay.class, in -> new Relay(in.u64(), new Bytes(in.bytes(Relay.MAX_BYTES))))
            .with(12, Relayed.class, in -> new Relayed(in.u64(), in.bool()))
            .with(13, Present.class, in -> new Present(Certificate.readOutcome(in)))
            .with(14, Inquiry.class, in -> new Inquiry(in.u64(), ChainHead.read(in), in.u64()))
            .with(15, Lacking.class, in -> new Lacking(in.u64(), in.u64(), in.u64()))
            .with(16, AnyRestart.class, in -> new AnyRestart(in.u64()))
            .with(20, OwnAct.class, in -> new OwnAct(new Bytes(in.bytes(OwnAct.MAX_BYTES))))
            .with(21, ActJudged.class, in -> new ActJudged(Hash.read(in), in.bool(), in.text(ActJudged.MAX_BYTES)));

    /// An act that the gateway's bank may make alone, for a member to offer. It is repeated until it is settled.
    record OwnAct(Bytes act) implements ClientMessage {
        public static final int MAX_BYTES = 1024;

        /// The proposal in it. Refuses any act but one that this bank makes alone.
        public Proposal proposalOf(String bank) {
            if (act.size() <= MAX_BYTES
                    && Act.fromBytes(act) instanceof Act.Governance(var proposal, var approvals)
                    && proposal.change() instanceof Change.Own
                    && approvals.size() == 1
                    && approvals.getFirst().bank().equals(bank)) return proposal;
            throw new MalformedException("a gateway offers only the acts that " + bank + " makes alone");
        }

        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public void write(Writer out) {
            out.bytes(act.array());
        }
    }

    /// A member's answer to an [OwnAct].
    ///
    /// @param refusal empty if the act has taken effect or has been offered
    record ActJudged(Hash proposal, boolean hasTakenEffect, String refusal) implements ClientMessage {
        public static final int MAX_BYTES = 1024;

        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public void write(Writer out) {
            out.put(proposal).bool(hasTakenEffect).text(refusal);
        }
    }

    /// A gateway's batch, sent to every member.
    record Submit(Batch batch) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.DATA;
        }

        @Override
        public void write(Writer out) {
            out.put(batch);
        }
    }

    /// A stalled gateway has sent its bank's chain from `after` up to the sequence `last`. This travels behind those
    /// batches, so the member can tell a lost one from one that waited in a queue.
    record Inquiry(long number, ChainHead after, long last) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.DATA;
        }

        @Override
        public void write(Writer out) {
            out.u64(number).put(after).u64(last);
        }
    }

    /// The answer to an [Inquiry], from a member whose copy of the chain breaks off before the sequence `first`.
    record Lacking(long number, long first, long last) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.u64(number).u64(first).u64(last);
        }
    }

    /// Asks a member for its bank's [Executed] and for [Certified]. A gateway repeats it twice a second. A node
    /// that knows a later epoch than this one answers with [Epochs].
    ///
    /// A member's first statement on a block leaves at once. A later one waits a little for another
    /// frame, unless the gateway says that its callers are waiting for that kind.
    record Subscribe(long epoch, boolean awaitsLocked, boolean awaitsCommits) implements ClientMessage {
        public Subscribe(long epoch) {
            this(epoch, true, true);
        }

        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.u64(epoch).bool(awaitsLocked).bool(awaitsCommits);
        }
    }

    /// A member's own OUTCOMEs and COMMITs for blocks with batches of one bank, oldest first. Several share a frame
    /// where that costs no wait.
    record Executed(List<Push> pushes) implements ClientMessage {
        public static final int MAX_PUSHES = 64;

        /// One statement.
        ///
        /// @param batches the results of the bank's batches in the block, or none if this member has
        ///     already sent them to this gateway with an earlier statement of the same result
        public record Push(Signed<Result> signed, List<BatchProof> batches) implements Writable {
            public static Push of(Signed<? extends Result> signed, List<BatchProof> batches) {
                return new Push(signed.as(Result.class), batches);
            }

            static Push read(Reader in) {
                return new Push(Signed.readResult(in), in.list(Limits.BLOCK_BATCHES, BatchProof::read));
            }

            @Override
            public void write(Writer out) {
                Signed.writeAny(out, signed);
                out.list(batches);
            }
        }

        public Executed(Signed<? extends Result> signed, List<BatchProof> batches) {
            this(List.of(Push.of(signed, batches)));
        }

        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public List<Signed<?>> statements() {
            var statements = new ArrayList<Signed<?>>(pushes.size());
            for (Push push : pushes) statements.add(push.signed);
            return statements;
        }

        static Executed read(Reader in) {
            return new Executed(in.list(MAX_PUSHES, Push::read));
        }

        @Override
        public void write(Writer out) {
            out.list(pushes);
        }
    }

    /// An early certificate that no COMMIT certificate has followed yet. A member takes it for a finalization.
    record Present(Certificate<Outcome> certificate) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public List<Signed<?>> statements() {
            return List.copyOf(certificate.signed());
        }

        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    /// A member's newest certificate: twice a second, and at once when it ends an epoch. Among many banks, a COMMIT
    /// stands in for it.
    record Certified(Certificate<Commit> certificate) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public List<Signed<?>> statements() {
            return List.copyOf(certificate.signed());
        }

        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    /// A page of the handovers from the gateway's epoch on.
    record Epochs(List<Handover> handovers) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.list(handovers);
        }
    }

    /// Asks for the [Epochs] from this one on, but only if a restart ceremony is among them. It may have overruled
    /// handovers that the gateway has.
    record AnyRestart(long sinceEpoch) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public void write(Writer out) {
            out.u64(sinceEpoch);
        }
    }

    /// Any node answers this, with a [Reply] or [Unavailable].
    ///
    /// @param epoch the newest that the gateway knows
    record Query(long id, long epoch, Question question) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public void write(Writer out) {
            Question.VARIANTS.write(out.u64(id).u64(epoch), question);
        }
    }

    /// The answer to a [Query].
    ///
    /// @param handovers those from the query's epoch on, so that the gateway can check the anchor
    /// @param anchor vouches for the commit that the finding is in
    record Reply(long id, List<Handover> handovers, Anchor anchor, Finding finding) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public List<Signed<?>> statements() {
            return List.copyOf(anchor.certificate().signed());
        }

        static Reply read(Reader in) {
            return new Reply(in.u64(), readHandovers(in), Anchor.read(in), Finding.VARIANTS.read(in));
        }

        @Override
        public void write(Writer out) {
            Finding.VARIANTS.write(out.u64(id).list(handovers).put(anchor), finding);
        }
    }

    /// The node is behind, busy, or no longer holds what was asked for. The gateway asks another.
    record Unavailable(long id) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public void write(Writer out) {
            out.u64(id);
        }
    }

    /// Asks a member how far it has come, for a read that must not hold below any certificate.
    record Poll(long number) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public void write(Writer out) {
            out.u64(number);
        }
    }

    /// The member's word that it has signed, in all its lives, no result of this epoch above this height and none that
    /// ends the epoch.
    ///
    /// @param opening the last that it has executed for the bank that asks. It has signed no COMMIT for a later one
    record Polled(long number, long epoch, long height, Hash opening) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.QUERIES;
        }

        @Override
        public void write(Writer out) {
            out.u64(number).u64(epoch).u64(height).put(opening);
        }
    }

    /// A signed letter between two gateways of one bank, which a member passes on unread to all of them but the sender.
    ///
    /// @param number asks the member for a [Relayed], unless it is zero
    record Relay(long number, Bytes letter) implements ClientMessage {
        public static final int MAX_BYTES = 512 << 10;

        @Override
        public Lane lane() {
            return Lane.DATA;
        }

        @Override
        public void write(Writer out) {
            out.u64(number).bytes(letter.array());
        }
    }

    /// The member has passed a [Relay] on.
    ///
    /// @param toWriter another gateway of the bank is subscribed there, as only one that writes or opens is
    record Relayed(long number, boolean toWriter) implements ClientMessage {
        @Override
        public Lane lane() {
            return Lane.DATA;
        }

        @Override
        public void write(Writer out) {
            out.u64(number).bool(toWriter);
        }
    }

    private static List<Handover> readHandovers(Reader in) {
        return in.list(EpochChain.PAGE, Handover::read);
    }
}
