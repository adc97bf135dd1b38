package meridian.testkit.load;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.drive.Load;
import meridian.testkit.load.report.GatewayCosts;
import meridian.testkit.load.traffic.JoinedTraffic;
import meridian.testkit.load.traffic.Transcript;
import tools.jackson.databind.node.ObjectNode;

/// Messages, and plain transfers beside them. Each has its own figures, and they are checked as one.
///
/// @param startNanos the `System.nanoTime` at which the messages start
record SideBySide(Load messages, HostRun plain, long startNanos) implements Load {
    @Override
    public void drive(Stages stages) throws InterruptedException, ExecutionException {
        var plainHeight = new CompletableFuture<Long>();
        var beside = new FutureTask<>(() -> {
            try {
                Thread.sleep(Duration.ofNanos(startNanos - HostRun.LEAD_NANOS - System.nanoTime()));
                plain.drive(new Stages(() -> {}, () -> {}, height -> {
                    plainHeight.complete(height);
                    return height;
                }));
                return true;
            } finally {
                plainHeight.complete(0L);
            }
        });
        Thread.ofPlatform().name("plain").daemon().start(beside);
        messages.drive(new Stages(
                stages.measuring(),
                stages.measured(),
                height -> stages.end().agree(Math.max(height, plainHeight.get()))));
        beside.get();
    }

    @Override
    public void write(Writer out) {
        out.put(messages).put(plain);
    }

    @Override
    public void addAll(Reader other) {
        messages.addAll(other);
        plain.addAll(other);
    }

    @Override
    public JoinedTraffic traffic() {
        return new JoinedTraffic(messages.traffic(), plain.traffic());
    }

    @Override
    public Transcript transcript() {
        return traffic().join(messages.transcript(), plain.transcript());
    }

    /// What the gateways cost cannot be told apart, and so is left out.
    @Override
    public List<String> report(ObjectNode json, GatewayCosts costs, Findings findings) {
        List<String> failures = messages.report(json, GatewayCosts.UNKNOWN, findings);
        ObjectNode apart = Json.object();
        List<String> ofPlain = plain.report(apart, GatewayCosts.UNKNOWN, findings);
        json.set("plain", apart.without(List.of("wrong", "checked")));
        return Stream.concat(failures.stream(), ofPlain.stream()).toList();
    }
}
