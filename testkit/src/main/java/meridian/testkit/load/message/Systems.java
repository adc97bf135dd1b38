package meridian.testkit.load.message;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.testkit.load.message.Script.Range;
import meridian.testkit.load.report.Period;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// The payers and payees of one host's banks, spread evenly over a few threads.
final class Systems implements AutoCloseable {
    private static final long TICK_MICROS = 1000;

    /// A thread is then about half busy. The work of a single payment at its payer is the unit.
    private static final double WORK_PER_THREAD = 10_000;

    private static final double WORK_OF_A_LINE = 0.2;
    private static final double WORK_OF_A_PAYEE = 0.5;

    // A payer has connections ready for half a second of its calls, and opens more for up to two seconds.
    private static final double READY_SECONDS = 0.5;
    private static final double MOST_SECONDS = 2;
    private static final double SHARE_OF_OPEN_FILES = 0.7;
    private static final Link.Size LEAST = new Link.Size(4, 32);

    /// A payee makes a call a tick at most, and these last while its gateway takes a quarter of a second for each.
    private static final int MOST_OF_A_PAYEE = 256;

    private static final long SILENCE_NANOS = 500_000_000;

    private record Job(double work, Function<EventLoop, BankSystem> start) {}

    private static final class Worker {
        final EventLoop thread;
        final List<BankSystem> systems = new ArrayList<>();
        double work;

        Worker(EventLoop thread) {
            this.thread = thread;
        }
    }

    private final Scene scene;
    private final Period period;
    private final @Nullable SslContext tls;
    private final IoThreads threads;
    private final List<Worker> workers = new ArrayList<>();
    private final List<Future<?>> ticking = new ArrayList<>();

    /// @param gateways by bank index, with the writer first
    Systems(Scene scene, Period period, Map<Integer, List<Entry>> gateways, @Nullable SslContext tls) {
        this.scene = scene;
        this.period = period;
        this.tls = tls;
        List<Job> jobs = jobs(gateways);
        double work = jobs.stream().mapToDouble(Job::work).sum();
        int count = Math.clamp(
                (long) Math.ceil(work / WORK_PER_THREAD),
                1,
                Runtime.getRuntime().availableProcessors());
        threads = new IoThreads("load-io", count);
        for (int i = 0; i < count; i++) workers.add(new Worker(threads.next()));
        for (Job job : jobs) {
            Worker idlest = workers.stream()
                    .min(Comparator.comparingDouble(worker -> worker.work))
                    .orElseThrow();
            idlest.work += job.work;
            idlest.systems.add(job.start.apply(idlest.thread));
        }
        for (Worker worker : workers) {
            ticking.add(worker.thread.scheduleWithFixedDelay(
                    () -> worker.systems.forEach(BankSystem::tick), 0, TICK_MICROS, TimeUnit.MICROSECONDS));
        }
    }

    /// The largest first.
    private List<Job> jobs(Map<Integer, List<Entry>> gateways) {
        Script script = scene.script();
        double calls = gateways.entrySet().stream()
                .mapToDouble(bank -> perSecond(script.singlesOf(bank.getKey()))
                        * bank.getValue().size())
                .sum();
        double mostSeconds = Math.min(MOST_SECONDS, openFiles() * SHARE_OF_OPEN_FILES / calls);
        var jobs = new ArrayList<Job>();
        gateways.forEach((bank, own) -> {
            Range singles = script.singlesOf(bank);
            Range lines = script.linesOf(bank);
            double rate = perSecond(singles);
            var size = size(rate * Math.min(READY_SECONDS, mostSeconds), rate * mostSeconds);
            jobs.add(new Job(rate, thread -> payer(bank, singles, links(thread, own, size), SILENCE_NANOS)));
            if (lines.count() > 0) jobs.add(files(bank, lines, own));
            double offers = rate + perSecond(lines);
            var ofPayee = size(Math.min(offers / 4, MOST_OF_A_PAYEE / 2.0), Math.min(offers, MOST_OF_A_PAYEE));
            jobs.add(new Job(
                    offers * WORK_OF_A_PAYEE, thread -> new Payee(scene, bank, links(thread, own, ofPayee), offers)));
        });
        jobs.sort(Comparator.comparingDouble(Job::work).reversed());
        return jobs;
    }

    /// A file's answer waits for the slowest of its payees.
    private Job files(int bank, Range lines, List<Entry> own) {
        double files =
                perSecond(lines) / scene.script().messageOf(lines.first()).count();
        double thought = Script.LONGEST_THOUGHT_NANOS / 1e9;
        var size = size(files * (READY_SECONDS + thought), files * (MOST_SECONDS + thought));
        return new Job(
                perSecond(lines) * WORK_OF_A_LINE,
                thread -> payer(bank, lines, links(thread, own, size), SILENCE_NANOS + Script.LONGEST_THOUGHT_NANOS));
    }

    private Payer payer(int bank, Range payments, List<Link> links, long silenceNanos) {
        return new Payer(scene, bank, payments, new Route(links, silenceNanos), new ResendBudget(perSecond(payments)));
    }

    private List<Link> links(EventLoop thread, List<Entry> gateways, Link.Size size) {
        return gateways.stream()
                .map(gateway -> new Link(thread, gateway, tls, size, scene.findings()))
                .toList();
    }

    private static Link.Size size(double ready, double most) {
        return new Link.Size(LEAST.ready() + (int) ready, LEAST.most() + (int) most);
    }

    /// In the measured period.
    private double perSecond(Range payments) {
        int first = payments.first();
        for (int end = payments.end(); first < end; ) {
            int middle = (first + end) >>> 1;
            if (scene.script().dueNanos(middle) < period.startNanos()) first = middle + 1;
            else end = middle;
        }
        return (payments.end() - first) / period.seconds();
    }

    private static long openFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }

    /// Throws what has ended a thread's ticks.
    boolean areDone(Class<? extends BankSystem> kind) throws InterruptedException, ExecutionException {
        for (Future<?> ticks : ticking) {
            if (ticks.isDone()) ticks.get();
        }
        return workers.stream()
                .flatMap(worker -> worker.systems.stream())
                .filter(kind::isInstance)
                .allMatch(BankSystem::isDone);
    }

    /// The caller may then read what they have noted.
    void stop(Class<? extends BankSystem> kind) throws InterruptedException, ExecutionException {
        for (Worker worker : workers) {
            worker.thread
                    .submit(() ->
                            worker.systems.stream().filter(kind::isInstance).forEach(BankSystem::stop))
                    .get();
        }
    }

    @Override
    public void close() {
        ticking.forEach(ticks -> ticks.cancel(false));
        threads.close();
    }
}
