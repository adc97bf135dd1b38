package meridian.testkit.load;

import java.nio.file.Path;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.layout.BankShares;
import meridian.client.Await;
import meridian.testkit.load.message.Habits;
import meridian.testkit.load.traffic.RateSchedule;
import meridian.testkit.load.traffic.RateSchedule.Step;
import meridian.testkit.load.traffic.Shape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// What to offer, and how.
public final class BenchOptions {
    private static final double MAX_SECONDS = 86_400;
    private static final int MAX_BATCH = 10_000;
    private static final int LULL_SECONDS = 5;

    enum Via {
        SDK,
        HTTP,
        MESSAGES
    }

    @Option(names = "--rate", paramLabel = "R", description = "Transfers a second, over all banks and hosts.")
    double rate;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure.")
    double seconds;

    @Option(names = "--replay", paramLabel = "F", description = "Send this CSV (at_ms,id,from,to,amount) instead.")
    @Nullable
    Path replay;

    @Option(
            names = "--via",
            paramLabel = "sdk|http|messages",
            description =
                    "With sdk (the default), this host's gateways run inside the benchmark until it ends."
                            + " With messages, each payment is a single pacs.008 over HTTP, which the payee's bank accepts or rejects.")
    Via via = Via.SDK;

    @Option(
            names = "--lines",
            paramLabel = "R",
            description = "With --via messages: lines of files a second on top, reported apart.")
    double linesRate;

    @Option(names = "--file-lines", paramLabel = "N", description = "With --lines: the lines of a file (default: 200).")
    int fileLines = Habits.USUAL.fileLines();

    @Option(
            names = "--think-ms",
            paramLabel = "MS",
            description =
                    "With --via messages: a payee usually thinks from a quarter to four times this (default: 20).")
    double thinkMillis = Habits.USUAL.thinkMillis();

    @Option(
            names = "--slow-offers",
            paramLabel = "SHARE",
            description = "With --via messages: offers about which it thinks for 1 to 2 s (default: 0.01).")
    double slowShare = Habits.USUAL.slowShare();

    @Option(
            names = "--rejections",
            paramLabel = "SHARE",
            description = "With --via messages: offers that it rejects (default: 0.02).")
    double rejectShare = Habits.USUAL.rejectShare();

    @Option(
            names = "--plain",
            paramLabel = "R",
            description = "With --via messages: plain transfers a second beside them, over HTTP, reported apart.")
    double plainRate;

    @Option(
            names = "--alone",
            description = "Unless --via sdk: this host sends every bank's load, and no other takes part.")
    boolean alone;

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds before measuring (default: 2 to 60, by rate).")
    @Nullable
    Double warmupSeconds;

    @Option(names = "--drain", paramLabel = "S", description = "Seconds to wait for late answers (default: 20).")
    double drainSeconds = 20;

    @Option(names = "--seed", paramLabel = "N", description = "Repeats a run's traffic, with new ids (default: fresh).")
    @Nullable
    Long seed;

    @Option(
            names = "--schedule",
            split = ",",
            paramLabel = "RxS",
            description = "Rates and their seconds, repeated, in place of --rate: 0x3,60000x1 bursts after silence.")
    List<String> schedule = List.of();

    @Option(
            names = "--step-from",
            paramLabel = "R",
            description = "After the warm-up, fall to this rate for " + LULL_SECONDS
                    + " s, so that measuring begins with a step.")
    @Nullable
    Double stepFrom;

    @Option(
            names = "--shares",
            paramLabel = "rank|national",
            description =
                    "The banks' sizes fall as 1/rank (the default), or the largest sends 25%%, ten 70%%, and all but 30 send 8%%.")
    BankShares shares = BankShares.RANK;

    @Option(names = "--feeds", description = "Every bank also follows its feed, and each entry is checked.")
    boolean feeds;

    @Option(
            names = "--feed-ms",
            paramLabel = "MS",
            description = "With --feeds: a bank that is up to date asks at most this often (default: 0, at once).")
    int feedMillis;

    @Option(
            names = "--own-connections",
            description = "With --via sdk: banks share no connection to a node, as if each ran its own process.")
    boolean ownConnections;

    @Option(names = "--batch", paramLabel = "N", description = "At most N transfers a signed batch, or HTTP request.")
    int batch = MAX_BATCH;

    @Option(names = "--await", paramLabel = "first|commit", description = "The certificate that transfers wait for.")
    Await await = Await.DEFAULT;

    @Option(names = "--no-retry", description = "Count a refused transfer as refused, and do not send it again.")
    boolean noRetry;

    @Option(names = "--reads", paramLabel = "R", description = "Proven balance reads a second beside the transfers.")
    double readRate;

    @Option(
            names = "--skew",
            paramLabel = "Z",
            description = "Zipf exponent of accounts; 0 is uniform (default: 0.99).")
    double skew = Shape.USUAL.skew();

    @Option(names = "--declines", paramLabel = "SHARE", description = "Transfers that overdraw (default: 0.01).")
    double declineShare = Shape.USUAL.declineShare();

    @Option(names = "--dominant-bank", paramLabel = "SHARE", description = "The first bank's part of all transfers.")
    double dominantBankShare;

    @Option(names = "--hot-payer", paramLabel = "SHARE", description = "One account's part of the first bank's.")
    double hotPayerShare;

    @Option(names = "--hot-payee", paramLabel = "SHARE", description = "Transfers that go to one account.")
    double hotPayeeShare;

    @Option(names = "--tiny-bank", paramLabel = "R", description = "The last bank sends only R a second.")
    double tinyBankRate;

    @Option(names = "--without", paramLabel = "BANK", description = "Leave this bank out, for 'rogue' to act as it.")
    @Nullable
    String absentBank;

    @Option(names = "--step-ms", paramLabel = "MS", description = "The timeline's resolution (default: 1000).")
    int stepMillis = 1000;

    /// The usual traffic, for callers other than the command line.
    public static BenchOptions overHttp(double rate, double seconds, double warmupSeconds) {
        var options = new BenchOptions();
        options.rate = rate;
        options.seconds = seconds;
        options.warmupSeconds = warmupSeconds;
        options.via = Via.HTTP;
        return options;
    }

    /// For the transfers of `--plain`, which go in arrays and are measured over the same period.
    BenchOptions plain() {
        BenchOptions plain = overHttp(plainRate, seconds, warmupSecondsAt(rate));
        plain.drainSeconds = drainSeconds;
        plain.stepMillis = stepMillis;
        plain.shares = shares;
        plain.skew = skew;
        plain.declineShare = declineShare;
        plain.dominantBankShare = dominantBankShare;
        plain.hotPayerShare = hotPayerShare;
        plain.hotPayeeShare = hotPayeeShare;
        plain.tinyBankRate = tinyBankRate;
        return plain;
    }

    void validate() {
        require(replay != null || seconds >= 0.001, "give --seconds, above zero");
        require(replay != null || new RateSchedule(pattern()).total() > 0, "give --rate, above zero, or --schedule");
        for (double period : new double[] {seconds, drainSeconds, warmupSeconds == null ? 0 : warmupSeconds}) {
            require(period >= 0 && period <= MAX_SECONDS, "a period is from 0 to " + (int) MAX_SECONDS + " seconds");
        }
        require(batch >= 1 && batch <= MAX_BATCH, "--batch is from 1 to " + MAX_BATCH);
        require(absentBank == null || (via == Via.SDK && replay == null), "--without needs --via sdk, and no --replay");
        require(!alone || via != Via.SDK, "--alone needs --via http or messages");
        boolean isOfTransfers =
                replay != null || feeds || readRate > 0 || noRetry || batch != MAX_BATCH || await != Await.DEFAULT;
        require(
                via != Via.MESSAGES || !isOfTransfers,
                "--via messages does not go with --replay, --feeds, --reads, --no-retry, --batch or --await");
        require(linesRate >= 0, "--lines cannot be negative");
        require(
                via == Via.MESSAGES || (linesRate == 0 && habits().equals(Habits.USUAL)),
                "--lines and the payees' options need --via messages");
        require(
                plainRate == 0 || (plainRate > 0 && via == Via.MESSAGES && schedule.isEmpty() && stepFrom == null),
                "--plain is above zero, and needs --via messages at a steady --rate");
        require(!ownConnections || via == Via.SDK, "--own-connections needs --via sdk");
        require(feedMillis == 0 || (feeds && feedMillis > 0), "--feed-ms needs --feeds, and cannot be negative");
        require(lull().isEmpty() || replay == null, "--step-from does not go with --replay");
        require(stepMillis >= 10, "--step-ms is at least 10");
        require(readRate >= 0, "--reads cannot be negative");
    }

    List<Step> pattern() {
        return schedule.isEmpty()
                ? List.of(new Step(rate, MAX_SECONDS))
                : schedule.stream().map(Step::parse).toList();
    }

    List<Step> lull() {
        return stepFrom == null ? List.of() : List.of(new Step(stepFrom, LULL_SECONDS));
    }

    Habits habits() {
        return new Habits(fileLines, thinkMillis, slowShare, rejectShare);
    }

    Shape shape() {
        return new Shape(shares, skew, declineShare, dominantBankShare, hotPayerShare, hotPayeeShare, tinyBankRate);
    }

    /// Long enough for the JIT compilers of the nodes and of this process, which have more to do at a higher rate.
    double warmupSecondsAt(double meanRate) {
        if (warmupSeconds != null) return warmupSeconds;
        if (via == Via.MESSAGES && meanRate + linesRate >= 500) return 60;
        if (meanRate < 1000) return replay == null ? 2 : 0;
        return meanRate < 10_000 ? 6 : meanRate < 200_000 ? 15 : 20;
    }

    private static void require(boolean condition, String rule) {
        if (!condition) throw new CommandFailure(rule);
    }
}
