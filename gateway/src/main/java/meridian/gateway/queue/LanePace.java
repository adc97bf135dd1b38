package meridian.gateway.queue;

/// How many queued payments may be under way to one payee. It grows for as long as that delays none of them, so a
/// standing queue forms nowhere: not at this gateway, the ledger or the payee's system. An instant payment shares all
/// three, and so keeps its wait.
///
/// It judges each *round* by its quickest payment, since a queue that stands delays them all and a hiccup does not.
final class LanePace {
    static final int MOST = 512;

    private static final int LEAST = 4;
    private static final int FIRST = 8;

    /// The delay that a lane may add, unless half of the undelayed time is more.
    private static final long SLACK_NANOS = 50_000_000;

    private int window = FIRST;
    private boolean isDoubling = true;
    private long undelayedNanos = Long.MAX_VALUE;
    private long quickestNanos = Long.MAX_VALUE;
    private int inRound;
    private long answers;
    private boolean isSilent;

    int window() {
        return window;
    }

    /// Counts the payee's answers so far.
    long answers() {
        return answers;
    }

    boolean isSilent() {
        return isSilent;
    }

    /// @param underWay with this one
    void answered(long tookNanos, int underWay) {
        answers++;
        isSilent = false;
        undelayedNanos = Math.min(undelayedNanos, tookNanos);
        if (2 * underWay < window) return;
        quickestNanos = Math.min(quickestNanos, tookNanos);
        if (++inRound < window) return;
        if (quickestNanos - undelayedNanos <= Math.max(SLACK_NANOS, undelayedNanos / 2)) {
            window = Math.min(MOST, isDoubling ? 2 * window : window + Math.max(1, window / 8));
        } else if (window == LEAST) {
            // So few delay nothing. The way itself has become slower.
            undelayedNanos = quickestNanos;
            isDoubling = true;
        } else {
            window = Math.max(LEAST, window * 3 / 4);
            isDoubling = false;
        }
        beginRound();
    }

    /// @param answersBefore when that payment was offered. One that its payee passes over says nothing of the others
    void unanswered(long answersBefore) {
        if (answers > answersBefore) return;
        isSilent = true;
        isDoubling = true;
        window = Math.min(window, FIRST);
        beginRound();
    }

    private void beginRound() {
        inRound = 0;
        quickestNanos = Long.MAX_VALUE;
    }
}
