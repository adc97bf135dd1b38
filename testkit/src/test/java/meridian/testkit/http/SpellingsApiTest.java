package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.InstructionJson;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.legacy.FormerPayer;
import meridian.gateway.payer.BankPayer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A paid payment is never called rejected, whichever library has written its resend.
class SpellingsApiTest extends FollowUpsOverHttp {
    private static final int PAYMENTS = 24;
    private static final int RESENDS = 4;
    private static final LocalDate DAY = LocalDate.parse("2026-01-05");
    private static final Instant MIDNIGHT = Instant.parse("2026-01-05T00:00:00Z");

    private final Random dice = new Random(1);
    private final Respeller any = new Respeller(dice);

    enum Way {
        UNASKED,
        OFFERED,
        TRANSLATED,
        BANK_TRANSFER,
        RETURN
    }

    /// Whether this ledger's seals have room to show that a respelled resend is the same.
    boolean showsSameness() {
        return true;
    }

    /// Pays it between these accounts, unless sending it is enough for that.
    void payFirst(Way way, String xml, String from, String to) throws Exception {
        if (way != Way.OFFERED) return;
        UUID id = requireNonNull(Pacs008.read(xml.getBytes(UTF_8), null, 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst()
                .identity()
                .uetr());
        assertEquals("ACSC", offerAndJudge(xml, id, verdict(id, "ACCP", "")), xml);
    }

    @ParameterizedTest
    @EnumSource
    void aRespelledResendGetsTheFirstStatus(Way way) throws Exception {
        var resentLater = new LinkedHashMap<String, Supplier<String>>();
        for (int number = 0; number < PAYMENTS; number++) {
            var id = new UUID(0x4000 + ((long) way.ordinal() << 32), Long.MIN_VALUE + number);
            Supplier<String> written = way == Way.RETURN ? someReturn(id) : somePayment(way, id);
            String first = written.get();
            switch (way) {
                case RETURN -> payFirst(way, first, "B02-4", "B01-4");
                case BANK_TRANSFER -> payFirst(way, first, "B03-1", "B02-99");
                case UNASKED, OFFERED, TRANSLATED -> payFirst(way, first, "B01-1", "B02-1");
            }
            // A busy machine must make all short seals soon after the switch, so only the last is resent at once.
            if (showsSameness() || number == PAYMENTS - 1) resendInOtherSpellings(way, first, written);
            else assertNull(resentLater.put(first, written));
        }
        for (var each : resentLater.entrySet()) resendInOtherSpellings(way, each.getKey(), each.getValue());
    }

    private void resendInOtherSpellings(Way way, String first, Supplier<String> written) throws Exception {
        String paid = statusOf(way, first);
        assertTrue(paid.startsWith("ACSC"), paid + " for " + first);
        for (int resend = 0; resend < RESENDS; resend++) {
            String copy = written.get();
            String said = statusOf(way, copy);
            if (showsSameness() || !said.startsWith("PDNG")) assertEquals(paid, said, first + " and then " + copy);
            else assertTrue(said.contains(paid.substring("ACSC".length())), said + " must name " + paid);
        }
    }

    @Test
    void oneWhoseTimeHasLostItsZoneOrItsFractionIsNotRejected() throws Exception {
        String sent = withTime("2026-01-05T10:00:00.123456+01:00");
        payUnasked(sent);
        for (String lost : List.of("+01:00", ".123456", "456"))
            assertEquals(
                    lost.equals("456") && showsSameness()
                            ? "ACSC"
                            : "PDNG content_not_compared, but this id has already applied",
                    sendUnasked("B01", sent.replace("00.123456+01:00", "00.123456+01:00".replace(lost, ""))));
    }

    @Test
    void anotherAmountUnderItsIdIsRejectedAndOtherContentIsHeld() throws Exception {
        String sent = withTime("2026-01-05T10:00:00Z");
        payUnasked(sent);
        assertEquals("RJCT AM05", sendUnasked("B01", sent.replace(">1</IntrBk", ">2</IntrBk")));
        assertEquals("PDNG possible_duplicate", sendUnasked("B01", sent.replace("B02-2", "B02-3")));
        if (showsSameness()) assertEquals("PDNG possible_duplicate", sendUnasked("B01", sent.replace("SLEV", "SHAR")));
    }

    @Test
    void oneWithOnlyADateIsComparedWithAnySeal() throws Exception {
        String sent = withTime("2026-01-05+05:45").replace("AccptncDtTm", "IntrBkSttlmDt");
        payUnasked(sent);
        assertEquals("ACSC", sendUnasked("B01", sent.replace("+05:45", "")));
        assertEquals(
                showsSameness()
                        ? "PDNG possible_duplicate"
                        : "PDNG content_not_compared, but this id has already applied",
                sendUnasked("B01", sent.replace("SLEV", "SHAR")));
    }

    private void payUnasked(String xml) throws Exception {
        payFirst(Way.UNASKED, xml, "B01-2", "B02-2");
        assertEquals("ACSC", sendUnasked("B01", xml));
    }

    private static String withTime(String time) {
        return pacs008("M", transaction(UUID.randomUUID(), "B01-2", "B02-2", "1"))
                .replace("<ChrgBr>", tag("AccptncDtTm", time) + "<ChrgBr>");
    }

    private Supplier<String> somePayment(Way way, UUID id) {
        Supplier<String> values = someValues();
        Instant stamp = way == Way.UNASKED || way == Way.TRANSLATED ? someInstant() : Instant.now();
        // Its id, or its content, then has the day of its stamp, which another zone can change.
        String names = way == Way.UNASKED || way == Way.TRANSLATED
                ? List.of(tag("UETR", id), tag("TxId", "T" + dice.nextLong()), tag("InstrId", "I" + dice.nextLong()))
                        .get(dice.nextInt(3))
                : tag("UETR", id);
        String plain = (way == Way.BANK_TRANSFER
                        ? pacs009(id, "B03-1")
                        : pacs008("M" + dice.nextLong(), transaction(id, "B01-1", "B02-1", "8")))
                .replace(tag("UETR", id), names);
        return () -> any.prefixed(
                plain.replace(">8</IntrBkSttlmAmt>", ">" + any.decimal("0.5") + "</IntrBkSttlmAmt>" + values.get())
                        .replaceFirst("<CreDtTm>.*</CreDtTm>", tag("CreDtTm", any.dateTime(stamp))));
    }

    private Supplier<String> someReturn(UUID original) throws Exception {
        var _ = pay(original, "B01-4", "B02-4", "1");
        Supplier<String> values = someValues();
        return () -> any.prefixed(pacs004("M", part("R", original, any.decimal("0.5"), values.get())));
    }

    /// Half of the kinds, in a new spelling each time.
    private Supplier<String> someValues() {
        Instant at = someInstant();
        boolean truth = dice.nextBoolean();
        List<Supplier<String>> kinds = List.of(
                () -> tag("IntrBkSttlmDt", any.date(DAY)),
                () -> tag("SttlmTmIndctn", tag("DbtDtTm", any.dateTime(at))),
                () -> tag("SttlmTmReq", tag("CLSTm", any.time(at))),
                () -> tag("XchgRate", any.decimal("0.25")),
                () -> tag("Tax", tag("Dt", any.date(DAY)) + tag("SeqNb", any.decimal("70"))),
                () -> tag("RmtInf", tag("Strd", tag("GrnshmtRmt", tag("FmlyMdclInsrncInd", any.truth(truth))))),
                () -> tag("SplmtryData", tag("Envlp", tag("Seen", any.dateTime(at)))));
        List<Supplier<String>> chosen =
                kinds.stream().filter(_ -> dice.nextBoolean()).toList();
        return () -> String.join("", chosen.stream().map(Supplier::get).toList());
    }

    private Instant someInstant() {
        return MIDNIGHT.plusMillis(List.of(0L, 1000L * dice.nextInt(86_400), (long) dice.nextInt(86_400_000))
                .get(dice.nextInt(3)));
    }

    /// With the place where it has paid, or any warning.
    private String statusOf(Way way, String xml) throws Exception {
        if (way == Way.TRANSLATED) return statusOfTranslated(xml);
        String bank = way == Way.BANK_TRANSFER ? "B03" : way == Way.RETURN ? "B02" : "B01";
        String report = post(bank, way == Way.UNASKED ? "/v1/pacs.008" : "/v1/messages", xml)
                .text();
        String value = "concat(TxSts, ' ', self::*[TxSts = 'ACSC']/ClrSysRef, self::*[TxSts != 'ACSC']/StsRsnInf)";
        return select(report, "pacs.002.001.10", "//TxInfAndSts", value).getFirst();
    }

    /// As `submit` sends it.
    private String statusOfTranslated(String xml) throws Exception {
        var payers = BankPayer.payersAt(ledger.gatewayOf("B01"));
        List<Payment> payments = new Translator(
                        Directory.of(payers.roster()), payers, Route.INSTANT_LIMIT, System.currentTimeMillis())
                .translate(Pacs008.read(xml.getBytes(UTF_8), null, 1).messages());
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = JsonMapper.shared().createGenerator(bytes)) {
            InstructionJson.write(
                    json,
                    List.of(new FormerPayer(payers).instructionToSend(payments.getFirst())),
                    account -> account.format(payers.roster().nameOfBank(account.bank())),
                    2);
        }
        JsonNode said = post("B01", "/v1/pacs.008/transactions", bytes.toString(UTF_8))
                .json()
                .path(0);
        return switch (said.path("status").asString()) {
            case "applied" -> "ACSC " + said.path("height") + "/" + said.path("index");
            case "invalid" ->
                "PDNG " + said.path("applied_at").asString("")
                        + said.path("similar_at").asString("");
            default -> said.toString();
        };
    }
}
