package meridian.gateway.api;

import java.io.IOException;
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
import meridian.client.day.AbsentException;
import meridian.client.day.BusinessDays;
import meridian.client.day.Day;
import meridian.client.day.NetPositions;
import meridian.client.day.Statement;
import meridian.gateway.iso.Camt053;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.Spelling;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// Statements and net positions of a closed day. The whole day is proven before the first byte of an answer, so that
/// nodes which fail meanwhile cause an error that the caller can read, and not a part of a statement.
final class DayRoutes {
    /// For each page of the feed. Old blocks come from disk, behind other banks' questions.
    private static final long PAGE_MILLIS = 30_000;

    @FunctionalInterface
    private interface Report {
        Response make(BusinessDays days, long day) throws IOException;
    }

    private DayRoutes() {}

    static void addTo(Api api) {
        var parameters = Set.of("format", "account", "date", "min_height", "own_floor", "timeout_ms");
        api.add("GET", "/v1/days/{day}/statement", parameters, DayRoutes::statement);
        api.add("GET", "/v1/days/{day}/positions", Call.READ_PARAMETERS, DayRoutes::positions);
    }

    private static CompletionStage<Response> statement(Call call) {
        String format = call.request().query("format");
        if (format != null && !format.equals("csv") && !format.equals("camt.053")) {
            throw new HttpError(400, "bad_parameter", "format must be csv or camt.053");
        }
        String account = call.request().query("account");
        AccountId only = account == null ? null : call.vocabulary().ownAccount(account);
        LocalDate date = dateIn(call);
        if (date != null && !"camt.053".equals(format)) {
            throw new HttpError(400, "bad_parameter", "only format=camt.053 has a date");
        }
        return run(call, (days, day) -> {
            Statement statement = days.statement(day, only);
            try {
                Response response =
                        "camt.053".equals(format) ? camt(call, days, statement, only, date) : csv(call, statement);
                return withHeights(response, statement.day());
            } catch (RuntimeException e) {
                statement.close();
                throw e;
            }
        });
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

    private static Response csv(Call call, Statement statement) {
        return Response.stream(Response.CSV, out -> {
            try (statement) {
                StatementCsv.write(out, statement, call.spelling());
            }
        });
    }

    private static Response camt(
            Call call, BusinessDays days, Statement statement, @Nullable AccountId only, @Nullable LocalDate given) {
        if (only == null && !statement.hasEntries()) {
            String message = "no account moved that day, and a camt.053 must have one; name an account, or ask for CSV";
            throw new AbsentException("no_entries", message, statement.day().asOf());
        }
        LocalDate date = given != null ? given : LocalDate.ofInstant(days.timeOfClose(statement.day()), ZoneOffset.UTC);
        return Response.stream(IsoRoutes.XML, out -> {
            try (statement) {
                Camt053.write(
                        out,
                        statement,
                        call.spelling(),
                        call.gateway().genesis().currency(),
                        date);
            }
        });
    }

    private static Response withHeights(Response response, Day day) {
        return response.withHeader("meridian-first-height", Long.toString(day.firstHeight()))
                .withHeader("meridian-last-height", Long.toString(day.lastHeight()))
                .withHeader("meridian-as-of", Long.toString(day.asOf()));
    }

    private static CompletionStage<Response> positions(Call call) {
        return run(call, (days, day) -> {
            NetPositions positions = days.netPositions(day);
            Spelling spelling = call.spelling();
            var json = Json.object()
                    .put("bank", call.tenant().name())
                    .put("day", day)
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

    /// Makes a report on a thread of its own, which counts against the bank's share until the answer is written.
    private static CompletionStage<Response> run(Call call, Report report) {
        long day = call.pathNumber("day", 1, Long.MAX_VALUE);
        var patience = Duration.ofMillis(call.request().queryNumber("timeout_ms", PAGE_MILLIS, Call.MAX_MILLIS));
        BusinessDays days =
                call.tenant().hosted().days(call.minHeight(), patience).through(call.gateway());
        Semaphore share = call.tenant().reports();
        if (!share.tryAcquire())
            throw new HttpError(429, "overloaded", "too many of this bank's reports are under way");
        return CompletableFuture.supplyAsync(
                        () -> make(report, days, day),
                        Thread.ofPlatform().name("day-report").daemon()::start)
                .whenComplete((response, _) -> {
                    if (response == null) share.release();
                })
                .thenApply(response -> releasingAfter(response, share));
    }

    private static Response make(Report report, BusinessDays days, long day) {
        try {
            return report.make(days, day);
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
