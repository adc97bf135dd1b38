package meridian.protocol.message;

import meridian.protocol.act.Attestation;
import meridian.protocol.act.Concern;
import meridian.protocol.act.Plea;
import meridian.protocol.act.Wait;
import meridian.protocol.act.Word;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writer;

/// What nodes say to each other about replacing a member, and about ledger time that stands still. While all is
/// well, they say nothing.
public sealed interface MembershipMessage extends Message {
    Variants<MembershipMessage> VARIANTS = new Variants<MembershipMessage>("membership message")
            .with(1, Attested.class, in -> new Attested(Attestation.Signed.read(in)))
            .with(2, Waited.class, in -> new Waited(Word.Signed.read(in, Wait::read)))
            .with(3, Pleaded.class, in -> new Pleaded(Word.Signed.read(in, Plea::read)))
            .with(4, Concerned.class, in -> new Concerned(Word.Signed.read(in, Concern::read)));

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
