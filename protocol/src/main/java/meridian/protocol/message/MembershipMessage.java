package meridian.protocol.message;

import java.util.List;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Concern;
import meridian.protocol.act.Consent;
import meridian.protocol.act.Plea;
import meridian.protocol.act.Wait;
import meridian.protocol.act.Word;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writer;

/// What nodes say to each other about changing the seats, and about ledger time that stands still. While all is
/// well, they say nothing.
public sealed interface MembershipMessage extends Message {
    Variants<MembershipMessage> VARIANTS = new Variants<MembershipMessage>("membership message")
            .with(1, Attested.class, in -> new Attested(Attestation.Signed.read(in)))
            .with(2, Waited.class, in -> new Waited(Word.Signed.read(in, Wait::read)))
            .with(3, Pleaded.class, in -> new Pleaded(Word.Signed.read(in, Plea::read)))
            .with(4, Concerned.class, in -> new Concerned(Word.Signed.read(in, Concern::read)))
            .with(5, Present.class, Present::read)
            .with(6, Consented.class, in -> new Consented(Word.Signed.read(in, Consent::read)));

    /// A member that wants a swap sends this to the other members and to the standbys, who answer with their own.
    record Attested(Attestation.Signed attestation) implements MembershipMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.put(attestation);
        }
    }

    /// While another size is ordered, every member and standby repeats this to all the others.
    ///
    /// @param hears those whose own has just reached it
    record Present(Fitness fitness, long wallMillis, List<String> hears) implements MembershipMessage {
        public static final int MAX_HEARD = 512;

        /// The tag of no act.
        private static final int WRAPPED = 0xFF;

        /// Whether the sender could vote, or why not.
        public enum Fitness {
            FIT,
            /// It could, but its disk would make it late.
            SLOW,
            NO_SYNC,
            BEHIND,
            NO_KEY
        }

        /// Release 4.0.0 hangs up at a kind of message that it does not know, but only drops an act that it cannot
        /// read.
        public Message wrapped() {
            return new ConsensusMessage.OfferAct(
                    new Bytes(new Writer().u8(WRAPPED).put(this).toBytes()));
        }

        /// Undoes [#wrapped], and leaves any other message as it is.
        public static Message unwrapped(Message message) {
            if (!(message instanceof ConsensusMessage.OfferAct(var act)) || act.size() == 0) return message;
            var in = new Reader(act.array());
            try {
                return in.u8() == WRAPPED ? in.whole(Present::read) : message;
            } catch (MalformedException _) {
                return message;
            }
        }

        static Present read(Reader in) {
            return new Present(in.oneOf(Fitness.values()), in.i64(), in.list(MAX_HEARD, Names::read));
        }

        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.u8(fitness.ordinal()).i64(wallMillis).list(hears, Writer::text);
        }
    }

    record Consented(Word.Signed<Consent> signed) implements MembershipMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.put(signed);
        }
    }

    record Concerned(Word.Signed<Concern> signed) implements MembershipMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.put(signed);
        }
    }

    record Pleaded(Word.Signed<Plea> signed) implements MembershipMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.put(signed);
        }
    }

    record Waited(Word.Signed<Wait> signed) implements MembershipMessage {
        @Override
        public Lane lane() {
            return Lane.VOTES;
        }

        @Override
        public void write(Writer out) {
            out.put(signed);
        }
    }
}
