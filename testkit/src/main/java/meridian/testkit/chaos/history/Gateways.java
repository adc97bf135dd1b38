package meridian.testkit.chaos.history;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import meridian.cli.cluster.ClusterFile.Entry;

/// The gateways to which one bank's callers send. Each call goes to any of them, as behind a load balancer that knows
/// nothing of their health.
public final class Gateways {
    private final int bank;
    private final Recorder recorder;
    private final List<Entry> entries = new CopyOnWriteArrayList<>();

    public Gateways(int bank, List<Entry> entries, Recorder recorder) {
        this.bank = bank;
        this.recorder = recorder;
        entries.forEach(this::add);
    }

    public void add(Entry gateway) {
        if (entries.size() == 1) recorder.add(at -> new Event.SecondGateway(at, bank));
        entries.add(gateway);
    }

    public int bank() {
        return bank;
    }

    public List<Entry> all() {
        return List.copyOf(entries);
    }

    public Entry any() {
        return entries.get(ThreadLocalRandom.current().nextInt(entries.size()));
    }

    /// The same one, if the bank has no other.
    public Entry otherThan(Entry gateway) {
        return entries.get((entries.indexOf(gateway) + 1) % entries.size());
    }
}
