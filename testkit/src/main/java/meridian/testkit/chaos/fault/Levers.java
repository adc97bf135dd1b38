package meridian.testkit.chaos.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.cli.CommandFailure;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Gateways;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.Recorder;
import org.apache.commons.io.file.PathUtils;

/// What can be done to the processes of a local cluster from outside, and how to undo it.
final class Levers {
    private static final int DRILL_ATTEMPTS = 3;

    private enum Harm {
        KILLED,
        PAUSED,
        DRILLED
    }

    private final Cluster cluster;
    private final Processes processes;
    private final Recorder recorder;
    private final Map<Entry, Harm> harmed = new LinkedHashMap<>();
    private final Map<Entry, Long> harmedMicros = new LinkedHashMap<>();
    private final List<Gateways> gateways;
    private final Set<Entry> copied = new HashSet<>();

    Levers(Cluster cluster, List<Gateways> gateways, Recorder recorder) {
        this.gateways = gateways;
        this.cluster = cluster;
        this.recorder = recorder;
        processes = new Processes(cluster);
    }

    /// All get their signal before any is waited for.
    void kill(List<Entry> victims) throws InterruptedException {
        recorder.note("kill " + victims);
        victims.forEach(this::beginHarm);
        victims.stream()
                .flatMap(victim -> processes.find(victim).stream())
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        for (Entry victim : victims) {
            processes.kill(victim);
            harmed.put(victim, Harm.KILLED);
        }
    }

    void pause(Entry victim) throws IOException, InterruptedException {
        recorder.note("pause " + victim);
        beginHarm(victim);
        harmed.put(victim, Harm.PAUSED);
        signal("STOP", victim);
    }

    void drill(Entry node, String order) {
        recorder.note("drill " + node + " " + order);
        beginHarm(node);
        harmed.put(node, Harm.DRILLED);
        var words = new ArrayList<>(List.of("drill", "--dir", cluster.dir().toString(), node.name()));
        words.addAll(List.of(order.split(" ", -1)));
        for (int i = 0; i < DRILL_ATTEMPTS; i++) if (Main.run(words.toArray(String[]::new)) == 0) return;
        throw new CommandFailure(node + " takes no drill; see " + cluster.logOf(node));
    }

    void wipe(Entry killed) throws IOException {
        recorder.note("wipe " + killed);
        recordHarm(killed, recorder.nowMicros(), true);
        PathUtils.deleteDirectory(cluster.dataOf(killed));
    }

    /// Copies a killed process's whole data folder, unless there is an older copy.
    void keepCopy(Entry killed) throws IOException {
        if (!copied.add(killed)) return;
        if (Files.exists(copyOf(killed))) PathUtils.deleteDirectory(copyOf(killed));
        PathUtils.copyDirectory(cluster.dataOf(killed), copyOf(killed));
    }

    boolean hasCopy(Entry process) {
        return copied.contains(process);
    }

    void restoreCopy(Entry killed) throws IOException {
        recorder.note("put an old copy in place of the data of " + killed);
        recordHarm(killed, recorder.nowMicros(), true);
        PathUtils.deleteDirectory(cluster.dataOf(killed));
        Files.move(copyOf(killed), cluster.dataOf(killed));
        copied.remove(killed);
    }

    /// Returns once they all run and listen, however far behind they are.
    void heal(List<Entry> patients) throws IOException, InterruptedException {
        if (patients.isEmpty()) return;
        recorder.note("heal " + patients);
        for (Entry patient : patients) {
            if (harmed.get(patient) == Harm.PAUSED) signal("CONT", patient);
            if (harmed.get(patient) == Harm.DRILLED) drill(patient, "heal");
        }
        List<Entry> killed = patients.stream()
                .filter(patient -> harmed.get(patient) == Harm.KILLED)
                .toList();
        patients.forEach(harmed::remove);
        new Startup(cluster).startListening(killed);
        if (!killed.isEmpty()) recorder.note("listening: " + killed);
        for (Entry patient : patients) {
            Long fromMicros = harmedMicros.remove(patient);
            if (fromMicros != null) recordHarm(patient, fromMicros, false);
        }
    }

    private void beginHarm(Entry victim) {
        harmedMicros.putIfAbsent(victim, recorder.nowMicros());
    }

    private void recordHarm(Entry victim, long fromMicros, boolean losesDisk) {
        List<Integer> banks = gateways.stream()
                .filter(own -> own.all().stream().anyMatch(each -> each.name().equals(victim.name())))
                .map(Gateways::bank)
                .toList();
        recorder.add(at -> new Event.Harm(at, fromMicros, banks, losesDisk));
    }

    boolean isKilled(Entry process) {
        return harmed.get(process) == Harm.KILLED;
    }

    void healAll() throws IOException, InterruptedException {
        heal(List.copyOf(harmed.keySet()));
    }

    void awaitServing(Entry process) throws IOException, InterruptedException {
        new Startup(cluster).awaitServing(List.of(process));
    }

    /// Records any process that has ended unasked, and counts it as killed.
    void takeRollCall() throws IOException {
        for (Entry process : cluster.processes()) {
            if (harmed.get(process) == Harm.KILLED || processes.find(process).isPresent()) continue;
            recorder.expect(Promise.RECOVERS, process.name(), "running", "ended: " + processes.lastWords(process));
            harmed.put(process, Harm.KILLED);
        }
    }

    /// Java can send no signal but those that end a process, and `kill` is not everywhere a program.
    private void signal(String name, Entry process) throws IOException, InterruptedException {
        ProcessHandle handle = processes.find(process).orElseThrow(() -> new CommandFailure(process + " has ended"));
        Process shell = new ProcessBuilder("sh", "-c", "kill -" + name + " " + handle.pid()).start();
        if (shell.waitFor() != 0) throw new CommandFailure(process + " could not be sent SIG" + name);
    }

    private Path copyOf(Entry process) {
        return cluster.folderOf(process).resolve("old-data");
    }
}
