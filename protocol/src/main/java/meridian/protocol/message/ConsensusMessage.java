package meridian.protocol.message;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ClockReading;
import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.Limits;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What the members of a committee say to each other while they order blocks and certify results.
public sealed interface ConsensusMessage extends Message {
    @SuppressWarnings("ClassInitializationDeadlock") // Naming a variant does not initialize it.
    Variants<ConsensusMessage> VARIANTS = new Variants<ConsensusMessage>("consensus message")
            .with(1, Proposal.class, Proposal::read)
            .with(2, Voted.class, in -> new Voted(Signed.read(in, Vote::read)))
            .with(3, Nullified.class, Nullified::read)
            .with(4, Committed.class, in -> new Committed(Signed.read(in, Commit::read)))
            .with(5, VoteCertified.class, in -> new VoteCertified(Certificate.readVote(in)))
            .with(6, ViewEnded.class, in -> new ViewEnded(Nullification.read(in)))
            .with(7, CommitCertified.class, in -> new CommitCertified(Certificate.readCommit(in)))
            .with(8, Heartbeat.class, Heartbeat::read)
            .with(9, WantBlock.class, in -> new WantBlock(Hash.read(in)))
            .with(10, FoundBlock.class, in -> new FoundBlock(BlockHeader.read(in), in.optional(Signature::read)))
            .with(
                    11,
                    WantBatches.class,
                    in -> new WantBatches(Hash.read(in), in.list(Limits.BLOCK_BATCHES, Hash::read)))
            .with(12, RelayedBatch.class, in -> new RelayedBatch(Batch.read(in)))
            .with(13, OfferAct.class, in -> new OfferAct(BlockHeader.readAct(in)))
            .with(14, RestartQuery.class, in -> new RestartQuery(in.i64()))
            .with(
                    15,
                    RestartAnswer.class,
                    in -> new RestartAnswer(in.i64(), in.u64(), in.u64(), in.list(8, Signed::readAny)))
            .with(16, Holding.class, in -> new Holding(in.list(Roster.MAX_BANKS, Reader::u64)))
            .with(17, Beat.class, _ -> new Beat())
            .with(18, EarlyCertified.class, in -> new EarlyCertified(Certificate.readOutcome(in)))
            .with(19, Urge.class, in -> new Urge(in.u64(), in.u64(), in.u8()))
            .with(22, HoldingChanges.class, HoldingChanges::read)
            .with(23, Room.class, in -> new Room(in.u64()));

    @Override
    default Lane lane() {
        return Lane.VOTES;
    }

    /// A block with its proposer's PROPOSE, not yet known to be valid.
    record Proposal(BlockHeader header, Signature signature) implements ConsensusMessage {
        public Proposal {
            MalformedException.require(header.version() > 1, "a header of version 1 cannot be proposed");
        }

        public int seat() {
            return header.descent().proposer();
        }

        public Signed<Vote> signed() {
            return new Signed<>(header.vote(Vote.Kind.PROPOSE), seat(), signature);
        }

        @Override
        public List<Signed<?>> statements() {
            Opening opening = header.descent().opening();
            var all = new ArrayList<Signed<?>>(opening == null ? List.of() : opening.statements());
            all.add(signed());
            return all;
        }

        static Proposal read(Reader in) {
            return new Proposal(BlockHeader.read(in), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(header).put(signature);
        }
    }

    /// A NOTARIZE or FINALIZE vote.
    record Voted(Signed<Vote> vote) implements ConsensusMessage {
        @Override
        public List<Signed<?>> statements() {
            return List.of(vote);
        }

        @Override
        public void write(Writer out) {
            out.put(vote);
        }
    }

    /// A NULLIFY vote with the notarization of its lock.
    ///
    /// @param trail from the lock to the tip, if that is above the lock
    /// @param clocks allow the tip's time, so that an opening can keep it
    record Nullified(
            Signed<Nullify> vote,
            @Nullable Certificate<Vote> lock,
            @Nullable Trail trail,
            @Nullable Clocks clocks) implements ConsensusMessage {
        public Nullified(Signed<Nullify> vote, @Nullable Certificate<Vote> lock, @Nullable Trail trail) {
            this(vote, lock, trail, null);
        }

        public Nullified(Signed<Nullify> vote, @Nullable Certificate<Vote> lock) {
            this(vote, lock, null);
        }

        /// Takes the signatures of the `checked` PROPOSEs on trust.
        public boolean isValid(SigningDomain domain, Committee committee, Predicate<Signed<Vote>> checked) {
            return vote.statement().canOpen()
                    && showsItsTip(committee)
                    && vote.isValid(domain, committee)
                    && Nullification.provesLock(vote.statement(), lock, domain, committee)
                    && (clocks == null || clocks.isValid(domain, committee))
                    && proposes().stream().allMatch(each -> checked.test(each) || each.isValid(domain, committee));
        }

        private boolean showsItsTip(Committee committee) {
            Nullify said = vote.statement();
            if (trail == null || !said.hasTipAboveLock()) return trail == null && !said.hasTipAboveLock();
            return lock != null
                    && trail.lowest().hash().equals(lock.statement().block())
                    && trail.tip().equals(said.tip())
                    && trail.isJoined(committee);
        }

        private List<Signed<Vote>> proposes() {
            return trail == null ? List.of() : trail.proposes();
        }

        @Override
        public List<Signed<?>> statements() {
            var all = new ArrayList<>(with(List.of(vote), lock));
            all.addAll(proposes());
            return all;
        }

        static Nullified read(Reader in) {
            return new Nullified(
                    Signed.read(in, Nullify::read),
                    in.optional(Certificate::readVote),
                    in.optional(Trail::read),
                    in.optional(Clocks::read));
        }

        @Override
        public void write(Writer out) {
            out.put(vote).optional(lock).optional(trail).optional(clocks);
        }
    }

    record Committed(Signed<Commit> commit) implements ConsensusMessage {
        @Override
        public List<Signed<?>> statements() {
            return List.of(commit);
        }

        @Override
        public void write(Writer out) {
            out.put(commit);
        }
    }

    /// A notarization or a finalization, for a member that may have missed its votes.
    record VoteCertified(Certificate<Vote> certificate) implements ConsensusMessage {
        @Override
        public List<Signed<?>> statements() {
            return with(List.of(), certificate);
        }

        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    record ViewEnded(Nullification nullification) implements ConsensusMessage {
        @Override
        public List<Signed<?>> statements() {
            return nullification.statements();
        }

        @Override
        public void write(Writer out) {
            out.put(nullification);
        }
    }

    /// A certificate of a result, for a member that may have missed its COMMITs.
    record CommitCertified(Certificate<Commit> certificate) implements ConsensusMessage {
        @Override
        public List<Signed<?>> statements() {
            return with(List.of(), certificate);
        }

        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    /// An early certificate on which the sender has decided a block.
    record EarlyCertified(Certificate<Outcome> certificate) implements ConsensusMessage {
        @Override
        public List<Signed<?>> statements() {
            return with(List.of(), certificate);
        }

        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    /// Hints, sent many times a second. None of them can affect safety.
    ///
    /// @param doubt why the sender wants `view` ended
    /// @param skips a bit for each seat that the sender would give no turn, its own included
    /// @param unheard a bit for each seat that the sender does not hear, and [#FETCHES]
    /// @param windowBytes how much the sender keeps in flight when it leads, or zero if it cannot lead in this view
    /// @param sentNanos the sender's clock
    /// @param echoNanos the receiver's last `sentNanos` plus the time that the sender has held it, or zero
    /// @param syncNanos how long the syncs of the sender's signing record take, with half the wait in its queues
    /// @param reading the sender's newest, which is all here that is signed
    record Heartbeat(
            long epoch,
            long view,
            Doubt doubt,
            long skips,
            long unheard,
            int windowBytes,
            long certifiedHeight,
            long sentNanos,
            long echoNanos,
            long wallMillis,
            long syncNanos,
            @Nullable ClockReading reading)
            implements ConsensusMessage {
        /// The sender has lately had to fetch batches that their banks had not sent it. No seat has this bit, so a
        /// release that does not know it passes it over.
        public static final long FETCHES = 1L << 62;

        /// From a node that says nothing of turns.
        public Heartbeat(
                long epoch,
                long view,
                boolean suspects,
                long certifiedHeight,
                long sentNanos,
                long echoNanos,
                long wallMillis) {
            this(
                    epoch,
                    view,
                    suspects ? Doubt.STALLED : Doubt.NONE,
                    0,
                    0,
                    0,
                    certifiedHeight,
                    sentNanos,
                    echoNanos,
                    wallMillis,
                    0,
                    null);
        }

        /// The same with this doubt, and with nothing said of turns.
        public Heartbeat doubting(Doubt other) {
            return new Heartbeat(
                    epoch, view, other, 0, 0, 0, certifiedHeight, sentNanos, echoNanos, wallMillis, syncNanos, reading);
        }

        public boolean suspects() {
            return doubt != Doubt.NONE;
        }

        public boolean fetches() {
            return (unheard & FETCHES) != 0;
        }

        static Heartbeat read(Reader in) {
            return new Heartbeat(
                    in.u64(),
                    in.u64(),
                    in.oneOf(Doubt.values()),
                    in.u64(),
                    in.u64(),
                    in.u32(),
                    in.u64(),
                    in.i64(),
                    in.i64(),
                    in.i64(),
                    in.u64(),
                    in.optional(ClockReading::read));
        }

        @Override
        public void write(Writer out) {
            out.u64(epoch)
                    .u64(view)
                    .u8(doubt.ordinal())
                    .u64(skips)
                    .u64(unheard)
                    .u32(windowBytes)
                    .u64(certifiedHeight)
                    .i64(sentNanos)
                    .i64(echoNanos)
                    .i64(wallMillis)
                    .u64(syncNanos)
                    .optional(reading);
        }
    }

    /// Fills a gap between a busy leader's proposals, so that a short silence already means trouble.
    record Beat() implements ConsensusMessage {
        @Override
        public void write(Writer out) {}
    }

    /// Asks the leader in this seat to hand over, because a batch has waited too long. Only under version 3 of the
    /// rules.
    record Urge(long epoch, long view, int leader) implements ConsensusMessage {
        @Override
        public void write(Writer out) {
            out.u64(epoch).u64(view).u8(leader);
        }
    }

    /// What the sender's disk has left for blocks, repeated while that is short. Only under version 4 of the rules.
    record Room(long bytes) implements ConsensusMessage {
        @Override
        public void write(Writer out) {
            out.u64(bytes);
        }
    }

    /// A hint for the leader.
    ///
    /// @param sequences for each bank, how far the sender holds its chain without a gap
    record Holding(List<Long> sequences) implements ConsensusMessage {
        @Override
        public void write(Writer out) {
            out.list(sequences, Writer::u64);
        }
    }

    /// The entries of a [Holding] that have changed since the sender's last word.
    record HoldingChanges(List<OfBank> banks) implements ConsensusMessage {
        public record OfBank(int bank, long sequence) implements Writable {
            @Override
            public void write(Writer out) {
                out.u16(bank).u64(sequence);
            }
        }

        static HoldingChanges read(Reader in) {
            return new HoldingChanges(in.list(Roster.MAX_BANKS, each -> new OfBank(each.u16(), each.u64())));
        }

        @Override
        public void write(Writer out) {
            out.list(banks);
        }
    }

    /// Asks for a block that is not certified yet. The answer is a [FoundBlock] for it and for some of its
    /// ancestors.
    record WantBlock(Hash block) implements ConsensusMessage {
        @Override
        public void write(Writer out) {
            out.put(block);
        }
    }

    /// A header that was asked for.
    ///
    /// @param signature its PROPOSE, if the sender has it. Without that it counts only below a quorum's vote
    record FoundBlock(BlockHeader header, @Nullable Signature signature) implements ConsensusMessage {
        public @Nullable Proposal proposal() {
            return signature == null || header.version() == 1 ? null : new Proposal(header, signature);
        }

        @Override
        public List<Signed<?>> statements() {
            Proposal proposal = proposal();
            return proposal == null ? List.of() : proposal.statements();
        }

        @Override
        public void write(Writer out) {
            out.put(header).optional(signature);
        }
    }

    record WantBatches(Hash block, List<Hash> batches) implements ConsensusMessage {
        @Override
        public void write(Writer out) {
            out.put(block).list(batches);
        }
    }

    /// A batch from a member and not from its bank: asked for, or overdue at the leader.
    record RelayedBatch(Batch batch) implements ConsensusMessage {
        @Override
        public Lane lane() {
            return Lane.DATA;
        }

        @Override
        public void write(Writer out) {
            out.put(batch);
        }
    }

    /// Asks a member to have an act ordered. The sender repeats it until it sees the act executed.
    record OfferAct(Bytes act) implements ConsensusMessage {
        @Override
        public void write(Writer out) {
            out.put(act);
        }
    }

    /// Asks, at every start, for the newest statements that the receiver has seen from the sender.
    record RestartQuery(long nonce) implements ConsensusMessage {
        @Override
        public void write(Writer out) {
            out.i64(nonce);
        }
    }

    /// The statements that a [RestartQuery] asks for.
    ///
    /// @param height that of the sender's newest certificate
    record RestartAnswer(long nonce, long epoch, long height, List<Signed<?>> statements) implements ConsensusMessage {
        /// From a node that holds no certificate.
        public RestartAnswer(long nonce, long epoch, List<Signed<?>> statements) {
            this(nonce, epoch, 0, statements);
        }

        @Override
        public void write(Writer out) {
            out.i64(nonce).u64(epoch).u64(height).list(statements, Signed::writeAny);
        }
    }

    private static List<Signed<?>> with(List<? extends Signed<?>> votes, @Nullable Certificate<?> certificate) {
        var all = new ArrayList<Signed<?>>(votes);
        if (certificate != null) all.addAll(certificate.signed());
        return all;
    }
}
