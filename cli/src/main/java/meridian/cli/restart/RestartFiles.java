package meridian.cli.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import meridian.cli.PublicFiles;
import meridian.cli.consortium.Approvals;
import meridian.protocol.crypto.Hash;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.replica.restart.Dropped;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The files of a restart ceremony. What they say in words is checked against what is signed.
public final class RestartFiles {
    private static final String REPORT = "meridian-restart-report/";
    private static final String PLAN = "meridian-restart/2";
    private static final String FIRST_PLAN = "meridian-restart/1";
    private static final String REFUSAL = "meridian-restart-refusal/1";

    /// A plan with the approvals that it has gathered.
    public record PlanFile(Plan plan, List<Approval> approvals) {}

    private final Hash ledger;

    public RestartFiles(Hash ledger) {
        this.ledger = ledger;
    }

    public Report.Signed readReport(Path file) {
        return PublicFiles.read(file, bytes -> {
            JsonNode json = Json.parse(bytes);
            int version = IntStream.range(1, Report.VERSION)
                    .filter(older -> hasFormat(json, REPORT + older))
                    .findFirst()
                    .orElse(Report.VERSION);
            ofThisLedger(json, REPORT + version);
            Report.Signed report = Reader.decode(Json.hex(json, "report"), Report.Signed::read);
            Claims.requireSame(json, claimsOf(report).set("report", json.get("report")));
            return report;
        });
    }

    public PlanFile readPlan(Path file) {
        return PublicFiles.read(file, bytes -> {
            JsonNode json = Json.parse(bytes);
            boolean isFirst = hasFormat(json, FIRST_PLAN);
            String format = isFirst ? FIRST_PLAN : PLAN;
            byte[] encoded = Json.hex(ofThisLedger(json, format), "plan");
            var plan = new PlanFile(
                    Reader.decode(encoded, isFirst ? Plan::readVersion1 : Plan::read), Approvals.fromJson(json));
            Claims.requireSame(json, claimsOf(plan, format).set("plan", json.get("plan")));
            return plan;
        });
    }

    /// The signatures in a refusal, not yet known to be valid.
    List<Approval> readRefusal(Path file) {
        return PublicFiles.read(file, bytes -> Approvals.fromJson(ofThisLedger(Json.parse(bytes), REFUSAL)));
    }

    ObjectNode toJson(Approval refusal) {
        return Approvals.addTo(headed(REFUSAL), List.of(refusal));
    }

    public ObjectNode toJson(Report.Signed signed) {
        return claimsOf(signed).put("report", new Bytes(signed.encoded()).toString());
    }

    public ObjectNode toJson(PlanFile file) {
        return claimsOf(file, PLAN).put("plan", new Bytes(file.plan().encoded()).toString());
    }

    private ObjectNode claimsOf(Report.Signed signed) {
        Report report = signed.report();
        var json = headed(REPORT + report.version())
                .put("bank", report.bank())
                .put("certified_height", report.certifiedHeight())
                .put("height", report.height());
        if (report.version() > 1 && report.certificate() != null)
            json.put("certified_block", report.certificate().statement().block().toString());
        var offers = json.putArray("offers");
        report.offers().forEach(offer -> offers.add(offer.node()));
        return json;
    }

    private ObjectNode claimsOf(PlanFile file, String format) {
        Plan plan = file.plan();
        var json = headed(format)
                .put("epoch", plan.order().epoch())
                .put("last_height", plan.last().height());
        var members = json.putArray("committee");
        plan.members().forEach(member -> members.add(member.name()));
        for (Dropped dropped : plan.dropped()) {
            var banks = json.withArrayProperty(dropped.reason() == Dropped.Reason.LOST ? "void" : "perhaps_void")
                    .addObject()
                    .put("height", dropped.height())
                    .put("block", dropped.block().toString())
                    .putArray("banks");
            dropped.banks().forEach(banks::add);
        }
        return Approvals.addTo(json, file.approvals());
    }

    private static boolean hasFormat(JsonNode json, String format) {
        return json.path("format").stringValue("").equals(format);
    }

    private ObjectNode headed(String format) {
        return Json.object().put("format", format).put("ledger", ledger.toString());
    }

    private JsonNode ofThisLedger(JsonNode json, String format) {
        Json.requireFormat(json, format);
        require(Json.parsed(json, "ledger", Hash::fromHex).equals(ledger), "it is for another ledger");
        return json;
    }
}
