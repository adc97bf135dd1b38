package meridian.gateway.api;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.day.AbsentException;
import meridian.client.day.BusinessDays;
import meridian.client.day.Day;
import meridian.client.day.NetPositions;
import meridian.client.day.Statement;
import meridian.gateway.iso.CamtDetails;
import meridian.gateway.iso.CamtReport;
import meridian.gateway.iso.CamtReport.Kind;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.Spelling;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// Statements and net positions of a closed day, and reports within the open one. All of it is proven before the first
/// byte of an answer, so that
/// nodes which fail meanwhile cause an error that the caller can read, and not a part of a statement.
final class DayRoutes {
    /// For each page of the feed. Old blocks come from disk, behind other banks' questions.
    private static final long PAGE_MILLIS = 30_000;

    /// A run of entries being sorted, and a page of the feed.
    private static final long BYTES_OF_A_REPORT = 14 << 20;

    private static final long BYTES_OF_A_SHORT_REPORT = 1 << 20;
    private static final long ENTRIES_OF_A_SHORT_REPORT = 2048;

    @FunctionalInterface
    private interface Report {
        Response make(BusinessDays days) throws IOException;
    }

    @FunctionalInterface
    private interface Netting {
        NetPositions of(BusinessDays days) throws IOException;
    }

    private final ReportTurns turns = ReportTurns.ofThisProcess();

    private DayRoutes() {}

    static void addTo(Api api) {
        var routes = new DayRoutes();
        var parameters = Set.of("format", "account", "date", "min_height", "own_floor", "timeout_ms");
        api.add("GET", "/v1/days/{day}/statement", parameters, routes::statement);
        api.add("GET", "/v1/days/{day}/positions", Call.READ_PARAMETERS, routes::positions);
        api.add(
                "GET",
                "/v1/positions",
                Call.READ_PARAMETERS,
                call -> routes.positions(call, BusinessDays::positionsSoFar));
        api.add(
                "GET",
                "/v1/report",
                Set.of("format", "account", "from_height", "restarts", "min_height", "own_floor", "timeout_ms"),
                routes::withinTheDay);
    }

    private CompletionStage<Response> withinTheDay(Call call) {
        Kind kind = kindIn(call, Kind.REPORT, Kind.NOTIFICATION);
        AccountId only = accountIn(call);
        boolean isWholeDay = call.request().query("from_height") == null;
        long fromHeight = Math.max(1, call.request().queryNumber("from_height", 1, Long.MAX_VALUE));
        int restarts = (int) call.request().queryNumber("restarts", 0, Integer.MAX_VALUE);
        return run(call, days -> {
            Statement statement = isWholeDay ? days.today(only) : days.since(fromHeight, restarts, only);
            Day day = statement.day();
            return answer(
                    call,
                    statement,
                    kind,
                    only,
                    () -> (isWholeDay || kind != Kind.REPORT ? days.dateOf(day) : days.dateAtStartOf(day))
                            .orElse(LocalDate.ofInstant(statement.readAt(), ZoneOffset.UTC)));
        });
    }

    private CompletionStage<Response> statement(Call call) {
        Kind kind = kindIn(call, Kind.STATEMENT);
        AccountId only = accountIn(call);
        LocalDate date = dateIn(call);
        if (date != null && kind == null) throw new HttpError(400, "bad_parameter", "only format=camt.053 has a date");
        long day = call.pathNumber("day", 1, Long.MAX_VALUE);
        return run(call, days -> {
            Statement statement = days.statement(day, only);
            return answer(
                    call, statement, kind, only, () -> date != null ? date : bookingDateOf(statement.day(), days));
        });
    }

    private static LocalDate bookingDateOf(Day day, BusinessDays days) {
        return days.dateOf(day).orElseGet(() -> LocalDate.ofInstant(days.timeOfClose(day), ZoneOffset.UTC));
    }

    /// Null for CSV.
    private static @Nullable Kind kindIn(Call call, Kind... offered) {
        String format = call.request().query("format");
        if (format == null || format.equals("csv")) return null;
        for (Kind kind : offered) {
            if (kind.type().equals(format)) return kind;
        }
        throw new HttpError(
                400,
                "bad_parameter",
                "format must be csv or " + Stream.of(offered).map(Kind::type).collect(Collectors.joining(" or ")));
    }

    private static @Nullable AccountId accountIn(Call call) {
        String account = call.request().query("account");
        return account == null ? null : call.vocabulary().ownAccount(account);
    }

    private static @Nullable LocalDate dateIn(Call call) {
        String text = call.request().query("date");
        if (text == null) return null;
        try {
            LocalDate date = LocalDate.parse(text);
            if (date.getYear() >= 1 && date.getYear() <= 9999) return date;
        } catch (DateTimeParseException _) {
            // Refused below.
        }
        throw new HttpError(400, "bad_parameter", "date must be written like 2027-01-05");
    }

    /// The statement is closed once it is written, or if this fails.
    private static Response answer(
            Call call, Statement statement, @Nullable Kind kind, @Nullable AccountId only, Supplier<LocalDate> date)
            throws IOException {
        Day day = statement.day();
        try {
            Response response;
            if (kind != null && only == null && !statement.hasEntries()) {
                String message = "no account moved in that time, and a " + kind.type()
                        + " must have one; name an account, or ask for CSV";
                statement.close();
                response = Call.notFound("no_entries", message, day.asOf());
            } else {
                response = kind == null ? csv(call, statement) : camt(call, kind, statement, date.get());
            }
            return response.withHeader("meridian-first-height", Long.toString(day.firstHeight()))
                    .withHeader("meridian-last-height", Long.toString(day.lastHeight()))
                    .withHeader("meridian-restarts", Integer.toString(statement.restarts()))
                    .withHeader("meridian-as-of", Long.toString(day.asOf()));
        } catch (IOException | RuntimeException e) {
            statement.close();
            throw e;
        }
    }

    private static Response csv(Call call, Statement statement) {
        Spelling spelling = call.spelling();
        Response.Stream rows = out -> StatementCsv.write(out, statement, spelling);
        return Response.stream(Response.CSV, out -> {
            try (statement) {
                Response.measure(out, rows);
                rows.writeTo(out);
            }
        });
    }

    private static Response camt(Call call, Kind kind, Statement statement, LocalDate date) throws IOException {
        String currency = call.gateway().genesis().currency();
        var details = CamtDetails.of(statement, new StatementSources(call.tenant(), statement, patienceOf(call)));
        return Response.stream(IsoRoutes.XML, out -> {
            try (statement;
                    details) {
                CamtReport.write(out, kind, statement, details, call.spelling(), currency, date);
            }
        });
    }

    private static Duration patienceOf(Call call) {
        return Duration.ofMillis(call.request().queryNumber("timeout_ms", PAGE_MILLIS, Call.MAX_MILLIS));
    }

    private CompletionStage<Response> positions(Call call) {
        long day = call.pathNumber("day", 1, Long.MAX_VALUE);
        return positions(call, days -> days.netPositions(day));
    }

    private CompletionStage<Response> positions(Call call, Netting netting) {
        return run(call, days -> {
            NetPositions positions = netting.of(days);
            Spelling spelling = call.spelling();
            var json = Json.object()
                    .put("bank", call.tenant().name())
                    .put("day", positions.day().number())
                    .put(
                            "date",
                            days.dateOf(positions.day())
                                    .map(LocalDate::toString)
                                    .orElse(null))
                    .put("first_height", positions.day().firstHeight())
                    .put("last_height", positions.day().lastHeight());
            put(json, positions.total(), spelling)
                    .put("issued", amount(positions.funding().received(), spelling))
                    .put("redeemed", amount(positions.funding().paid(), spelling));
            var pairs = json.putArray("pairs");
            positions
                    .pairs()
                    .forEach((bank, flow) ->
                            put(pairs.addObject().put("counterparty", spelling.bank(bank)), flow, spelling));
            return Response.json(200, json.put("as_of", positions.day().asOf()));
        });
    }

    private static ObjectNode put(ObjectNode json, NetPositions.Flow flow, Spelling spelling) {
        return json.put("paid", amount(flow.paid(), spelling))
                .put("received", amount(flow.received(), spelling))
                .put("net", amount(flow.net(), spelling));
    }

    private static String amount(BigInteger minorUnits, Spelling spelling) {
        return new BigDecimal(minorUnits, spelling.decimals()).toPlainString();
    }

    private CompletionStage<Response> run(Call call, Report report) {
        return call.tenant().disk().whileItWorks(() -> start(call, report), DayRoutes::discard);
    }

    /// Writing a statement is what closes it.
    private static void discard(Response late) {
        try {
            if (late.body() instanceof Response.Stream body) body.writeTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // Nobody waits for it.
        }
    }

    /// Makes a report on a thread of its own, which counts against the bank's share until the answer is written.
    private CompletableFuture<Response> start(Call call, Report report) {
        var entries = new AtomicLong();
        BusinessDays days = call.tenant()
                .hosted()
                .days(call.minHeight(), patienceOf(call))
                .through(call.gateway())
                .tellingOfEachEntry(() -> {
                    if (entries.getAndIncrement() == ENTRIES_OF_A_SHORT_REPORT)
                        call.request().hold(BYTES_OF_A_REPORT - BYTES_OF_A_SHORT_REPORT);
                });
        Semaphore share = call.tenant().reports();
        if (!share.tryAcquire())
            throw new HttpError(429, "overloaded", "too many of this bank's reports are under way");
        return CompletableFuture.supplyAsync(
                        () -> makeInTurn(call, report, days),
                        Thread.ofPlatform().name("day-report").daemon()::start)
                .whenComplete((response, _) -> {
                    if (response == null) share.release();
                })
                .thenApply(response -> releasingAfter(response, share));
    }

    /// One that waits for a height or a quorum must not hold a turn, nor one that waits for its turn any memory.
    private Response makeInTurn(Call call, Report report, BusinessDays days) {
        var _ = days.gateway().facts(days.minHeight(), days.patience()).join();
        return turns.make(() -> {
            call.request().hold(BYTES_OF_A_SHORT_REPORT);
            return make(report, days);
        });
    }

    private static Response make(Report report, BusinessDays days) {
        try {
            return report.make(days);
        } catch (AbsentException absent) {
            return Call.notFound(absent.code(), String.valueOf(absent.getMessage()), absent.asOf());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Response releasingAfter(Response response, Semaphore share) {
        if (!(response.body() instanceof Response.Stream body)) {
            share.release();
            return response;
        }
        Response.Stream releasing = out -> {
            try {
                body.writeTo(out);
            } finally {
                share.release();
            }
        };
        return new Response(response.status(), response.contentType(), response.headers(), releasing);
    }
}
