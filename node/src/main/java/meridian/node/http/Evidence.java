package meridian.node.http;

import java.util.function.Supplier;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.json.Json;
import meridian.replica.audit.AuditReport;
import meridian.server.http.HttpError;
import meridian.server.http.Request;
import meridian.server.http.Response;

/// The proofs of cheating that this node holds, as the files that `meridian verify` checks.
record Evidence(Supplier<AuditReport> report) {
    Response all() {
        var json = Json.object();
        json.putArray("proofs")
                .addAll(report.get().files().stream()
                        .map(MisbehaviourFile::toJson)
                        .toList());
        return Response.json(200, json);
    }

    Response one(Request request) {
        return report.get().files().stream()
                .filter(file -> nameOf(file).equals(request.pathParameter("file")))
                .findFirst()
                .map(file -> Response.of(200, Response.JSON, Json.toBytes(file.toJson())))
                .orElseThrow(() -> new HttpError(404, "unknown_proof", "this node holds no such proof"));
    }

    static String nameOf(MisbehaviourFile file) {
        return "%s-epoch-%d-%s.json"
                .formatted(
                        file.culprit().name(),
                        file.proof().epoch(),
                        file.proof().offence().code());
    }
}
