package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.AgentView.OpenDay;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.ClosingTime;
import meridian.protocol.roster.DayCalendar;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// When a message is due, and the deadline that it gets. Times are of January 2027 in UTC, from the day on.
class DueTimesTest {
    private final Genesis genesis =
            Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
    private Roster roster = genesis.roster();
    private OpenDay day = OpenDay.UNKNOWN;

    DueTimesTest() throws IOException {}

    @ParameterizedTest
    @CsvSource(textBlock = """
        09T12:00:00, 09, from=13:00:00Z,  09T12:59:59, not_yet_due
        09T12:00:00, 09, from=13:00:00Z,  09T13:00:01, 09T13:00:07
        09T12:00:00, 09, from=13:00:00Z,  09T13:00:30, 09T13:00:07
        09T13:00:03, 09, from=13:00:00Z,  09T13:00:04, 09T13:00:10
        09T12:00:00, 09, from=13:00:00Z instant=09T12:00:00, 09T13:00:01, 09T13:00:07
        09T12:00:00, 09, from=13:00:00Z reject=13:00:03Z,    09T13:00:01, 09T13:00:03
        09T12:00:00, 10, none,            09T23:59:59, not_yet_due
        09T12:00:00, 10, none,            10T00:00:01, 10T00:00:07
        09T12:00:00, 10, instant=09T12:00:00, 10T00:00:01, 10T00:00:07
        """)
    void theLimitRunsFromWhenItIsDue(String stamp, String date, String terms, String now, String expected) {
        assertEquals(expected, read(stamp + "Z", date, terms, now, now));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        09T12:00:00, 10, none,           09T17:59:59, not_yet_due
        09T12:00:00, 10, none,           09T18:00:01, 09T18:00:07
        09T20:00:00, 10, none,           09T20:00:01, 09T20:00:07
        09T20:00:00, 09, none,           09T20:00:01, 09T20:00:07
        09T20:00:00, 11, none,           09T20:00:01, not_yet_due
        09T20:00:00, 10, from=08:00:00Z, 09T20:00:01, not_yet_due
        """)
    void aDateIsDueOnceItsBusinessDayIsOpen(String stamp, String date, String terms, String now, String expected) {
        closeAt("18:00");
        see(ms(now) < ms("09T18:00:00") ? 9 : 10, now);

        assertEquals(expected, read(stamp + "Z", date, terms, now, now));
    }

    /// It is noon on the 9th, and the ledger's open date is the 20th.
    @ParameterizedTest
    @CsvSource(textBlock = """
        09, 20T13:00:05
        10, not_yet_due
        19, not_yet_due
        20, 20T13:00:07
        21, not_yet_due
        """)
    void aLedgerThatIsAheadDoesNotMakeTheDatesThatItPassedDue(String date, String expected) {
        closeAt("18:00");
        see(20, "20T13:00:00");

        assertEquals(expected, read("09T12:00:00Z", date, "none", "09T12:00:02", "20T13:00:00"));
    }

    /// The 10th opened at 17:00, and not at the close that is now scheduled for the 9th.
    @ParameterizedTest
    @CsvSource(textBlock = """
        # The close was moved to a time that had passed, or the ledger was down at the time.
        16:00, true,  09T12:00:00, 09T17:00:01, 09T17:00:07
        16:00, true,  09T12:00:00, 09T17:00:30, 09T17:00:07
        # It was moved later.
        20:00, true,  09T19:00:00, 09T19:00:01, 09T19:00:07
        20:00, false, 09T19:00:00, 09T19:00:01, 09T19:00:08
        """)
    void theLimitRunsFromWhenTheDayReallyOpened(
            String close, boolean wasSeen, String stamp, String now, String expected) {
        closeAt(close);
        if (wasSeen) see(9, "09T16:59:59");
        see(10, "09T17:00:00");
        see(10, now);

        assertEquals(expected, read(stamp + "Z", "10", "none", now, now));
    }

    /// The gateway gets a proof that the day of this date is open.
    private void see(int date, String time) {
        day = day.after(date - 4, ms(time));
    }

    /// The first day is the 5th.
    private void closeAt(String time) {
        var closing = ClosingTime.of(LocalTime.parse(time), ZoneOffset.UTC, Instant.EPOCH);
        roster = roster.with(
                roster.parameters().with(DayCalendar.NONE.with(closing).on(1, ms("05T12:00:00"), true)));
    }

    /// The columns are the stamp, the terms, the gateway's clock and the ledger's time.
    @ParameterizedTest
    @CsvSource(textBlock = """
        # The ledger is ahead.
        09T12:00:00Z, none,                09T12:00:02, 20T13:00:00, 20T13:00:05
        09T12:00:00,  none,                09T12:00:02, 09T13:00:00, 09T13:00:05
        09T12:00:00Z, instant=09T12:00:00, 09T12:00:02, 09T13:00:00, 09T13:00:05
        09T12:00:00Z, none,                09T12:00:30, 09T13:00:00, 09T12:59:37
        09T12:00:00Z, reject=12:30:00Z,    09T12:00:02, 09T13:00:00, 09T12:30:00
        09T12:00:00Z, from=12:30:00Z,      09T12:00:02, 09T13:00:00, not_yet_due
        # It is behind, so a deadline that has passed must be put before its time.
        09T12:00:00Z, none,                09T12:00:02, 09T04:00:00, 09T12:00:07
        09T12:00:00Z, none,                09T12:00:30, 09T04:00:00, 09T03:59:59.999
        09T12:00:00Z, reject=11:59:00Z,    09T12:00:02, 09T04:00:00, 09T03:59:59.999
        09T12:00:00Z, from=12:00:30Z,      09T20:00:31, 09T12:00:31, 09T12:00:37
        # The gateway's clock is slow.
        09T12:00:00Z, none,                09T11:00:02, 09T12:00:02, 09T12:00:07
        09T12:00:00Z, none,                09T11:00:30, 09T12:00:30, 09T12:00:07
        # It is fast.
        09T12:00:00Z, none,                17T12:00:02, 09T12:00:02, 09T12:00:07
        09T12:00:00,  none,                17T12:00:02, 09T12:00:02, 09T12:00:07
        09T12:00:00Z, from=12:30:00Z,      17T12:00:02, 09T12:00:02, not_yet_due
        09T12:00:00Z, from=12:00:30Z,      09T12:00:40, 09T12:00:02, not_yet_due
        """)
    void oneWrongClockNeitherRejectsItNorPaysItEarly(
            String stamp, String terms, String own, String ledger, String expected) {
        assertEquals(expected, read(stamp, "09", terms, own, ledger));
    }

    private String read(String stamp, String date, String terms, String own, String ledger) {
        var body = new StringBuilder();
        for (String term : terms.split(" ", -1)) {
            String value = term.substring(term.indexOf('=') + 1);
            if (term.startsWith("from")) body.append(Shorthand.at("FrTm", value));
            if (term.startsWith("reject")) body.append(Shorthand.at("RjctTm", value));
        }
        String times = body.isEmpty() ? "" : Shorthand.at("SttlmTmReq", body.toString());
        if (terms.contains("instant=")) {
            times += Shorthand.at("PmtTpInf/LclInstrm/Cd", "INST")
                    + Shorthand.at("AccptncDtTm", "2027-01-" + terms.substring(terms.lastIndexOf('=') + 1) + "Z");
        }
        String payer = roster.nameOfBank(0);
        String payee = roster.nameOfBank(1);
        String xml = Shorthand.message(
                Shorthand.at("CreDtTm", "2027-01-" + stamp) + Shorthand.at("IntrBkSttlmDt", "2027-01-" + date),
                times
                        + Shorthand.party("Dbtr", "member=" + payer, "id=" + payer + "-1")
                        + Shorthand.party("Cdtr", "member=" + payee, "id=" + payee + "-1"));
        var view = new AgentView(AgentRegister.founding(roster), CutOver.foundedOn(4), ms(ledger), day);
        Instruction read = new Translator(
                        Directory.of(roster),
                        new Payers(genesis, roster, view),
                        Route.INSTANT_LIMIT,
                        ms(own),
                        new ByBank(0, null, null))
                .translate(Pacs008.read(xml.getBytes(UTF_8), null, 1).messages())
                .getFirst()
                .instruction();
        Obstacle why = read.obstacle();
        return why != null
                ? why.label()
                : Instant.ofEpochMilli(read.deadlineMs())
                        .toString()
                        .substring(8)
                        .replace("Z", "");
    }

    private static long ms(String time) {
        return Instant.parse("2027-01-" + time + "Z").toEpochMilli();
    }
}
