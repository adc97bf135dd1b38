package meridian.testkit.chaos.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.Recorder;

/// Does what the banks' operators do, with their commands, and records whether each ended as the manual says.
record Office(Cluster cluster, Recorder recorder) {
    private static final int PORTS_PER_PROCESS = 3;
    private static final int SUCCEEDS = 0;
    private static final int FAILS = 1;

    /// Returns the new gateway.
    Entry addSpare(String bank) throws IOException {
        int port = cluster.file().basePort()
                + PORTS_PER_PROCESS * (cluster.processes().size() + 1);
        run(SUCCEEDS, "gateway", "add-spare", bank, "--port", "" + port);
        return Cluster.open(cluster.dir()).file().spares().getLast();
    }

    void takeOver(Entry gateway) {
        run(SUCCEEDS, "gateway", "takeover", gateway.bank(), gateway.name());
    }

    void rotateKey(String bank, String kind) {
        run(SUCCEEDS, "bank", "rotate-key", kind, "--bank", bank);
    }

    void handOver(Entry member) {
        run(SUCCEEDS, "bank", "hand-over", member.name());
        run(SUCCEEDS, "bank", "resume", member.name());
    }

    /// Two thirds of the banks are too few, one more is enough, and that only once. The parameter harms no traffic.
    void passProposal(List<String> approvers, long accountsPerBank) throws IOException {
        Path file = cluster.dir().resolve("chaos-proposal.json");
        Files.deleteIfExists(file);
        run(SUCCEEDS, "propose", "set", "accounts_per_bank", "" + accountsPerBank, "--out", "" + file);
        int tooFew = 2 * approvers.size() / 3;
        for (String bank : approvers.subList(0, tooFew)) run(SUCCEEDS, "approve", "" + file, "--bank", bank);
        run(FAILS, "enact", "" + file);
        run(SUCCEEDS, "approve", "" + file, "--bank", approvers.get(tooFew));
        run(SUCCEEDS, "enact", "" + file);
        run(FAILS, "enact", "" + file);
    }

    private void run(int exitCode, String... command) {
        String line = String.join(" ", command);
        recorder.note(line);
        var words = new ArrayList<>(List.of(command));
        words.addAll(List.of("--dir", cluster.dir().toString()));
        long fromMicros = recorder.nowMicros();
        int actual = Main.run(words.toArray(String[]::new));
        recorder.add(at -> new Event.Harm(at, fromMicros, List.of(), false));
        recorder.expect(Promise.GOVERNED, "the exit code of '" + line + "'", "" + exitCode, "" + actual);
    }
}
