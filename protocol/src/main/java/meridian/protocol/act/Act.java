package meridian.protocol.act;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A change to the roster with its authority, as a block carries it.
public sealed interface Act extends Writable {
    /// A class of its own, so that loading a variant never waits for all the others.
    final class Encoding {
        private static final Variants<Act> VARIANTS = new Variants<Act>("act")
                .with(1, Swap.class, Swap::read)
                .with(2, NewVotingKey.class, NewVotingKey::read)
                .with(3, Conviction.class, in -> new Conviction(PublicKey.read(in), Misbehaviour.read(in)))
                .with(4, Governance.class, Governance::read)
                .with(5, Restart.class, in -> new Restart(in.list(Committee.MAX_SIZE, Restart.Seat::read)))
                .with(6, DatedVotingKey.class, DatedVotingKey::read)
                .with(7, Standstill.class, in -> new Standstill(Word.readAll(in, Wait::read)))
                .with(8, Reprieve.class, in -> new Reprieve(Names.read(in), Word.readAll(in, Plea::read)))
                .with(9, Safeguard.class, in -> new Safeguard(Word.readAll(in, Concern::read)))
                .with(10, Reseat.class, Reseat::read)
                .with(11, Resize.class, in -> new Resize(Reseating.read(in), Word.readAll(in, Consent::read)));

        private Encoding() {}
    }

    static Act fromBytes(Bytes bytes) {
        return Reader.decode(bytes.array(), Encoding.VARIANTS::read);
    }

    default Bytes toBytes() {
        var out = new Writer();
        Encoding.VARIANTS.write(out, this);
        return new Bytes(out.toBytes());
    }

    /// An act that changes who sits.
    sealed interface OfSeats extends Act {
        Reseating seats();
    }

    /// One that does so on the word of those who will.
    sealed interface OfAttestedSeats extends OfSeats {
        List<Attestation.Signed> attestations();
    }

    /// From version 4 of the rules, gives the committee the size that the banks have ordered. It ends the epoch.
    record Resize(Reseating seats, List<Word.Signed<Consent>> consents) implements OfSeats {
        @Override
        public void write(Writer out) {
            out.put(seats).list(consents);
        }
    }

    /// Makes several swaps, or under version 3 of the rules a change of size. It ends one epoch.
    ///
    /// @param attestations from every newcomer and from members that stay
    record Reseat(Reseating seats, List<Attestation.Signed> attestations) implements OfAttestedSeats {
        static Reseat read(Reader in) {
            return new Reseat(Reseating.read(in), in.list(Committee.MAX_SIZE, Attestation.Signed::read));
        }

        @Override
        public void write(Writer out) {
            out.put(seats).list(attestations);
        }
    }

    /// Gives one seat to a standby, which ends the epoch.
    ///
    /// @param attestations from the standby and from members that stay
    record Swap(String leaving, String joining, List<Attestation.Signed> attestations) implements OfAttestedSeats {
        @Override
        public Reseating seats() {
            return new Reseating(List.of(leaving), List.of(joining));
        }

        static Swap read(Reader in) {
            return new Swap(Names.read(in), Names.read(in), in.list(Committee.MAX_SIZE, Attestation.Signed::read));
        }

        @Override
        public void write(Writer out) {
            out.text(leaving).text(joining).list(attestations);
        }
    }

    /// A fenced node's fresh voting key, signed by its identity key. For a member it ends the epoch. It grows old as an
    /// [Attestation] does, since the node may find its old record again, and lose the fresh key.
    record DatedVotingKey(Dated dated, Signature signature) implements Act {
        /// The request, and the last block that the node had executed.
        ///
        /// @param run drawn by the process that asks, so that the notice of an earlier one does not count
        /// @param isNotice whether it only announces the key, which a member must do first
        public record Dated(NewVotingKey.Request request, Moment executed, long run, boolean isNotice)
                implements Signable {
            @Override
            public String purpose() {
                return "new-voting-key/2";
            }

            @Override
            public void write(Writer out) {
                out.put(request).put(executed).i64(run).bool(isNotice);
            }
        }

        static DatedVotingKey read(Reader in) {
            var dated = new Dated(NewVotingKey.Request.read(in), Moment.read(in), in.i64(), in.bool());
            return new DatedVotingKey(dated, Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(dated).put(signature);
        }
    }

    /// The same without a date, as the blocks of earlier releases hold it. No honest node signs one.
    record NewVotingKey(Request request, Signature signature) implements Act {
        /// Naming the key that it replaces keeps it from being replayed.
        public record Request(String node, PublicKey replaced, ProvenKey fresh) implements Signable {
            @Override
            public String purpose() {
                return "new-voting-key/1";
            }

            static Request read(Reader in) {
                return new Request(Names.read(in), PublicKey.read(in), ProvenKey.read(in));
            }

            @Override
            public void write(Writer out) {
                out.text(node).put(replaced).put(fresh);
            }
        }

        static NewVotingKey read(Reader in) {
            return new NewVotingKey(Request.read(in), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(request).put(signature);
        }
    }

    /// Refills the allowances by the time that f+1 members have waited while ledger time stood still.
    record Standstill(List<Word.Signed<Wait>> waits) implements Act {
        @Override
        public void write(Writer out) {
            out.list(waits);
        }
    }

    /// Lets a bank that has used up its epochs take one more key or seat, which the committee needs.
    record Reprieve(String bank, List<Word.Signed<Plea>> pleas) implements Act {
        @Override
        public void write(Writer out) {
            out.text(bank).list(pleas);
        }
    }

    /// Under version 1 of the rules, has funding and the close of the day follow version 2.
    record Safeguard(List<Word.Signed<Concern>> concerns) implements Act {
        @Override
        public void write(Writer out) {
            out.list(concerns);
        }
    }

    /// Proof that a voting key cheated. It needs nobody's vote, and bars the key's bank from the committee.
    record Conviction(PublicKey culprit, Misbehaviour proof) implements Act {
        @Override
        public void write(Writer out) {
            out.put(culprit).put(proof);
        }
    }

    /// A whole new committee. It counts only in a block of view 0, which no committee can order: the banks make that
    /// block in a restart ceremony, and sign its result.
    record Restart(List<Seat> seats) implements Act {
        public static final long VIEW = 0;

        public record Seat(String node, PublicKey votingKey) implements Writable {
            public static Seat read(Reader in) {
                return new Seat(Names.read(in), PublicKey.read(in));
            }

            @Override
            public void write(Writer out) {
                out.text(node).put(votingKey);
            }
        }

        @Override
        public void write(Writer out) {
            out.list(seats);
        }
    }

    /// A proposal with the approval of the consortium, or of the one bank that it concerns.
    record Governance(Proposal proposal, List<Approval> approvals) implements Act {
        static Governance read(Reader in) {
            return new Governance(Proposal.read(in), in.list(Roster.MAX_BANKS, Approval::read));
        }

        @Override
        public void write(Writer out) {
            out.put(proposal).list(approvals);
        }
    }
}
