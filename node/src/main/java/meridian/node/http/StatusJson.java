package meridian.node.http;

import java.util.List;
import meridian.node.monitor.Alarm;
import meridian.node.monitor.Observation;
import meridian.node.monitor.Speed;
import meridian.node.monitor.Stall;
import meridian.protocol.committee.Member;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.message.MonitorMessage.Vitals;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.archive.ArchiveStatus;
import meridian.replica.catchup.CatchupStatus;
import meridian.replica.seat.OrderingReport;
import meridian.replica.storage.HeightRange;
import meridian.server.metrics.Build;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// The answer to `/v1/status`. `docs/monitoring.md` describes each field.
record StatusJson(Genesis genesis) {
    ObjectNode of(Observation seen) {
        Roster roster = seen.roster();
        Node self = roster.node(seen.name());
        Commit certified = seen.follower().certified();
        ObjectNode json = Json.object()
                .put("name", seen.name())
                .put("bank", self == null ? null : roster.bank(self.bank()).name())
                .put("role", self == null ? null : Json.nameOf(roster.roleOf(self)))
                .put("ledger", genesis.hash().toString())
                .put("epoch", roster.committee().epoch())
                .put("height", seen.follower().certifiedHeight())
                .put(
                        "state_root",
                        certified == null ? null : certified.stateRoot().toString())
                .put("ledger_time_ms", seen.follower().certifiedTimeMillis())
                .put("certificate_age_ms", seen.certificateAgeMillis())
                .put("operations", seen.follower().operationCount());
        Build.THIS.addTo(json);
        roster.committee().members().stream().map(Member::name).forEach(json.putArray("committee")::add);
        json.put("banks", roster.banks().size())
                .put("governors", roster.governors().size());
        ObjectNode roles = json.putObject("roles");
        roster.nodes().forEach(node -> roles.put(node.name(), Json.nameOf(roster.roleOf(node))));
        putStall(json, Stall.diagnose(seen));
        putAlarms(json.putArray("alarms"), seen);
        putVoting(json, seen);
        putSpeed(json, seen.speed());
        putCatchup(json.putObject("catchup"), seen.catchup());
        putStorage(json.putObject("storage"), seen.catchup().storage());
        putAudit(json, seen);
        seen.unreachable().forEach(json.putObject("unreachable")::put);
        return json;
    }

    private static void putStall(ObjectNode json, @Nullable Stall stall) {
        if (stall == null) {
            json.putNull("stalled");
            return;
        }
        ObjectNode stalled =
                json.putObject("stalled").put("reason", stall.reason()).put("detail", stall.detail());
        stall.call().forEach(stalled.putArray("call")::add);
    }

    private static void putAlarms(ArrayNode alarms, Observation seen) {
        for (Alarm alarm : Alarm.raisedBy(seen))
            alarms.addObject().put("code", Json.nameOf(alarm.code())).put("detail", alarm.detail());
    }

    private static void putVoting(ObjectNode json, Observation seen) {
        OrderingReport.TermReport term = seen.ordering().term();
        json.put("fenced", seen.ordering().fenced()).put("voting", term != null);
        if (term == null) return;
        ObjectNode changes = json.putObject("view_changes");
        seen.ordering().viewChanges().forEach((cause, count) -> changes.put(Json.nameOf(cause), count));
        json.put("view", term.view()).put("leader", term.leader());
        json.put("quorum_margin", seen.quorumMargin()).put("clock_skew_ms", seen.clockSkewMillis());
        List<Member> absent = seen.absentMembers();
        absent.stream().map(Member::name).forEach(json.putArray("absent")::add);
        seen.seats().commitLagMillis().forEach(json.putObject("commit_lag_ms")::put);
    }

    private static void putSpeed(ObjectNode json, Speed speed) {
        ArrayNode findings = json.putArray("slow");
        for (Speed.Slow slow : speed.findings()) {
            findings.addObject()
                    .put("cause", Json.nameOf(slow.cause()))
                    .put("member", slow.member() == null ? null : slow.member().name())
                    .put("detail", slow.detail());
        }
        ObjectNode stages = json.putObject("stages_ms");
        speed.stageMicros().forEach((stage, micros) -> stages.put(Json.nameOf(stage), millis(micros)));
        ObjectNode members = json.putObject("members");
        if (speed.vitals().isEmpty()) return;
        for (Member member : speed.members()) {
            Vitals own = speed.vitals().get(member.name());
            Lateness seen = speed.latenessOf(member.name());
            members.putObject(member.name())
                    .put("sync_ms", own == null ? null : millis(own.syncMicros()))
                    .put("vote_lateness_ms", millis(seen.voteMicros()))
                    .put("commit_lateness_ms", millis(seen.commitMicros()))
                    .put("round_trip_ms", millis(seen.roundTripMicros()));
        }
    }

    private static double millis(long micros) {
        return Math.round(micros / 100.0) / 10.0;
    }

    private static void putCatchup(ObjectNode json, CatchupStatus catchup) {
        json.put("current", catchup.current())
                .put("target_height", catchup.targetHeight())
                .put("source", catchup.source())
                .put("missing_blocks", catchup.missingBlocks())
                .put("archived_height", catchup.archivedHeight());
        CatchupStatus.Transfer transfer = catchup.transfer();
        if (transfer == null) return;
        json.putObject("transfer")
                .put("height", transfer.height())
                .put("chunks_done", transfer.chunksDone())
                .put("chunks", transfer.chunks())
                .put("peers", transfer.peers());
    }

    private static void putStorage(ObjectNode json, ArchiveStatus storage) {
        json.put("log_bytes", storage.logBytes())
                .put("sealed_bytes", storage.sealedBytes())
                .put("stored_bytes", storage.storedBytes())
                .put("free_bytes", storage.freeBytes())
                .put("growth_bytes_per_second", storage.growthBytesPerSecond())
                .put("flat", storage.isFlat())
                .put("seconds_left", storage.secondsLeft())
                .put("store_failure", storage.storeFailure());
    }

    private static void putAudit(ObjectNode json, Observation seen) {
        Commit checked = seen.audit().checked();
        var alarm = seen.audit().alarm();
        json.put("proofs", seen.audit().charges().size()).put("audit_alarm", alarm == null ? null : alarm.describe());
        if (checked != null) json.put("audit_height", checked.height()).put("audit_lag_ms", seen.auditLagMillis());
        HeightRange unaudited = seen.catchup().unaudited();
        if (unaudited == null) return;
        json.putObject("unaudited")
                .put("first", unaudited.first())
                .put("last", unaudited.last())
                .put("obstacle", seen.catchup().auditObstacle());
    }
}
