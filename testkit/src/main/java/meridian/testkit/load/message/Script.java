package meridian.testkit.load.message;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.traffic.JoinedTraffic;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;

/// Every payment of a run, and what its payee will do about it. All hosts work out the same from the seed.
///
/// Payments are numbered from 0, bank by bank: first a bank's single payments, and then the lines of its files.
public final class Script {
    /// A gateway's default `instant_limit_ms`. It runs from the stamp, which is when the payment was due.
    static final long LIMIT_NANOS = 7_000_000_000L;

    static final long LONGEST_THOUGHT_NANOS = 2_000_000_000;

    /// More than any account has, within the 18 digits that the schema allows.
    private static final long LARGEST_AMOUNT = 99_999_999_999_999_999L;

    private static final List<String> REJECTIONS = List.of("AC04", "AC06", "AG01", "MS03");
    private static final HexFormat HEX = HexFormat.of().withUpperCase();
    private static final int NUMBER_DIGITS = 8;

    private enum Draw {
        SLOW,
        THOUGHT,
        REJECTION,
        WORDING
    }

    /// The payments from `first` up to but excluding `end`.
    record Range(int first, int end) {
        int count() {
            return end - first;
        }
    }

    private final Traffic singles;
    private final Traffic both;
    private final Habits habits;
    private final long seed;
    private final String run;
    private final String mark;

    /// By bank, with one more element for the end.
    private final int[] firsts;

    /// @param idSalt fresh for each run, so that no identifier repeats an earlier run's
    public Script(Traffic singles, Traffic lines, Habits habits, long seed, long idSalt) {
        this.singles = singles;
        this.habits = habits;
        this.seed = new SplittableRandom(seed).nextLong();
        both = new JoinedTraffic(singles, lines);
        run = Long.toString(idSalt >>> 13 | 1L << 50, Character.MAX_RADIX).toUpperCase(Locale.ROOT);
        mark = run + "T";
        firsts = new int[both.banks() + 1];
        for (int bank = 0; bank < both.banks(); bank++)
            firsts[bank + 1] = Math.addExact(firsts[bank], both.count(bank));
    }

    int banks() {
        return both.banks();
    }

    int total() {
        return firsts[banks()];
    }

    Range paymentsOf(int bank) {
        return new Range(firsts[bank], firsts[bank + 1]);
    }

    Range singlesOf(int bank) {
        return new Range(firsts[bank], firsts[bank] + singles.count(bank));
    }

    Range linesOf(int bank) {
        return new Range(firsts[bank] + singles.count(bank), firsts[bank + 1]);
    }

    int payerOf(int payment) {
        int low = 0;
        for (int high = banks() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (firsts[middle + 1] <= payment) low = middle + 1;
            else high = middle;
        }
        return low;
    }

    int payeeOf(int payment) {
        return AccountId.bankOf(describe(payment).to);
    }

    boolean isLine(int payment) {
        return payment >= singlesOf(payerOf(payment)).end;
    }

    /// The payment alone, or its whole file.
    Range messageOf(int payment) {
        Range lines = linesOf(payerOf(payment));
        if (payment < lines.first) return new Range(payment, payment + 1);
        int first = payment - (payment - lines.first) % habits.fileLines();
        return new Range(first, Math.min(lines.end, first + habits.fileLines()));
    }

    /// Counted from the start of the run. A file is due once it is full.
    long dueNanos(int payment) {
        int bank = payerOf(payment);
        return both.dueNanos(bank, messageOf(payment).end - 1 - firsts[bank]);
    }

    /// Its id is a UUID of version 4, and is the ledger's only if its bank sends a UETR.
    TransferFields describe(int payment) {
        var fields = new TransferFields();
        int bank = payerOf(payment);
        both.describe(bank, payment - firsts[bank], fields);
        fields.idHigh = (fields.idHigh & ~0xF000L) | 0x4000;
        fields.idLow = (fields.idLow << 2 >>> 2) | Long.MIN_VALUE;
        fields.amount = Math.min(fields.amount, LARGEST_AMOUNT);
        return fields;
    }

    long thoughtNanos(int payment) {
        double point = draw(payment, Draw.THOUGHT).nextDouble();
        if (draw(payment, Draw.SLOW).nextDouble() < habits.slowShare())
            return (long) (LONGEST_THOUGHT_NANOS * (1 + point) / 2);
        return (long) (habits.thinkMillis() * 1e6 * Math.pow(4, 2 * point - 1));
    }

    /// The code with which the payee rejects it, or empty text if the payee accepts.
    String rejectionOf(int payment) {
        SplittableRandom dice = draw(payment, Draw.REJECTION);
        return dice.nextDouble() < habits.rejectShare() ? REJECTIONS.get(dice.nextInt(REJECTIONS.size())) : "";
    }

    /// Chooses among names, texts and optional parts. It is never negative.
    int wordingOf(int payment) {
        return draw(payment, Draw.WORDING).nextInt(Integer.MAX_VALUE);
    }

    /// Stands in one or more of the transaction's identifiers.
    String tagOf(int payment) {
        return mark + HEX.toHexDigits(payment);
    }

    String messageIdOf(Range message) {
        return run + "M" + HEX.toHexDigits(message.first);
    }

    /// The payment whose tag is the first in this text, or -1 if there is none of this run.
    int paymentIn(String text) {
        int at = text.indexOf(mark);
        if (at < 0) return -1;
        int payment = HexFormat.fromHexDigits(text, at + mark.length(), at + mark.length() + NUMBER_DIGITS);
        return payment >= 0 && payment < total() ? payment : -1;
    }

    private SplittableRandom draw(int payment, Draw purpose) {
        return new SplittableRandom(seed + ((long) payment << 2 | purpose.ordinal()));
    }
}
