package meridian.testkit.chaos.fault;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.gateway.access.Scope;
import meridian.testkit.chaos.history.Recorder;

/// Sets a bank's two gateways against each other, while its callers send to both.
record Rivals(Cluster cluster, ClusterHttp http, Levers levers, Recorder recorder) {
    private static final int STEP_MILLIS = 900;
    private static final Duration TAKEOVER_PATIENCE = Duration.ofSeconds(3);

    /// One sleeps through the other's takeover, and takes the bank back as it wakes.
    ///
    /// @param members are paused meanwhile
    /// @param hasQuorum if so, it sleeps until it doubts the quorum while the other pays. If not, all is over while
    ///     the first calls still wait at both
    void duel(Entry sleeper, Entry usurper, List<Entry> members, boolean hasQuorum, Random dice)
            throws IOException, InterruptedException {
        askToTakeOver(sleeper);
        Thread.sleep(dice.nextInt(500, 1500));
        for (Entry member : members) levers.pause(member);
        Thread.sleep(dice.nextInt(STEP_MILLIS));
        Entry process = cluster.process(sleeper.name());
        levers.pause(process);
        askToTakeOver(usurper);
        Thread.sleep(hasQuorum ? dice.nextInt(2500, 4500) : dice.nextInt(STEP_MILLIS));
        levers.heal(List.of(process));
        Thread.sleep(dice.nextInt(STEP_MILLIS));
        askToTakeOver(sleeper);
        Thread.sleep(dice.nextInt(STEP_MILLIS));
        levers.heal(members);
    }

    /// It may lose, or wait for a quorum, so any outcome is right.
    void askToTakeOver(Entry gateway) {
        recorder.note(gateway.bank() + " takes over at " + gateway.name());
        Entry operator = BankTokens.forScope(cluster, gateway, Scope.OPERATE);
        var request = ClusterHttp.request(operator, "/v1/takeover", TAKEOVER_PATIENCE);
        Thread.startVirtualThread(() -> {
            try {
                http.exchange(operator, request.POST(BodyPublishers.noBody()));
            } catch (CommandFailure | ClusterHttp.Unanswered _) {
                // The callers' answers show what came of it.
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
