package meridian.gateway.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import meridian.client.Reasons;
import meridian.gateway.iso.Element;
import meridian.gateway.iso.Pacs008;
import meridian.protocol.json.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// The gateway's answer to a message.
///
/// @param statuses one for each transaction, or one in all for a message that moves nothing
/// @param text a pacs.002, or JSON for a message that moves nothing
public record Sent(List<Status> statuses, String text) {
    /// Text that it lacks is empty.
    ///
    /// @param id on the ledger, or null if no payment is meant
    /// @param status `ACSC`, `RJCT` or `PDNG`; or else `delivered` or `pending`
    /// @param code the ISO 20022 reason of a rejection
    /// @param servicerRef the salt for the bank that pays, and the offer's `ref` for the other
    /// @param position `height/index` of the operation that decided it
    /// @param verdict as the payee's bank signed it, in Base64. Only the call that heard it has it
    public record Status(
            @Nullable UUID id,
            String status,
            String code,
            String reason,
            String servicerRef,
            String position,
            String verdict) {
        public boolean isFinal() {
            return !status.equals("PDNG") && !status.equals("pending");
        }

        /// It lies before the bank's horizon of ids. It may have been paid, and no resend will tell.
        public boolean isExpired() {
            return reason.equals(Reasons.ID_EXPIRED);
        }

        public boolean isRejected() {
            return status.equals("RJCT");
        }

        private static Status in(Element entry) {
            String id = entry.text("StsId");
            List<Element> details = entry.at("StsRsnInf", "AddtlInf");
            return new Status(
                    id.isEmpty()
                            ? null
                            : new UUID(
                                    HexFormat.fromHexDigitsToLong(id, 0, 16),
                                    HexFormat.fromHexDigitsToLong(id, 16, 32)),
                    entry.text("TxSts"),
                    entry.text("StsRsnInf", "Rsn", "Cd"),
                    details.isEmpty() ? "" : details.getFirst().text(),
                    entry.text("AcctSvcrRef"),
                    entry.text("ClrSysRef"),
                    entry.text("SplmtryData", "Envlp", "Vrdct"));
        }
    }

    /// Reads a body of `POST /v1/messages`.
    public static Sent read(byte[] answer) {
        String text = new String(answer, UTF_8);
        if (text.startsWith("{")) {
            JsonNode json = Json.parse(answer);
            String reason = json.path("reason").asString("");
            return new Sent(List.of(new Status(null, Json.text(json, "status"), "", reason, "", "", "")), text);
        }
        return new Sent(
                Pacs008.readAndKeep(answer, null, Integer.MAX_VALUE).others().stream()
                        .flatMap(report -> report.message().at("TxInfAndSts").stream())
                        .map(Status::in)
                        .toList(),
                text);
    }

    /// Until it is, send the same bytes again.
    public boolean isFinal() {
        return statuses.stream().allMatch(Status::isFinal);
    }

    /// The only one of a message that is no bulk.
    public Status first() {
        return statuses.getFirst();
    }
}
