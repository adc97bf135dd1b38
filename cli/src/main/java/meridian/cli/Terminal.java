package meridian.cli;

import java.io.PrintWriter;

/// Results go to standard output, and everything else to standard error.
public final class Terminal {
    private static final Results RESULTS = new Results();
    private static final PrintWriter OUT = new PrintWriter(RESULTS);

    private Terminal() {}

    /// Buffered, and flushed when the command ends. A write or a flush may throw [OutputFailure].
    public static PrintWriter out() {
        return OUT;
    }

    /// Shows a line of progress or a warning at once, after any results that came before it.
    public static void note(String line) {
        try {
            RESULTS.flush();
        } catch (OutputFailure _) {
            // The next write throws it again, and so does the end of the command.
        }
        System.err.println(line);
    }

    /// Ends one command's results.
    ///
    /// @throws OutputFailure if any were lost
    static void finish() {
        RESULTS.close();
    }
}
