package meridian.protocol.message;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.stage.Stage;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What nodes tell each other for their operators' sake. It is shown, and no decision rests on it.
public sealed interface MonitorMessage extends Message {
    @SuppressWarnings("ClassInitializationDeadlock") // Naming a variant does not initialize it.
    Variants<MonitorMessage> VARIANTS = new Variants<MonitorMessage>("monitor message")
            .with(1, WantVitals.class, _ -> new WantVitals())
            .with(2, Vitals.class, Vitals::read);

    @Override
    default Lane lane() {
        return Lane.DATA;
    }

    /// Asks a member for its [Vitals] during the next few seconds. Members get them unasked.
    record WantVitals() implements MonitorMessage {
        @Override
        public void write(Writer out) {}
    }

    /// How the last few seconds looked to one member.
    ///
    /// @param syncMicros what a sync of its signing record takes
    /// @param diskWaitMicros the age of its oldest call to the disk that has not returned
    /// @param stageMicros the mean of each of [Stage#AT_MEMBER], or none if it certified no operation
    /// @param members itself included
    record Vitals(long syncMicros, long diskWaitMicros, List<Long> stageMicros, List<Lateness> members)
            implements MonitorMessage {
        public Vitals {
            MalformedException.require(
                    stageMicros.isEmpty() || stageMicros.size() == Stage.AT_MEMBER.size(), "some stages are missing");
        }

        static Vitals read(Reader in) {
            return new Vitals(
                    in.u64(),
                    in.u64(),
                    in.list(Stage.AT_MEMBER.size(), Reader::u64),
                    in.list(Committee.MAX_SIZE, Lateness::read));
        }

        @Override
        public void write(Writer out) {
            out.u64(syncMicros)
                    .u64(diskWaitMicros)
                    .list(stageMicros, Writer::u64)
                    .list(members);
        }
    }

    /// How much later a member's signatures come than the round trip to it explains.
    ///
    /// @param voteMicros from a proposal to its NOTARIZE
    /// @param commitMicros from a block's becoming final to its COMMIT
    record Lateness(String member, long voteMicros, long commitMicros, long roundTripMicros) implements Writable {
        static Lateness read(Reader in) {
            return new Lateness(in.text(Member.MAX_NAME_BYTES), in.u64(), in.u64(), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.text(member).u64(voteMicros).u64(commitMicros).u64(roundTripMicros);
        }
    }
}
