package meridian.testkit.load.traffic;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import meridian.client.Basis;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// All that came back in a run, from some banks or from all. A transfer that is in none of the answers is unfinished.
///
/// @param revisions early answers of which the COMMIT certificate said something else
/// @param unconfirmed early answers for which no gateway gave the COMMIT certificate when asked
/// @param feeds one for each bank that followed its feed
/// @param retried how many times a transfer was sent again, after a refusal or with its outcome pending
public record Transcript(
        AnswerLog answers,
        List<Revision> revisions,
        long unconfirmed,
        List<Reading> readings,
        List<FeedRead> feeds,
        long retried,
        long failedReads)
        implements Writable {
    private static final int MAX_ELEMENTS = 1 << 28;

    /// Two answers to one transfer.
    public record Revision(Answers early, Answers later) implements Writable {
        public boolean changesNothing() {
            return later.basis() == Basis.COMMIT
                    && later.code() == early.code()
                    && Answers.LEDGER_ORDER.compare(later, early) == 0;
        }

        @Override
        public void write(Writer out) {
            out.put(early).put(later);
        }
    }

    public static Transcript merge(Collection<Transcript> parts) {
        var answers = new AnswerLog();
        parts.forEach(part -> answers.addAll(part.answers));
        return new Transcript(
                answers,
                all(parts, Transcript::revisions),
                parts.stream().mapToLong(Transcript::unconfirmed).sum(),
                all(parts, Transcript::readings),
                all(parts, Transcript::feeds),
                parts.stream().mapToLong(Transcript::retried).sum(),
                parts.stream().mapToLong(Transcript::failedReads).sum());
    }

    private static <T> List<T> all(Collection<Transcript> parts, Function<Transcript, List<T>> list) {
        return parts.stream().flatMap(part -> list.apply(part).stream()).toList();
    }

    Transcript with(AnswerLog other) {
        return new Transcript(other, revisions, unconfirmed, readings, feeds, retried, failedReads);
    }

    public long highestHeight() {
        long read = readings.stream().mapToLong(Reading::height).max().orElse(0);
        long fed = feeds.stream().mapToLong(FeedRead::throughHeight).max().orElse(0);
        return Math.max(answers.highestHeight(), Math.max(read, fed));
    }

    public static Transcript read(Reader in) {
        return new Transcript(
                AnswerLog.read(in),
                in.list(MAX_ELEMENTS, each -> new Revision(Answers.read(each), Answers.read(each))),
                in.u64(),
                in.list(MAX_ELEMENTS, Reading::read),
                in.list(MAX_ELEMENTS, FeedRead::read),
                in.u64(),
                in.u64());
    }

    @Override
    public void write(Writer out) {
        out.put(answers).list(revisions).u64(unconfirmed).list(readings).list(feeds);
        out.u64(retried).u64(failedReads);
    }
}
