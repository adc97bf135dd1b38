package meridian.testkit.load.traffic;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// All that came back in a run, from some banks or from all. A transfer that is in none of the answers is unfinished.
///
/// @param finals what the COMMIT certificate said later of the first transfer in each stretch of early answers
/// @param retried how many times a transfer was sent again, after a refusal or with its outcome pending
/// @param endNanos when the run stopped waiting
public record Transcript(
        List<Answers> answers,
        List<Answers> finals,
        List<Reading> readings,
        long retried,
        long failedReads,
        long endNanos)
        implements Writable {
    private static final int MAX_ELEMENTS = 1 << 28;

    public static Transcript merge(Collection<Transcript> parts) {
        return new Transcript(
                parts.stream().flatMap(part -> part.answers.stream()).toList(),
                parts.stream().flatMap(part -> part.finals.stream()).toList(),
                parts.stream().flatMap(part -> part.readings.stream()).toList(),
                parts.stream().mapToLong(Transcript::retried).sum(),
                parts.stream().mapToLong(Transcript::failedReads).sum(),
                parts.stream().mapToLong(Transcript::endNanos).max().orElse(0));
    }

    public Transcript withFinals(List<Answers> confirmed) {
        return new Transcript(answers, confirmed, readings, retried, failedReads, endNanos);
    }

    /// For each bank, the sequence numbers that have an answer.
    public BitSet[] answered(int banks) {
        var answered = new BitSet[banks];
        for (int bank = 0; bank < banks; bank++) answered[bank] = new BitSet();
        for (Answers run : answers) answered[run.bank()].set(run.firstSequence(), run.firstSequence() + run.count());
        return answered;
    }

    public long highestHeight() {
        return Math.max(
                answers.stream().mapToLong(Answers::height).max().orElse(0),
                readings.stream().mapToLong(Reading::height).max().orElse(0));
    }

    public static Transcript read(Reader in) {
        return new Transcript(
                in.list(MAX_ELEMENTS, Answers::read),
                in.list(MAX_ELEMENTS, Answers::read),
                in.list(MAX_ELEMENTS, Reading::read),
                in.u64(),
                in.u64(),
                in.u64());
    }

    @Override
    public void write(Writer out) {
        out.list(answers)
                .list(finals)
                .list(readings)
                .u64(retried)
                .u64(failedReads)
                .u64(endNanos);
    }
}
