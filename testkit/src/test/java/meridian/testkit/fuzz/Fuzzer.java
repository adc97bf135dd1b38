package meridian.testkit.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Mutations;

/// Feeds a parser changed copies of good input. It may accept one or refuse it with its own named exception, and must
/// never throw anything else, or take memory or processor time out of all proportion to what it was given.
/// `-Dfuzz.rounds=N` searches for longer.
///
/// The test of a parser that is private to its package stands in that package.
public final class Fuzzer {
    public interface Parser {
        void parse(byte[] input) throws Exception;
    }

    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 2000);
    private static final long SPARE_BYTES = 4 << 20;
    private static final long BYTES_PER_INPUT_BYTE = 2000;
    private static final long SPARE_NANOS = 2_000_000_000;
    private static final long NANOS_PER_INPUT_BYTE = 1000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|[\\w.+-]+");
    private static final Pattern TOKEN = Pattern.compile("\"[^\"]*\"|[\\w.+-]+|\\[[^\\[\\]]*]|\\{[^{}]*}");
    private static final List<String> ODD_TOKENS = List.of(
            "",
            "null",
            "true",
            "[]",
            "{}",
            "[[]]",
            "[null]",
            "0",
            "-1",
            "-0",
            "1.5",
            "1e999",
            "65536",
            "2147483648",
            "9223372036854775807",
            "9223372036854775808",
            "9".repeat(400),
            "\"\"",
            "\" \"",
            "\"\\u0000\"",
            "\"\\ud800\"",
            "\"-\"",
            "\"00\"",
            "\"1,000\"",
            "\"١٢٣\"",
            "\"B01-281474976710656\"",
            "\"" + "a".repeat(5000) + "\"",
            "[".repeat(2000));

    private Fuzzer() {}

    public static void binary(List<byte[]> samples, Class<? extends Exception> refusal, Parser parser) {
        run(samples, Mutations::of, refusal, parser);
    }

    /// For JSON, CSV and single values: most changes replace a whole token, so that the result gets past the syntax.
    public static void text(List<byte[]> samples, Class<? extends Exception> refusal, Parser parser) {
        run(
                samples,
                (input, dice) -> dice.chance(0.3) ? Mutations.of(input, dice) : withOtherToken(input, dice),
                refusal,
                parser);
    }

    public static List<byte[]> bytes(String... texts) {
        return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
    }

    static void run(
            List<byte[]> samples,
            BiFunction<byte[], Dice, byte[]> change,
            Class<? extends Exception> refusal,
            Parser parser) {
        assertFalse(samples.isEmpty());
        for (byte[] sample : samples)
            assertTrue(accepts(sample, refusal, parser), () -> "refused the good " + show(sample));
        int refused = 0;
        for (int seed = 0; seed < ROUNDS; seed++) {
            var dice = new Dice(seed);
            byte[] input = dice.pick(samples);
            for (long changes = dice.scale(1, 3); changes > 0; changes--) input = change.apply(input, dice);
            long before = THREADS.getCurrentThreadAllocatedBytes();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            if (!accepts(input, refusal, parser)) refused++;
            long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
            if (nanos > SPARE_NANOS + NANOS_PER_INPUT_BYTE * input.length) {
                throw new AssertionError(nanos + " ns of processor time went on " + show(input));
            }
            long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
            if (allocated > SPARE_BYTES + BYTES_PER_INPUT_BYTE * input.length) {
                throw new AssertionError(allocated + " bytes were allocated for " + show(input));
            }
        }
        assertTrue(refused > 0, "nothing was refused");
    }

    private static boolean accepts(byte[] input, Class<? extends Exception> refusal, Parser parser) {
        try {
            parser.parse(input);
            return true;
        } catch (Exception | AssertionError | StackOverflowError e) {
            if (refusal.isInstance(e)) return false;
            throw new AssertionError(e + " for " + show(input), e);
        }
    }

    private static byte[] withOtherToken(byte[] input, Dice dice) {
        String text = new String(input, UTF_8);
        List<MatchResult> tokens =
                (dice.nextBoolean() ? TOKEN : WORD).matcher(text).results().toList();
        if (tokens.isEmpty()) return Mutations.of(input, dice);
        MatchResult old = dice.pick(tokens);
        String other = switch (dice.nextInt(4)) {
            case 0 -> dice.pick(tokens).group();
            case 1 -> old.group() + "," + old.group();
            default -> dice.pick(ODD_TOKENS);
        };
        return (text.substring(0, old.start()) + other + text.substring(old.end())).getBytes(UTF_8);
    }

    private static String show(byte[] input) {
        String text = new String(input, UTF_8);
        return text.indexOf('\0') < 0 ? text : HexFormat.of().formatHex(input);
    }
}
