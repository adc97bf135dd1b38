package meridian.testkit.load.message;

/// How the banks' systems behave.
///
/// @param fileLines how many transactions a file has
/// @param thinkMillis the median of a payee's usual time for an offer, which is from a quarter to four times this
/// @param slowShare of all offers, those about which it thinks for one to two seconds
/// @param rejectShare of all offers, those that it rejects
public record Habits(int fileLines, double thinkMillis, double slowShare, double rejectShare) {
    public static final Habits USUAL = new Habits(200, 20, 0.01, 0.02);

    private static final int MAX_FILE_LINES = 2000;
    private static final int MAX_THINK_MILLIS = 500;

    public Habits {
        if (fileLines < 1 || fileLines > MAX_FILE_LINES)
            throw new IllegalArgumentException("a file has from 1 to " + MAX_FILE_LINES + " lines");
        if (!(thinkMillis >= 0 && thinkMillis <= MAX_THINK_MILLIS))
            throw new IllegalArgumentException("a payee usually thinks from 0 to " + MAX_THINK_MILLIS + " ms");
        if (!(slowShare >= 0 && slowShare <= 1 && rejectShare >= 0 && rejectShare <= 1))
            throw new IllegalArgumentException("a share is from 0 to 1");
    }
}
