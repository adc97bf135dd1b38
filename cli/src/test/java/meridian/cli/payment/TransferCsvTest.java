package meridian.cli.payment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cli.csv.Spellings;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.gateway.json.OrderForm;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransferCsvTest {
    private static final UUID ID = new UUID(1, 2);

    @Test
    void aRowInACurrencyWithMoreDecimalsIsInvalidAndStopsNoOther() throws IOException {
        String text = "id,from,to,amount,currency\n%s,B01-1,B02-1,12.50,EUR\n%<s,B01-1,B02-1,100,JPY\n".formatted(ID);
        var yen = new Spellings("JPY", 0, List.of("B01", "B02"));

        Transfers read = TransferCsv.read("pay.csv", new ByteArrayInputStream(text.getBytes(UTF_8)), yen, false);

        assertEquals("wrong_currency", read.whyInvalid(0));
        assertEquals("12.50", read.order(0).amount());
        assertEquals("B01", read.bankToAsk(1));
    }

    @ParameterizedTest
    @CsvSource({"linked", "deadline_ms", "reference"})
    void aFirstRowThatEndsBeforeOneOfItsTermsIsTakenForCut(String term) {
        byte[] cut = ("id,from,to,amount," + term + "\n" + ID + ",B01-1,B02-1,500.00").getBytes(UTF_8);
        var spellings = new Spellings("EUR", 2, List.of("B01", "B02"));

        var refusal = assertThrows(
                MalformedException.class,
                () -> TransferCsv.read("pay.csv", new ByteArrayInputStream(cut), spellings, false));
        assertTrue(String.valueOf(refusal.getMessage()).contains("looks cut off"));
    }

    /// `/` stands between two rows, of which only the end is given.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        reference   | 1,25/7,50      | 2 | true
        reference   | 5.00,beef/1,25 | 2 | true
        reference   | 5.00,/1,25     | 2 | true
        linked      | 100,1/5,0      | 2 | true
        deadline_ms | 5,/1,250       | 0 | true
        reference   | 1,2500         | 4 | true
        reference   | 1.00,25        | 2 | false
        reference   | 1,2500         | 2 | true
        reference   | 1'250,75       | 2 | true
        reference   | 1\u2019250,75  | 2 | true
        reference   | 1\u00a0250,75  | 2 | true
        reference   | 1\u202f250,75  | 2 | true
        reference   | 1,2501         | 2 | false
        deadline_ms | 1,1900000000000 | 2 | false
        reference   | 1,25           | 0 | false
        """)
    void cellsThatMayBeOneAmountAreRefusedUnlessATotalIsChecked(
            String column, String rows, int decimals, boolean isRefused) throws IOException {
        byte[] file = ("id,from,to,amount," + column + ("/" + rows).replace("/", "\n" + ID + ",B01-1,B02-1,") + "\n")
                .getBytes(UTF_8);
        var spellings = new Spellings("EUR", decimals, List.of("B01", "B02"));
        Executable unchecked = () -> TransferCsv.read("pay.csv", new ByteArrayInputStream(file), spellings, false);

        if (isRefused) {
            var refusal = assertThrows(MalformedException.class, unchecked);
            assertTrue(String.valueOf(refusal.getMessage()).contains("could be one amount"), refusal::getMessage);
        } else {
            assertDoesNotThrow(unchecked);
        }
        assertEquals(
                rows.split("/", -1).length,
                TransferCsv.read("pay.csv", new ByteArrayInputStream(file), spellings, true)
                        .size());
    }

    /// `ID` stands for an id, and `A` and `B` for accounts.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,from,to,#note,amount,#checked    | ID,A,B,Invoices 12,13,75.50            | true  | false
        id;from;to;#note;amount;#checked    | ID;A;B;Invoices 12;13;75,50            | true  | false
        id,from,to,#note,amount,#a,#b       | ID,A,B,Invoices 12,13,and more,75.50   | true  | false
        id,from,to,#note,amount,reference   | ID,A,B,Paid 12.50,13.75,7550           | true  | false
        id,from,to,reference,amount,#a      | ID,A,B,12,13.00,EUR 75.50              | true  | false
        id,amount,from,#note,to,#a          | ID,5.00,A,not B02-7,B02-8,B            | true  | true
        id,from,to,#note,amount,#checked    | ID,A,B,Rent,75.50,yes                  | false | false
        id,from,to,#note,amount,#checked    | ID,A,B,Rent,75.50                      | false | false
        id,from,to,#note,amount,#fee        | ID,A,B,"Invoices 12,13",75.50,0.25     | false | false
        id,from,to,#note,amount,#fee        | ID,A,B,,75.50,0.25                     | false | false
        id,from,to,#note,amount,#gross      | ID,A,B,Rent,75.50,75.50                | false | false
        id,from,to,reference,amount,linked  | ID,A,B,beef,75.50,0                    | false | false
        id,from,to,#note,amount,#date       | ID,A,B,Rent,75.50,07.01.2027           | false | false
        id,from,to,#note,amount,deadline_ms | ID,A,B,Rent,75.50,1799340000000        | false | false
        id,from,to,#note,currency,amount,#a | ID,A,B,Rent,EUR,75.50,0.25             | false | false
        id,#payer,from,#payee,to,amount,#a,#b | ID,Ann,A,Bob,B,75.50,0.25,3.00       | false | false
        '#note,id,from,to,amount,#fee'      | Rent,ID,A,B,75.50,0.25                 | false | false
        """)
    void aRowThatASeparatorInItsTextMayHaveShiftedIsRefusedIfOthersLeaveCellsOut(
            String header, String row, boolean isRefused, boolean isRefusedDespiteATotal) {
        String separator = header.contains(";") ? ";" : ",";
        var values = Map.of("id", "ID", "from", "A", "to", "B", "amount", "1.00");
        String shortRow = Stream.of(header.split(separator, -1))
                .map(column -> values.getOrDefault(column, ""))
                .collect(joining(separator))
                .replaceFirst(separator + "+$", "");
        for (boolean hasTotal : List.of(false, true)) {
            Executable beside = () -> readWithNames(String.join("\n", header, row, shortRow, ""), hasTotal);
            if (hasTotal ? isRefusedDespiteATotal : isRefused) {
                var refusal = assertThrows(MalformedException.class, beside);
                assertTrue(String.valueOf(refusal.getMessage()).contains("row 2: its"), refusal::getMessage);
            } else {
                assertDoesNotThrow(beside);
            }
        }
    }

    /// The header goes on from `id,from,to`. A row is refused `always`, `never`, or only beside a `short` one.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        amount,#note,deadline_ms       | 5.00,Invoices 12,13                  | always
        amount,#note,deadline_ms,#a    | 5.00,May,2027,1799340000000          | always
        amount,#a,#b,deadline_ms       | 5.00,Rent,"Smith, J",13              | always
        '#note,amount,deadline_ms'     | Paid 12.50,13.75,7550                | always
        '#note,amount,linked,deadline_ms' | Paid 12.50,13.75,0,7550           | always
        '#note,amount,deadline_ms'     | "Paid 12.50",13.75,7550              | never
        amount,#note,reference         | 5.00,Lunch, cafe                     | always
        amount,#note,linked            | 5.00,Flat 12, 1                      | always
        amount,#note,currency          | 5.00,Acme, Ltd                       | always
        '#note,amount,#checked'        | Invoices 12, 13,75.50                | always
        '#note,amount,#fee'            | Invoices 12, 13,"1,275.50"           | always
        '#note,amount,#fee'            | Invoices 12, 13, 1275.50             | always
        '#note,amount,#a,#b'           | Invoices 12, 13, 14,75.50            | always
        amount,#note,reference         | 5.00,Invoices 12,13                  | short
        amount,#note,linked            | 5.00,Flat 12,1                       | short
        amount,#note,deadline_ms       | 5.00,Rent,1799340000000              | never
        amount,#note,deadline_ms       | 5.00,Rent, 1 799 340 000 000         | never
        amount,#note,deadline_ms       | 5.00,"Invoices 12,13",14             | never
        amount,#note,reference         | 5.00,"Rent", 13                      | never
        '#note,amount,#fee'            | "Rent", 75.50,0.25                   | never
        amount,#note,deadline_ms       | 5.00,,13                             | never
        amount,#note,deadline_ms       | 5.00,Rent,                           | never
        amount,#note,reference         | 5.00,Rent,00112233445566778899aabb   | never
        amount,#note,linked            | 5.00,Rent,TRUE                       | never
        amount,#note,linked            | 5.00,Rent,0                          | never
        amount,#note,currency          | 5.00,Rent,Eur                        | never
        amount,reference,linked        | 5.00,beef,1                          | never
        amount,#note,currency,linked   | 5.00,Rent,EUR,1                      | never
        '#note,amount,reference'       | Rent,5.00,beef                       | never
        """)
    void theEndOfANoteIsNotTakenForATerm(String columns, String cells, String refused) throws IOException {
        String whole = "id,from,to," + columns + "\nID,A,B," + cells + "\n";
        String shortRow = columns.startsWith("#") ? "ID,A,B,,1.00\n" : "ID,A,B,1.00\n";

        assertEquals(refused.equals("always"), isRefusedAsShifted(whole));
        assertEquals(!refused.equals("never"), isRefusedAsShifted(whole + shortRow));
    }

    @Test
    void spacesAfterEverySeparatorOrAroundAnAmountAreNoSignOfANote() throws IOException {
        String header = "id,from,to,#note,amount,#fee\n";
        assertFalse(isRefusedAsShifted(header + "ID, A, B, Rent, 75.50, 0.25\n"));
        assertFalse(isRefusedAsShifted(header + "ID,A,B,Rent, 75.50 ,0.25\n"));
        assertFalse(isRefusedAsShifted(header + "ID,A,B,Rent, 75.50, 0.25\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void quotesAndSpacesAreSeenFarIntoAFile(String lineEnd) {
        String sound = "ID,A,B, \"\uD83D\uDE00 \"\"a\"\",\nb\" ,\"Rent\", 75.50,0.25\n\nID,A,B,5\" nails,,1.00,2.00\n";
        String text = "id,from,to,#a,#b,amount,#fee\n" + sound.repeat(3000) + "ID,A,B,,Invoices 12, 13,75.50\n";

        var refusal = assertThrows(MalformedException.class, () -> readWithNames(text.replace("\n", lineEnd), false));
        assertTrue(String.valueOf(refusal.getMessage()).contains("row 9002: its amount"), refusal::getMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id\tfrom\tto\t#note\tamount\nID\tA\tB\t\"\t200.00\nID\tA\tB\t\"\t9000.00\n",
                "id,from,to,#note,amount\r\nID,A,B,\"Alpha,1.00\r\n\r\nID,A,B,x,2.00\r\nID,A,B,27\",9.00\r\n",
                "id,from,to,amount,#note\nID,A,B,1.00,\"\n,,,,\nID,A,B,2.00\nID,A,B,9.00,\"\n",
                "#note;id;from;to;amount\n\";ID;A;B;1,00\n\";ID;A;B;9,00\n"
            })
    void strayQuotationMarksJoinNoRows(String text) {
        var refusal = assertThrows(MalformedException.class, () -> readWithNames(text, false));
        assertTrue(String.valueOf(refusal.getMessage()).contains("row 2: a quotation mark"), refusal::getMessage);
    }

    @Test
    void aNoteOfSeveralLinesMayNameInvoicesAndAccounts() throws IOException {
        String text = "id,from,to,amount,#note\nID,A,B,1.00,\"Invoices\nINV-1,INV-2,B,3.00,more\"\n";
        assertEquals(1, readWithNames(text, false).size());
    }

    @Test
    void aNoteMayEndInALineThatLooksLikeAnAccount() {
        assertDoesNotThrow(readingAccounts("B01-5,\"Court order\nCASE-4711\"\n"));
        assertThrows(MalformedException.class, readingAccounts("B01-5,\"\nB01-6,\"\n"));
    }

    private static Executable readingAccounts(String rows) {
        var bytes = new ByteArrayInputStream(("account,#note\n" + rows).getBytes(UTF_8));
        return () -> CsvInput.read("file", bytes, Columns.needing("account"), _ -> {});
    }

    private static boolean isRefusedAsShifted(String text) throws IOException {
        try {
            readWithNames(text, false);
            return false;
        } catch (MalformedException refusal) {
            assertTrue(String.valueOf(refusal.getMessage()).contains("row 2: its"), refusal::getMessage);
            return true;
        }
    }

    @Test
    void aFileWhoseRowsAreAllWholeIsReadAsItStands() throws IOException {
        String file = "id,from,to,#note,amount,#fee\nID,A,B,Rent,75.50,0.25\nID,A,B,Gas,13.00,\n";
        assertEquals("75.50", readWithNames(file, false).order(0).amount());
    }

    private static Transfers readWithNames(String text, boolean hasTotal) throws IOException {
        String file =
                text.replace("ID", ID.toString()).replaceAll("\\bA\\b", "B01-1").replaceAll("\\bB\\b", "B02-1");
        var spellings = new Spellings("EUR", 2, List.of("B01", "B02"));
        return TransferCsv.read("pay.csv", new ByteArrayInputStream(file.getBytes(UTF_8)), spellings, hasTotal);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        $12.00     | USD | 12.00    | 17.00
        12,00 CHF  | CHF | 12.00    | 17.00
        1,250      | JPY | 1,250    | 5.00
        ¥1,250,000 | JPY | 1250000.00 | 1250005.00
        1,250.125  | KWD | 1,250.125 | 5.00
        0.125      | KWD | 0.125    | 5.125
        """)
    void anotherCurrencysAmountStopsNoOtherRowAndIsNotGuessedAt(
            String amount, String currency, String shown, String total) throws IOException {
        String text = "id,from,to,amount,currency\n%s,B01-1,B02-1,5,EUR\n%<s,B01-1,B02-1,\"%s\",%s\n"
                .formatted(ID, amount, currency);
        var spellings = new Spellings("EUR", 2, List.of("B01", "B02"));

        Transfers read = TransferCsv.read("pay.csv", new ByteArrayInputStream(text.getBytes(UTF_8)), spellings, false);

        assertEquals("wrong_currency", read.whyInvalid(1));
        assertEquals(shown, read.order(1).amount());
        assertEquals(total, read.total().toPlainString());
    }

    @Test
    void everyFieldOfATransferOverHttpIsAColumn() throws IOException {
        assertEquals(
                new Order(ID, "B01-1", "B02-1", "5.00", 1700L, "beef", true),
                read("B01-1,B02-1,5,1 700.0,BEEF,TRUE/B01-1,B02-1,5,,,").order(0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        B01-1,B02-1,5,,,true/B01-1,B09-1,5,,,/B01-1,B02-1,5,,,  | linked_invalid unknown_payee_bank null
        B09-1,B02-1,5,,,true/B01-1,B02-1,5,,,/B01-1,B02-1,5,,,  | unknown_payer_bank linked_invalid null
        B01-1,B02-1,5,,,true/B02-1,B01-1,5,,,false              | linked_invalid linked_invalid
        B01-1,B02-1,5,,,/B01-1,B02-1,5,,,1/B01-1,B02-1,5,,,1    | null linked_unfinished linked_unfinished
        """)
    void aLinkedGroupIsSentWholeOrNotAtAll(String rows, String reasons) throws IOException {
        Transfers read = read(rows);
        assertEquals(
                List.of(reasons.split(" ", -1)),
                IntStream.range(0, read.size())
                        .mapToObj(row -> String.valueOf(read.whyInvalid(row)))
                        .toList());
    }

    @Test
    void aRowWithAReservedIdIsInvalidBeforeAnyGatewaySaysSo() throws IOException {
        Transfers read = readWithNames("id,from,to,amount\n" + Vocabulary.reserved(ID) + ",A,B,5\nID,A,B,5\n", false);
        assertEquals("invalid_id", read.whyInvalid(0));
        assertEquals("B01", read.bankToAsk(1));
    }

    @Test
    void aGroupThatNoBatchHoldsIsInvalid() throws IOException {
        assertEquals(
                "linked_too_long",
                read("B01-1,B02-1,5,,,1/".repeat(4096) + "B01-1,B02-1,5").whyInvalid(4096));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        B01-1,B02-1,5,1.8E+12,,   | deadline_ms '1.8E+12'
        B01-1,B02-1,5,,Invoice 7, | reference 'Invoice 7'
        B01-1,B02-1,5,,,maybe     | linked 'maybe'
        """)
    void aFieldThatCannotBeHonouredRefusesTheFileByName(String row, String expected) {
        String message = String.valueOf(
                assertThrows(MalformedException.class, () -> read(row)).getMessage());
        assertTrue(message.contains(expected), message);
    }

    @ParameterizedTest
    @CsvSource({"deadline_ms, 17", "deadline_ms, ''", "reference, be", "linked, ''"})
    void aFileThatMayBeCutInItsLastTermIsRefused(String column, String rest) {
        byte[] file = ("id,from,to,amount," + column + "\n" + ID + ",B01-1,B02-1,5.00," + rest).getBytes(UTF_8);
        var spellings = new Spellings("EUR", 2, List.of("B01", "B02"));

        var refusal = assertThrows(
                MalformedException.class,
                () -> TransferCsv.read("pay.csv", new ByteArrayInputStream(file), spellings, false));

        assertTrue(String.valueOf(refusal.getMessage()).contains("looks cut off"), refusal::getMessage);
    }

    private Transfers read(String rows) throws IOException {
        String text = String.join(",", OrderForm.TRANSFER.fields()) + ("/" + rows).replace("/", "\n" + ID + ",") + "\n";
        var spellings = new Spellings("EUR", 2, List.of("B01", "B02"));
        return TransferCsv.read("pay.csv", new ByteArrayInputStream(text.getBytes(UTF_8)), spellings, false);
    }
}
