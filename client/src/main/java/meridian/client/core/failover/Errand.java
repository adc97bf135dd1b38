package meridian.client.core.failover;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.client.Lookup;
import meridian.client.Rival;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.client.core.write.Submission;
import meridian.protocol.operation.Kind;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The messages on a [Line]: the calls that only the writer can answer, and the answers.
sealed interface Errand extends Writable {
    int MAX_REASON_BYTES = 64;

    /// From a writer that is leaving. A spare of release 3.0.0 reads it as an empty question, and so [#DECLINE]s.
    Errand TAKE_OVER = new AskShown(Long.MAX_VALUE, List.of());

    /// From a spare that will not take over, because it is leaving. A writer of release 3.0.0 has no such question
    /// open.
    Errand DECLINE = new WereShown(Long.MAX_VALUE, new BitSet());

    /// Releases 4.0.0 and 5.0.0 use the tags 11 and 12, to ask for a lease. With no answer they accept nothing by one.
    Variants<Errand> VARIANTS = new Variants<Errand>("errand")
            .with(1, Submit.class, Submit::read)
            .with(2, Submitted.class, in -> new Submitted(in.u64(), in.list(Submission.MAX_OPERATIONS, Run::read)))
            .with(3, Find.class, in -> new Find(in.u64(), in.u64(), readId(in), in.u64()))
            .with(4, Found.class, in -> new Found(in.u64(), in.optional(Errand::readLookup)))
            .with(
                    5,
                    AskShown.class,
                    in -> new AskShown(in.u64(), in.list(Submission.MAX_OPERATIONS, AskShown.Place::read)))
            .with(
                    6,
                    WereShown.class,
                    in -> new WereShown(in.u64(), BitSet.valueOf(in.bytes(Submission.MAX_OPERATIONS))))
            .with(
                    7,
                    FindUsed.class,
                    in -> new FindUsed(
                            in.u64(), in.u64(), in.list(Submission.MAX_OPERATIONS, Errand::readId), in.u64()))
            .with(
                    8,
                    Used.class,
                    in -> new Used(
                            in.u64(), in.optional(bits -> BitSet.valueOf(bits.bytes(Submission.MAX_OPERATIONS)))))
            .with(9, Late.class, in -> new Late(in.u64(), Certificate.readOutcome(in)))
            .with(
                    10,
                    SubmitUnless.class,
                    in -> new SubmitUnless(Submit.read(in), in.list(in.remaining(), Rival::read)));

    /// The asker's, which the answer repeats.
    long number();

    /// A caller's write.
    ///
    /// @param answered the positions that have their answers already, and must not be signed
    record Submit(long number, long timeoutNanos, @Nullable Turn turn, Await await, BitSet answered, Bytes operations)
            implements Errand {
        static Submit read(Reader in) {
            return new Submit(
                    in.u64(),
                    in.u64(),
                    in.optional(turn -> new Turn(readId(turn), turn.optional(Errand::readId))),
                    in.oneOf(Await.values()),
                    BitSet.valueOf(in.bytes(Submission.MAX_OPERATIONS)),
                    new Bytes(in.bytes(in.remaining())));
        }

        @Override
        public void write(Writer out) {
            out.u64(number).u64(timeoutNanos).bool(turn != null);
            if (turn != null) {
                writeId(out, turn.label()).bool(turn.after() != null);
                if (turn.after() != null) writeId(out, turn.after());
            }
            out.u8(await.ordinal()).bytes(answered.toByteArray()).bytes(operations.array());
        }
    }

    /// One that has rivals.
    record SubmitUnless(Submit submit, List<Rival> rivals) implements Errand {
        @Override
        public long number() {
            return submit.number();
        }

        @Override
        public void write(Writer out) {
            out.put(submit).list(rivals);
        }
    }

    /// Answers that differ only in their indexes, which count up if they are certified.
    record Run(Answer first, int length) implements Writable {
        static Run read(Reader in) {
            return new Run(readAnswer(in), in.count(Submission.MAX_OPERATIONS));
        }

        @Override
        public void write(Writer out) {
            writeAnswer(out, first).u32(length);
        }
    }

    record Submitted(long number, List<Run> runs) implements Errand {
        static Submitted of(long number, Answers answers) {
            var runs = new ArrayList<Run>();
            for (int first = 0, end = 1; first < answers.size(); end++) {
                if (end < answers.size() && continues(answers, end)) continue;
                runs.add(new Run(answers.get(first), end - first));
                first = end;
            }
            return new Submitted(number, runs);
        }

        private static boolean continues(Answers all, int at) {
            return all.status(at) == all.status(at - 1)
                    && all.reason(at).equals(all.reason(at - 1))
                    && all.replayed(at) == all.replayed(at - 1)
                    && all.unused(at) == all.unused(at - 1)
                    && all.basis(at) == all.basis(at - 1)
                    && all.height(at) == all.height(at - 1)
                    && all.index(at) == all.index(at - 1) + (all.status(at).isCertified() ? 1 : 0);
        }

        @Override
        public void write(Writer out) {
            out.u64(number).list(runs);
        }
    }

    record Find(long number, long timeoutNanos, UUID id, long minHeight) implements Errand {
        @Override
        public void write(Writer out) {
            writeId(out.u64(number).u64(timeoutNanos), id).u64(minHeight);
        }
    }

    /// Its lookup is null if nothing could be proven.
    record Found(long number, @Nullable Lookup lookup) implements Errand {
        @Override
        public void write(Writer out) {
            out.u64(number).bool(lookup != null);
            if (lookup == null) return;
            out.bool(lookup.answer() != null);
            if (lookup.answer() != null) writeAnswer(out, lookup.answer());
            Kind kind = lookup.kind();
            out.optional(kind == null ? null : o -> o.u8(kind.ordinal())).u64(lookup.asOf());
        }
    }

    record FindUsed(long number, long timeoutNanos, List<UUID> ids, long minHeight) implements Errand {
        @Override
        public void write(Writer out) {
            List<Writable> each =
                    ids.stream().<Writable>map(id -> to -> writeId(to, id)).toList();
            out.u64(number).u64(timeoutNanos).list(each).u64(minHeight);
        }
    }

    /// Its positions are null if nothing could be proven.
    record Used(long number, @Nullable BitSet positions) implements Errand {
        @Override
        public void write(Writer out) {
            out.u64(number).optional(positions == null ? null : to -> to.bytes(positions.toByteArray()));
        }
    }

    /// A writer of release 3.0.0 waits for the answer before it calls a resend's outcome new, which it does only if no
    /// spare has shown that outcome.
    record AskShown(long number, List<Place> places) implements Errand {
        record Place(long height, int index) implements Writable {
            static Place read(Reader in) {
                return new Place(in.u64(), in.u32());
            }

            @Override
            public void write(Writer out) {
                out.u64(height).u32(index);
            }
        }

        /// Any outcome may have been shown. The writer counts its spares by asking for a height that none has.
        WereShown answer() {
            var shown = new BitSet();
            for (int i = 0; i < places.size(); i++) shown.set(i, places.get(i).height != Long.MAX_VALUE);
            return new WereShown(number, shown);
        }

        @Override
        public void write(Writer out) {
            out.u64(number).list(places);
        }
    }

    /// The positions of those that the spare may have shown.
    record WereShown(long number, BitSet positions) implements Errand {
        @Override
        public void write(Writer out) {
            out.u64(number).bytes(positions.toByteArray());
        }
    }

    /// From the writer, with no answer: an early certificate that no COMMIT certificate has followed in time. The
    /// spare may have passed on an answer from it, and must be able to prove a balance at that height.
    record Late(long number, Certificate<Outcome> certificate) implements Errand {
        @Override
        public void write(Writer out) {
            out.u64(number).put(certificate);
        }
    }

    static Errand decode(byte[] message) {
        return Reader.decode(message, VARIANTS::read);
    }

    /// Null if it is malformed. It is signed with one bank's key, which must not stop the other banks of a process.
    static @Nullable Errand decodeIfSound(byte[] message) {
        try {
            return decode(message);
        } catch (MalformedException _) {
            return null;
        }
    }

    static byte[] encode(Errand errand) {
        var out = new Writer();
        VARIANTS.write(out, errand);
        return out.toBytes();
    }

    private static Lookup readLookup(Reader in) {
        return new Lookup(in.optional(Errand::readAnswer), in.optional(kind -> kind.oneOf(Kind.values())), in.u64());
    }

    /// On a line `refused` always says that the id is unused, as release 3.0.0 reads it.
    private static Answer readAnswer(Reader in) {
        Status status = in.oneOf(Status.values());
        return new Answer(
                status,
                in.text(MAX_REASON_BYTES),
                in.u64(),
                in.u32(),
                in.bool(),
                in.oneOf(Basis.values()),
                status == Status.REFUSED);
    }

    private static Writer writeAnswer(Writer out, Answer answer) {
        Status status = answer.status() == Status.REFUSED && !answer.unused() ? Status.UNKNOWN : answer.status();
        out.u8(status.ordinal()).text(answer.reason());
        return out.u64(answer.height())
                .u32(answer.index())
                .bool(answer.replayed())
                .u8(answer.basis().ordinal());
    }

    private static UUID readId(Reader in) {
        return new UUID(in.i64(), in.i64());
    }

    private static Writer writeId(Writer out, UUID id) {
        return out.i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
    }
}
