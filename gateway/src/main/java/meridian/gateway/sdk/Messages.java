package meridian.gateway.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import meridian.client.Reasons;
import meridian.client.UnavailableException;
import meridian.client.host.HostedGateway;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.api.EmbeddedRoutes;
import meridian.gateway.iso.Drafts;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Posted;
import meridian.gateway.json.Invalid;
import meridian.protocol.json.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// One bank's messages to other banks, and its inbox. Any thread may call. Every method blocks, and throws [Invalid]
/// with the cause of a call that is refused, or [UnavailableException] for one that is to be made again.
public final class Messages {
    private static final Duration OPENING = Duration.ofMinutes(1);
    private static final Duration LONGEST_CALL = Duration.ofMinutes(10);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final String READ = "?timeout_ms=10000";

    /// The way to a gateway's routes.
    @FunctionalInterface
    public interface Routes {
        /// The body of a 200 or a 202.
        ///
        /// @param body null for a GET
        byte[] call(String pathAndQuery, byte @Nullable [] body) throws InterruptedException;
    }

    /// What one poll brought.
    ///
    /// @param ack to give to the next poll, once these are stored
    public record Page(List<InboxMessage> messages, long ack) {}

    /// One page of a search.
    ///
    /// @param nextPage to give as the filter `page`, or empty if there are no more
    /// @param isComplete false if rows may be missing, as while the bank's other gateway is down
    public record Found(List<PaymentRow> payments, String nextPage, boolean isComplete) {}

    /// The next final outcomes. One may come more than once.
    ///
    /// @param voidFromHeight 0 unless there has been a restart ceremony. Then what was told from this height on is
    ///     void, unless it is told again
    /// @param cursor to store together with what is booked, and to give to the next call at any gateway
    public record Outcomes(List<PaymentRow> outcomes, long voidFromHeight, String cursor) {}

    private final Routes routes;

    public Messages(Routes routes) {
        this.routes = routes;
    }

    /// Opens them once for a gateway of this program, and they end with it. It waits up to a minute for a quorum.
    ///
    /// @param paymentKey the file of the bank's payment key, beside which the secret of its seals is kept
    /// @param directory the bank's `directory.csv`, which need not exist
    public static Messages open(HostedGateway hosted, Path paymentKey, Path directory, IsoSettings settings) {
        return open(hosted, paymentKey, directory, settings, "payments", TokenLimits.NONE);
    }

    /// The same within limits. It shares its sum for a day with the bank's tokens of this name. The program has the
    /// payment key, so they guard against its mistakes, and not against whoever controls it.
    public static Messages open(
            HostedGateway hosted,
            Path paymentKey,
            Path directory,
            IsoSettings settings,
            String token,
            TokenLimits limits) {
        var roster = hosted.gateway()
                .confirmRoster(OPENING)
                .exceptionally(_ -> hosted.gateway().roster())
                .join();
        if (!roster.hasBank(hosted.gateway().bank())) throw new UnavailableException("no node has proven the roster");
        return new Messages(new EmbeddedRoutes(hosted, roster, paymentKey, directory, settings, token, limits)::call);
    }

    /// Sends a message of any type, and again while any of it is not final and there is time.
    public Sent send(byte[] xml, Duration timeout) throws InterruptedException {
        return send(xml, timeout, _ -> false);
    }

    /// The bank's payments that may wait.
    public WaitingPayments queue() {
        return new WaitingPayments(this, routes);
    }

    Sent send(byte[] xml, Duration timeout, Predicate<Sent.Status> suffices) throws InterruptedException {
        long startNanos = System.nanoTime();
        Sent sent = sendOnce(xml, timeout);
        while (sent.statuses().stream().anyMatch(each -> each.needsResend() && !suffices.test(each))) {
            Duration left = timeout.minusNanos(System.nanoTime() - startNanos).minus(PAUSE);
            if (left.compareTo(PAUSE) < 0) break;
            Thread.sleep(PAUSE);
            sent = sent.followedBy(sendOnce(xml, left));
        }
        return sent;
    }

    /// The same with one call, as for a pacs.028, whose answer may well be `PDNG`.
    public Sent sendOnce(byte[] xml, Duration timeout) throws InterruptedException {
        return Sent.read(routes.call("/v1/messages?timeout_ms=" + millis(timeout), xml));
    }

    /// Has all the bank's gateways reject instant offers with `AB08`, until [#signOn]. Over HTTP it takes the scope
    /// `operate`.
    public void signOff() throws InterruptedException {
        sign("/v1/sign-off");
    }

    public void signOn() throws InterruptedException {
        sign("/v1/sign-on");
    }

    /// It names the state that it changes, since an attempt that a frozen gateway holds must not undo a later call.
    private void sign(String path) throws InterruptedException {
        long changes = Json.integer(Json.parse(routes.call("/v1/sign-offs" + READ, null)), "changes");
        var _ = routes.call(path + "?changes=" + changes, new byte[0]);
    }

    /// The answer of `GET /v1/limits`: the limited tokens, and what each has used today.
    public JsonNode limits() throws InterruptedException {
        return Json.parse(routes.call("/v1/limits" + READ, null));
    }

    /// Waits for messages to this bank. The gateway listens from the first call.
    ///
    /// @param ack that of the last page, or 0
    public Page inbox(long ack, Duration timeout) throws InterruptedException {
        return page("ack=" + ack, timeout);
    }

    /// The same with at most so many messages. Take no more than you can answer in a second, since new offers wait.
    public Page inbox(long ack, int limit, Duration timeout) throws InterruptedException {
        return page("ack=" + ack + "&limit=" + limit, timeout);
    }

    private Page page(String query, Duration timeout) throws InterruptedException {
        JsonNode page = Json.parse(routes.call("/v1/inbox?" + query + "&timeout_ms=" + millis(timeout), null));
        return new Page(
                page.path("messages").valueStream().map(InboxMessage::new).toList(), Json.integer(page, "ack"));
    }

    /// Searches the bank's record of payments, the newest first.
    ///
    /// @param filters as `GET /v1/payments` names them, such as `id`, `iban`, `amount` and `date`
    public Found find(Map<String, String> filters, Duration timeout) throws InterruptedException {
        var path = new StringBuilder("/v1/payments?timeout_ms=" + millis(timeout));
        filters.forEach((name, value) ->
                path.append('&').append(encoded(name)).append('=').append(encoded(value)));
        JsonNode page = Json.parse(routes.call(path.toString(), null));
        return new Found(rowsIn(page, "payments"), page.path("next_page").asString(""), Json.bool(page, "complete"));
    }

    /// Waits for the next final outcomes of payments, both sent and received.
    ///
    /// @param cursor that of the last page, or `now`, or null for the oldest outcome that is kept
    public Outcomes outcomes(@Nullable String cursor, Duration timeout) throws InterruptedException {
        String position = cursor == null ? "" : "&cursor=" + encoded(cursor);
        JsonNode page = Json.parse(routes.call("/v1/outcomes?timeout_ms=" + millis(timeout) + position, null));
        return new Outcomes(
                rowsIn(page, "outcomes"), page.path("void_from_height").asLong(0), Json.text(page, "cursor"));
    }

    private static List<PaymentRow> rowsIn(JsonNode page, String field) {
        return page.path(field).valueStream().map(PaymentRow::new).toList();
    }

    private static String encoded(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    /// Returns the payment's status so far. Its outcome comes to the inbox.
    public Sent.Status accept(String ref) throws InterruptedException {
        return accept(ref, "");
    }

    /// The same, to credit this account of the bank's, such as `B02-7`.
    public Sent.Status accept(String ref, String account) throws InterruptedException {
        return Sent.read(routes.call("/v1/messages", Drafts.acceptance(ref, account)))
                .first();
    }

    /// Rejects it with a reason such as `AC04`.
    public Sent.Status reject(String ref, String code) throws InterruptedException {
        return Sent.read(routes.call("/v1/messages", Drafts.rejection(ref, code)))
                .first();
    }

    /// Empty while the offer may yet be paid. Never end one by your own clock.
    public Optional<InboxMessage> outcome(InboxMessage offer) throws InterruptedException {
        return unlessPending(pathOf(offer)).map(InboxMessage::new);
    }

    /// The payee's [PaymentProof] of that outcome, or of a pacs.004 or pacs.009 in the inbox.
    public Optional<JsonNode> proof(InboxMessage message) throws InterruptedException {
        String path = message.isPaidUnasked()
                ? "/v1/feed/" + Json.integer(message.json(), "height") + "/" + Json.integer(message.json(), "index")
                        + "/receipt"
                : pathOf(message) + "/proof";
        Optional<JsonNode> proven = unlessPending(path);
        if (!message.isOffer())
            return proven.map(receipt -> PaymentProof.file(message.xml(), message.text("salt"), receipt));
        return proven.isEmpty()
                ? proven
                : outcome(message).map(outcome -> PaymentProof.fileOfOffer(message, outcome, proven.get()));
    }

    /// The payer's, by id, for each transaction that the ledger has decided. Each shows only
    /// its own.
    public Map<UUID, JsonNode> proofs(byte[] xml, Sent sent) throws InterruptedException {
        Posted posted = Pacs008.readAndKeep(xml, null, Integer.MAX_VALUE);
        List<byte[]> transactions =
                PaymentProof.movesMoney(posted) ? posted.recast().cuttings() : List.of();
        if (transactions.isEmpty()
                || transactions.size()
                        != sent.statuses().stream()
                                .filter(each -> !each.isNotHandled())
                                .count())
            throw new Invalid("malformed_message", "this is not a payment or a return with its status report");
        var proofs = new LinkedHashMap<UUID, JsonNode>();
        List<Optional<UUID>> pointers = sent.pointers();
        JsonNode roster = null;
        for (int i = 0; i < transactions.size(); i++) {
            Sent.Status status = sent.statuses().get(i);
            JsonNode receipt = receiptOf(status);
            if (status.id() == null || receipt == null) continue;
            var file = PaymentProof.file(new String(transactions.get(i), UTF_8), status.servicerRef(), receipt);
            UUID pointer = pointers.get(i).orElse(null);
            if (pointer != null) file.set("pointer", receiptOf(pointer));
            if (!status.verdict().isEmpty() && !status.servicerRef().isEmpty()) {
                long height = Json.integer(receipt, "height");
                if (roster == null || Json.integer(roster, "height") < height)
                    roster = Json.parse(routes.call("/v1/roster/proof" + READ + "&min_height=" + height, null));
                PaymentProof.addVerdict(file, status.verdict(), roster);
            }
            proofs.putIfAbsent(status.id(), file);
        }
        return proofs;
    }

    /// Null if it is not final, or its id is unused. A rejection for a reused id has no place of its own.
    private @Nullable JsonNode receiptOf(Sent.Status status) throws InterruptedException {
        if (status.position().matches("[0-9]+/[0-9]+"))
            return Json.parse(routes.call("/v1/feed/" + status.position() + "/receipt" + READ, null));
        try {
            boolean isOfAnother = status.isRejected() || status.reason().equals(Reasons.ID_REUSED);
            return status.id() != null && isOfAnother ? receiptOf(status.id()) : null;
        } catch (Invalid refusal) {
            if (refusal.reason().equals("unknown_id")) return null;
            throw refusal;
        }
    }

    private JsonNode receiptOf(UUID id) throws InterruptedException {
        return Json.parse(routes.call("/v1/transfers/" + id + "/receipt" + READ, null));
    }

    private Optional<JsonNode> unlessPending(String path) throws InterruptedException {
        return Optional.of(Json.parse(routes.call(path + READ, null)))
                .filter(json -> !json.path("status").asString("").equals("PDNG"));
    }

    private static String pathOf(InboxMessage offer) {
        if (!offer.isOffer()) throw new Invalid("invalid_ticket", "this message is no offer, and has no ticket");
        return "/v1/inbox/" + URLEncoder.encode(offer.text("ticket"), UTF_8);
    }

    private static long millis(Duration timeout) {
        return Math.clamp(timeout.toMillis(), 0, LONGEST_CALL.toMillis());
    }
}
