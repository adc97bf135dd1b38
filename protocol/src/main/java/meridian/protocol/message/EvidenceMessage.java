package meridian.protocol.message;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.evidence.Convictions;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What nodes and gateways tell each other so that two conflicting signatures meet, wherever each was shown.
public sealed interface EvidenceMessage extends Message {
    int MAX_STATEMENTS = 256;
    int MAX_PROOFS = 16;
    int MAX_RESULTS = 1024;
    int MAX_DECISIONS = 128;

    @SuppressWarnings("ClassInitializationDeadlock") // Naming a variant does not initialize it.
    Variants<EvidenceMessage> VARIANTS = new Variants<EvidenceMessage>("evidence message")
            .with(1, Report.class, Report::read)
            .with(2, Acknowledge.class, in -> new Acknowledge(Marks.read(in)))
            .with(3, Dispute.class, in -> new Dispute(in.list(MAX_STATEMENTS, Signed::readAny)))
            .with(4, Forked.class, in -> new Forked(LedgerFork.read(in)))
            .with(5, Decisions.class, Decisions::read);

    @Override
    default Lane lane() {
        return Lane.VOTES;
    }

    /// How far a reader has got in each of a sender's three streams, in one life of that sender.
    record Marks(long session, long strays, long proofs, long results) implements Writable {
        static Marks read(Reader in) {
            return new Marks(in.i64(), in.u64(), in.u64(), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.i64(session).u64(strays).u64(proofs).u64(results);
        }
    }

    /// The result that the sender believes for one height.
    record ResultDigest(long epoch, long height, Hash digest) implements Writable {
        public static ResultDigest of(Commit commit) {
            return new ResultDigest(commit.epoch(), commit.height(), Sha256.of("result-digest/1", commit));
        }

        static ResultDigest read(Reader in) {
            return new ResultDigest(in.u64(), in.u64(), Hash.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u64(epoch).u64(height).put(digest);
        }
    }

    /// The next page of each stream, repeated until it is acknowledged.
    ///
    /// @param strays signed statements that the sender could not match with the certified chain
    record Report(Marks upTo, List<Signed<?>> strays, List<Misbehaviour> proofs, List<ResultDigest> results)
            implements EvidenceMessage {
        public boolean isEmpty() {
            return strays.isEmpty() && proofs.isEmpty() && results.isEmpty();
        }

        @Override
        public List<Signed<?>> statements() {
            return strays;
        }

        static Report read(Reader in) {
            return new Report(
                    Marks.read(in),
                    in.list(MAX_STATEMENTS, Signed::readAny),
                    in.list(MAX_PROOFS, Misbehaviour::read),
                    in.list(MAX_RESULTS, ResultDigest::read));
        }

        @Override
        public void write(Writer out) {
            out.put(upTo).list(strays, Signed::writeAny).list(proofs).list(results);
        }
    }

    record Acknowledge(Marks upTo) implements EvidenceMessage {
        @Override
        public void write(Writer out) {
            out.put(upTo);
        }
    }

    /// Sent once a second by whoever holds a fork that no ceremony has settled.
    record Forked(LedgerFork fork) implements EvidenceMessage {
        @Override
        public void write(Writer out) {
            out.put(fork);
        }
    }

    /// Sent once a second while an early certificate has no COMMIT certificate to match: such certificates, and the
    /// sender's own newest finalization in their epochs.
    record Decisions(List<Certificate<?>> certificates) implements EvidenceMessage {
        public Decisions {
            MalformedException.require(
                    certificates.stream().allMatch(certificate -> Convictions.decides(certificate.statement())),
                    "a certificate decides no block");
        }

        static Decisions read(Reader in) {
            return new Decisions(in.list(MAX_DECISIONS, Certificate::readAny));
        }

        @Override
        public void write(Writer out) {
            out.list(certificates, Certificate::writeAny);
        }
    }

    /// Answers a [ResultDigest] that the sender does not share, with the COMMITs that it holds for that height.
    record Dispute(List<Signed<?>> statements) implements EvidenceMessage {
        @Override
        public void write(Writer out) {
            out.list(statements, Signed::writeAny);
        }
    }
}
