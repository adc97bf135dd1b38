package meridian.gateway.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.Reasons;
import meridian.gateway.iso.Element;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Settlement;
import meridian.gateway.queue.QueueReasons;
import meridian.protocol.json.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// The gateway's answer to a message.
///
/// @param statuses one for each transaction, or one in all for a message that moves nothing. After them comes a
///     `PDNG` with `not_handled` for each message of another type in the document
/// @param text a pacs.002, or JSON for a message that moves nothing
public record Sent(List<Status> statuses, String text) {
    /// A gateway writes these with no prefix, and escapes all text.
    private static final Pattern ENTRY = Pattern.compile("(?s)<TxInfAndSts>.*?</TxInfAndSts>");

    /// The code of a status that [Status#isAlreadyPaid].
    public static final String ALREADY_PAID = "ALREADY_PAID";

    /// The notes by which a gateway says where an id, or a transaction like this one, has paid.
    private static final Pattern PAID_NOTE = Pattern.compile(
            "(?:this id has already applied|one like it has paid this amount|its UETR has paid) at ([0-9]+/[0-9]+)");

    /// Text that it lacks is empty.
    ///
    /// @param id on the ledger, or null if no payment is meant
    /// @param status `ACSC`, `RJCT` or `PDNG`; or else `delivered` or `pending`
    /// @param code the ISO 20022 reason of a rejection, or [Sent#ALREADY_PAID]
    /// @param servicerRef the salt for the bank that pays, and the offer's `ref` for the other
    /// @param position `height/index` of the operation that decided it
    /// @param verdict as the payee's bank signed it, in Base64. Only the call that heard it has it
    /// @param paidAt `height/index` of what has paid under its id, or of a transaction like it, unless it is `ACSC`
    public record Status(
            @Nullable UUID id,
            String status,
            String code,
            String reason,
            String servicerRef,
            String position,
            String verdict,
            String paidAt) {
        public boolean isFinal() {
            return !status.equals("PDNG") && !status.equals("pending");
        }

        /// Its id, or a transaction like it, has paid at [#paidAt]. It is `PDNG` whatever the report says,
        /// and no resend changes that. Look that payment up before you refund it or use a new id.
        public boolean isAlreadyPaid() {
            return code.equals(ALREADY_PAID);
        }

        /// It waits on two disks, and goes without being sent again.
        public boolean isQueued() {
            return reason.equals(QueueReasons.QUEUED);
        }

        /// It lies before the bank's horizon of ids. It may have been paid, and no resend will tell.
        public boolean isExpired() {
            return reason.equals(Reasons.ID_EXPIRED);
        }

        /// The caller's token may not pay it, or not today. Its id is unused.
        public boolean isOverLimit() {
            return Reasons.isLimit(reason);
        }

        /// It is of a whole message, which was not sent since its document holds a pacs.008 too. Send it alone.
        public boolean isNotHandled() {
            return reason.equals("not_handled");
        }

        /// Whether sending the same bytes again can bring a final status.
        public boolean needsResend() {
            return !(isFinal() || isAlreadyPaid() || isExpired() || isOverLimit() || isNotHandled());
        }

        public boolean isRejected() {
            return status.equals("RJCT");
        }

        private static Status in(Element entry) {
            String id = entry.text("StsId");
            List<Element> details = entry.at("StsRsnInf", "AddtlInf");
            String status = entry.text("TxSts") + entry.text("GrpSts");
            String reason = details.isEmpty() ? "" : details.getFirst().text();
            String paidAt = details.stream()
                    .map(note -> PAID_NOTE.matcher(note.text()))
                    .filter(note -> note.lookingAt() && !status.equals("ACSC"))
                    .map(note -> note.group(1))
                    .findFirst()
                    .orElse("");
            // That one is this very text, and must be sent again.
            boolean isAlreadyPaid = !paidAt.isEmpty() && !reason.equals(Settlement.NOT_SAVED);
            return new Status(
                    id.isEmpty() ? null : Pacs002.idIn(id),
                    isAlreadyPaid ? "PDNG" : status,
                    isAlreadyPaid ? ALREADY_PAID : entry.text("StsRsnInf", "Rsn", "Cd"),
                    reason,
                    entry.text("AcctSvcrRef"),
                    entry.text("ClrSysRef"),
                    entry.text("SplmtryData", "Envlp", "Vrdct"),
                    paidAt);
        }
    }

    /// Reads a body of `POST /v1/messages`.
    public static Sent read(byte[] answer) {
        String text = new String(answer, UTF_8);
        if (text.startsWith("{")) {
            JsonNode json = Json.parse(answer);
            String reason = json.path("reason").asString("");
            return new Sent(List.of(new Status(null, Json.text(json, "status"), "", reason, "", "", "", "")), text);
        }
        return new Sent(entriesIn(answer).stream().map(Status::in).toList(), text);
    }

    private static List<Element> entriesIn(byte[] answer) {
        return Pacs008.readAndKeep(answer, null, Integer.MAX_VALUE).others().stream()
                .flatMap(report -> Stream.of("TxInfAndSts", "OrgnlGrpInfAndSts")
                        .flatMap(part -> report.message().at(part).stream()))
                .toList();
    }

    /// For each status of a report, the id that points to its own, if one does.
    List<Optional<UUID>> pointers() {
        return entriesIn(text.getBytes(UTF_8)).stream()
                .map(entry -> entry.at("StsRsnInf", "AddtlInf").stream()
                        .map(Element::text)
                        .filter(note -> note.startsWith(Return.POINTER_NOTE))
                        .map(note -> UUID.fromString(note.substring(Return.POINTER_NOTE.length())))
                        .findFirst())
                .toList();
    }

    /// The answer to a resend, but with the entries that were final here, since a replay lacks the payee's verdict.
    /// The answers to a pacs.002 can differ in their rows, and have no such verdict.
    Sent followedBy(Sent later) {
        if (later.statuses.size() != statuses.size()) return later;
        var all = new ArrayList<>(later.statuses);
        for (int i = 0; i < all.size(); i++) {
            if (statuses.get(i).isFinal()) all.set(i, statuses.get(i));
        }
        Iterator<Status> earlier = statuses.iterator();
        Matcher entries = ENTRY.matcher(text);
        String merged = ENTRY.matcher(later.text)
                .replaceAll(entry -> Matcher.quoteReplacement(
                        entries.find() && earlier.next().isFinal() ? entries.group() : entry.group()));
        return new Sent(List.copyOf(all), merged);
    }

    /// Until it is, send the same bytes again while any status [Status#needsResend].
    public boolean isFinal() {
        return statuses.stream().allMatch(Status::isFinal);
    }

    /// The only one of a message that is no bulk.
    public Status first() {
        return statuses.getFirst();
    }
}
