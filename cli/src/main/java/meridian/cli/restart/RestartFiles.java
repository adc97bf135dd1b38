package meridian.cli.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cli.PublicFiles;
import meridian.cli.consortium.Approvals;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.replica.restart.CallOff;
import meridian.replica.restart.Dropped;
import meridian.replica.restart.Hindsight;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The files of a restart ceremony. What they say in words is checked against what is signed.
public final class RestartFiles {
    private static final String REPORT = "meridian-restart-report/";
    private static final String PLAN = "meridian-restart/";
    private static final int PLAN_VERSION = 3;
    private static final String REFUSAL = "meridian-restart-refusal/1";
    private static final String HINDSIGHT = "meridian-restart-hindsight/1";
    private static final int MOST_REPORTS = 1 << 16;
    private static final String OTHER_KEYS = "other_keys";

    /// A plan with the signatures that it has gathered.
    public record PlanFile(Plan plan, List<Approval> approvals, Votes votes) {
        /// In the first ballot, with no votes.
        public PlanFile(Plan plan, List<Approval> approvals) {
            this(plan, approvals, Votes.none(1, List.of()));
        }
    }

    /// @param otherKeys the same report under the bank's replaced keys, one of which the plan's roster may name
    record ReportFile(Report.Signed signed, List<Approval> otherKeys) {
        /// With the signature that this roster counts, if there is one.
        Report.Signed under(Roster roster, SigningDomain domain) {
            Bank bank = roster.bankNamed(signed.report().bank());
            return otherKeys.stream()
                    .map(Approval::signature)
                    .filter(each -> bank != null && domain.verify(bank.governanceKey(), signed.report(), each))
                    .map(each -> new Report.Signed(signed.report(), each))
                    .findFirst()
                    .orElse(signed);
        }

        /// All its other signatures, if the roster names a replaced key.
        Stream<Approval> countersignatures(Roster roster, SigningDomain domain) {
            Signature counted = under(roster, domain).signature();
            if (counted.equals(signed.signature())) return Stream.empty();
            var present = new Approval(signed.report().bank(), signed.signature());
            return Stream.concat(Stream.of(present), otherKeys.stream())
                    .filter(each -> !each.signature().equals(counted));
        }
    }

    private final Hash ledger;

    public RestartFiles(Hash ledger) {
        this.ledger = ledger;
    }

    public Report.Signed readReport(Path file) {
        return readReportFile(file).signed();
    }

    ReportFile readReportFile(Path file) {
        return PublicFiles.read(file, bytes -> {
            JsonNode json = Json.parse(bytes);
            int version = versionOf(json, REPORT, Report.VERSION);
            ofThisLedger(json, REPORT + version);
            Report.Signed report = Reader.decode(Json.hex(json, "report"), Report.Signed::read);
            var read = new ReportFile(
                    report, json.has(OTHER_KEYS) ? Approvals.fromJson(Json.child(json, OTHER_KEYS)) : List.of());
            Claims.requireSame(json, claimsOf(read).set("report", json.get("report")));
            return read;
        });
    }

    public PlanFile readPlan(Path file) {
        return PublicFiles.read(file, bytes -> {
            JsonNode json = Json.parse(bytes);
            int version = versionOf(json, PLAN, PLAN_VERSION);
            byte[] encoded = Json.hex(ofThisLedger(json, PLAN + version), "plan");
            var plan = new PlanFile(
                    Reader.decode(
                            encoded,
                            switch (version) {
                                case 1 -> Plan::readVersion1;
                                case 2 -> Plan::readVersion2;
                                default -> Plan::read;
                            }),
                    Approvals.fromJson(json),
                    version > 2 ? Votes.fromJson(json) : Votes.none(1, List.of()));
            Claims.requireSame(json, claimsOf(plan, version).set("plan", json.get("plan")));
            return plan;
        });
    }

    List<CallOff.Refusal> readRefusal(Path file) {
        return PublicFiles.read(file, bytes -> {
            JsonNode json = ofThisLedger(Json.parse(bytes), REFUSAL);
            var callOff =
                    new CallOff(Json.integer(json, "ceremony"), Votes.requireNumber(Json.integer(json, "ballot")));
            require(callOff.ceremony() > 0, "there is no such ceremony");
            return Approvals.fromJson(json).stream()
                    .map(approval -> new CallOff.Refusal(callOff, approval))
                    .toList();
        });
    }

    HindsightFiles.Signed readHindsight(Path file) {
        return PublicFiles.read(file, bytes -> {
            JsonNode json = ofThisLedger(Json.parse(bytes), HINDSIGHT);
            var word = new Hindsight(
                    Json.parsed(json, "report", Hash::fromHex), Json.texts(json, "after", MOST_REPORTS, Hash::fromHex));
            return new HindsightFiles.Signed(word, Approvals.fromJson(json));
        });
    }

    ObjectNode toJson(HindsightFiles.Signed signed) {
        var json = headed(HINDSIGHT).put("report", signed.word().own().toString());
        var after = json.putArray("after");
        signed.word().others().forEach(report -> after.add(report.toString()));
        return Approvals.addTo(json, signed.approvals());
    }

    ObjectNode toJson(CallOff callOff, List<Approval> underEachKey) {
        var json = headed(REFUSAL).put("ceremony", callOff.ceremony()).put("ballot", callOff.number());
        return Approvals.addTo(json, underEachKey);
    }

    public ObjectNode toJson(Report.Signed signed) {
        return toJson(new ReportFile(signed, List.of()));
    }

    ObjectNode toJson(ReportFile file) {
        return claimsOf(file).put("report", new Bytes(file.signed().encoded()).toString());
    }

    public ObjectNode toJson(PlanFile file) {
        return claimsOf(file, PLAN_VERSION).put("plan", new Bytes(file.plan().encoded()).toString());
    }

    private ObjectNode claimsOf(ReportFile file) {
        Report report = file.signed().report();
        var json = headed(REPORT + report.version())
                .put("bank", report.bank())
                .put("certified_height", report.certifiedHeight())
                .put("height", report.height());
        if (report.version() > 1 && report.certificate() != null)
            json.put("certified_block", report.certificate().statement().block().toString());
        report.highestSeen().ifPresent(seen -> json.put("highest_seen", seen));
        var offers = json.putArray("offers");
        report.offers().forEach(offer -> offers.add(offer.node()));
        if (!file.otherKeys().isEmpty()) Approvals.addTo(json.putObject(OTHER_KEYS), file.otherKeys());
        return json;
    }

    private ObjectNode claimsOf(PlanFile file, int version) {
        Plan plan = file.plan();
        var json = headed(PLAN + version)
                .put("epoch", plan.order().epoch())
                .put("last_height", plan.last().height());
        plan.order().undisputed().ifPresent(height -> json.put("last_undisputed_height", height));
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
        if (version > 2) file.votes().addTo(json);
        return Approvals.addTo(json, file.approvals());
    }

    /// The newest, unless the file names an older one.
    private static int versionOf(JsonNode json, String format, int newest) {
        return IntStream.range(1, newest)
                .filter(older -> json.path("format").stringValue("").equals(format + older))
                .findFirst()
                .orElse(newest);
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
