package meridian.testkit.load.drive;

import java.util.List;
import java.util.concurrent.ExecutionException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.report.GatewayCosts;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import tools.jackson.databind.node.ObjectNode;

/// One host's part of a run. After the load the other hosts write theirs, and the first adds them to its own.
public interface Load extends Writable {
    /// Where the hosts meet after the load.
    interface End {
        /// Takes the highest height that this host has seen, and returns the highest that any has.
        long agree(long height) throws InterruptedException, ExecutionException;
    }

    /// Are called in this order: as the measured period begins, once it is over, and after the last answer.
    record Stages(Runnable measuring, Runnable measured, End end) {}

    void drive(Stages stages) throws InterruptedException, ExecutionException;

    void addAll(Reader other);

    Traffic traffic();

    Transcript transcript();

    /// Adds the figures, and what is wrong without a look at the ledger. Returns any other causes to fail the run.
    List<String> report(ObjectNode json, GatewayCosts costs, Findings findings);
}
