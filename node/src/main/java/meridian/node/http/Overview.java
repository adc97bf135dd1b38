package meridian.node.http;

import java.util.List;
import java.util.Map;
import meridian.node.monitor.Census;
import meridian.node.monitor.Monitor;
import meridian.node.monitor.Observation;
import meridian.node.monitor.Timeline;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.replica.follower.Follower;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// All that the web page shows. None of it is about accounts.
record Overview(Monitor monitor, StatusJson status, Follower follower) {
    private static final int MAX_SWAPS = 20;

    ObjectNode now() {
        monitor.wantVitals();
        Observation seen = monitor.observe();
        ObjectNode json = Json.object().set("status", status.of(seen));
        putNodes(json.putArray("nodes"), seen);
        putSamples(json.putArray("samples"));
        putSwaps(json.putArray("swaps"), follower.epochs());
        putProofs(json.putArray("proofs"), seen.audit().files());
        return json;
    }

    private void putNodes(ArrayNode list, Observation seen) {
        Roster roster = seen.roster();
        Map<String, Census.Sighting> sightings = monitor.survey(roster.nodes());
        for (Node node : roster.nodes()) {
            Census.Sighting sighting = seen.unreachable().containsKey(node.name()) ? null : sightings.get(node.name());
            list.addObject()
                    .put("name", node.name())
                    .put("bank", roster.bank(node.bank()).name())
                    .put("role", Json.nameOf(roster.roleOf(node)))
                    .put(
                            "silent",
                            seen.unreachable().containsKey(node.name())
                                    || seen.silent().contains(node.name()))
                    .put("height", sighting == null ? null : sighting.height())
                    .put("lag_ms", sighting == null ? null : sighting.lagMillis());
        }
    }

    private void putSamples(ArrayNode list) {
        for (Timeline.Sample sample : monitor.timeline().samples()) {
            list.addObject()
                    .put("time_ms", sample.timeMillis())
                    .put("per_second", sample.operationsPerSecond())
                    .put("mean_latency_ms", sample.meanLatencyMillis())
                    .put("max_latency_ms", sample.maxLatencyMillis());
        }
    }

    private static void putSwaps(ArrayNode list, EpochChain epochs) {
        for (Handover handover :
                epochs.handoversFrom(Math.max(1, epochs.epoch() - MAX_SWAPS)).reversed()) {
            Committee next = handover.next();
            Committee before = epochs.committeeAt(handover.last().height());
            ObjectNode swap = list.addObject()
                    .put("epoch", next.epoch())
                    .put("first_height", next.firstHeight())
                    .put("time_ms", handover.last().timeMillis());
            onlyIn(before, next).forEach(swap.putArray("left")::add);
            onlyIn(next, before).forEach(swap.putArray("joined")::add);
        }
    }

    private static List<String> onlyIn(Committee one, Committee other) {
        return one.members().stream()
                .map(Member::name)
                .filter(name -> other.seatOf(name) == Committee.NO_SEAT)
                .toList();
    }

    private static void putProofs(ArrayNode list, List<MisbehaviourFile> files) {
        for (MisbehaviourFile file : files) {
            list.addObject()
                    .put("file", Evidence.nameOf(file))
                    .put("culprit", file.culprit().name())
                    .put("bank", file.culprit().bankName())
                    .put("offence", file.proof().offence().code())
                    .put("description", file.describe());
        }
    }
}
