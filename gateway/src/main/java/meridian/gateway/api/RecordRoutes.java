package meridian.gateway.api;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Seal;
import meridian.gateway.record.PaymentQuery;
import meridian.gateway.record.RowStatus;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.server.http.HttpError;
import meridian.server.http.Response;

/// The record of payments: its search, and its cursor of outcomes.
final class RecordRoutes {
    private static final int FOUND = 50;
    private static final int OUTCOMES = 256;
    private static final int MOST_OUTCOMES = 2000;
    /// For the reading itself, after the wait.
    private static final Duration GRACE = Duration.ofSeconds(10);
    private static final Set<String> SEARCH = Set.of(
            "id",
            "iban",
            "account",
            "amount",
            "counterparty",
            "direction",
            "status",
            "code",
            "type",
            "date",
            "from",
            "until",
            "limit",
            "page",
            "xml",
            "timeout_ms");

    private RecordRoutes() {}

    static void addTo(Api api) {
        api.addCostly("/v1/payments", SEARCH, RecordRoutes::search);
        api.addLongPoll("/v1/outcomes", Set.of("cursor", "limit", "timeout_ms"), RecordRoutes::outcomes);
    }

    private static CompletionStage<Response> search(Call call) {
        PaymentQuery query = queryOf(call);
        boolean withXml = call.request().queryFlag("xml");
        Duration patience = call.readTimeout();
        Executor threads = call.request().blockingThreads();
        return inTime(call.tenant().record().search(query, patience, threads), patience)
                .thenApplyAsync(found -> RecordJson.of(found, withXml, call.spelling()), threads);
    }

    private static CompletionStage<Response> outcomes(Call call) {
        call.request().requireNoBody();
        int limit = limitOf(call, OUTCOMES, MOST_OUTCOMES);
        Duration patience = call.readTimeout();
        Executor threads = call.request().blockingThreads();
        return inTime(
                        call.tenant().record().outcomes(call.request().query("cursor"), limit, patience, threads),
                        patience)
                .thenApplyAsync(page -> RecordJson.of(page, call.spelling()), threads);
    }

    private static PaymentQuery queryOf(Call call) {
        var query = new PaymentQuery(
                limitOf(call, FOUND, PaymentQuery.MOST_ROWS), call.request().queryFlag("xml"));
        int decimals = call.gateway().genesis().decimals();
        given(call, "id", query::identifier);
        given(call, "iban", query::customer);
        given(call, "account", text -> query.account(AccountId.parse(text, name -> bankNamed(name, call))));
        given(call, "amount", text -> query.amount(Amount.parse(text, decimals)));
        given(call, "counterparty", text -> query.counterparty(bankNamed(text, call)));
        given(call, "direction", text -> query.direction(oneOf(text, List.of(true, false), RecordJson::direction)));
        given(call, "status", text -> query.status(oneOf(text, List.of(RowStatus.values()), RowStatus::label)));
        given(call, "code", text -> {
            if (!Seal.isCode(text)) throw new IllegalArgumentException("it is a reason code such as AM04");
            query.code(text);
        });
        given(
                call,
                "type",
                text -> query.type(oneOf(text, List.of(Kind.PAYMENT, Kind.BANK_TRANSFER, Kind.RETURN), Kind::type)));
        given(call, "date", text -> {
            Instant start = LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            query.from(start.toEpochMilli())
                    .until(start.plus(Duration.ofDays(1)).toEpochMilli());
        });
        given(call, "from", text -> query.from(Instant.parse(text).toEpochMilli()));
        given(call, "until", text -> query.until(Instant.parse(text).toEpochMilli()));
        given(call, "page", query::after);
        return query;
    }

    private static void given(Call call, String name, Consumer<String> taking) {
        String text = call.request().query(name);
        try {
            if (text != null) taking.accept(text);
        } catch (DateTimeException | ArithmeticException _) {
            String example = name.equals("date") ? "2027-01-31" : "2027-01-31T09:00:00Z";
            throw new HttpError(400, "bad_parameter", "'" + name + "' is written like " + example);
        } catch (IllegalArgumentException e) {
            throw new HttpError(400, "bad_parameter", "'" + name + "' is wrong: " + e.getMessage());
        }
    }

    private static <T> T oneOf(String text, List<T> choices, Function<T, String> label) {
        return choices.stream()
                .filter(each -> label.apply(each).equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "it is one of " + choices.stream().map(label).collect(Collectors.joining(", "))));
    }

    private static int bankNamed(String name, Call call) {
        int bank = call.spelling().banks().indexOf(name);
        if (bank >= 0) return bank;
        call.requireCurrentRoster();
        throw new IllegalArgumentException("no bank has that name");
    }

    private static int limitOf(Call call, int usual, int most) {
        int limit = (int) call.request().queryNumber("limit", usual, most);
        if (limit == 0) throw new HttpError(400, "bad_parameter", "'limit' is at least 1");
        return limit;
    }

    private static <T> CompletableFuture<T> inTime(CompletableFuture<T> answer, Duration patience) {
        return Call.within(patience.plus(GRACE), answer, "the record of payments has stalled");
    }
}
