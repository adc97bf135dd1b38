package meridian.cli.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvInputTest {
    private static final Spellings EUROS = new Spellings("EUR", 2, List.of("B01", "B02"));
    private static final Columns COLUMNS =
            Columns.needing("account", "balance").summing("balance", EUROS::balance, false);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "account,balance\nB01-1,1250.00\nB02-7,0.50\n",
                "\uFEFF\"account\",\"balance\"\r\n\"B01-1\",\"1,250.00\"\r\n\"B02-7\",\"0.5\"",
                "sep=;\nAccount;BALANCE\nB01-1;1.250,00\nB02-7;0,50\n",
                "balance\taccount\r1250\tb01-1\r.5\tB02-0007\r",
                "Balances, 5\" of them\n\n,,\n account , balance ,\nB01-1 , 1250.00 ,\n,,\n\nB02-7,0.50,\n,,\n",
                ",account,#note,balance\n0,B01-1,\"two\nlines\",1250.00\n1,B02-7,,0.50\n",
                "\"Balances, as of 2027-01-07\",\naccount,balance\nB01-1,1250.00\nB02-7,0.50\n",
                "\"Balances; ref; Q1-2027\";\naccount;balance\nB01-1;1250\nB02-7;0,50\n",
                "\"Balances, Q1-2027\",\naccount,balance\nB01-1,1250.00\nB02-7,0.50\n",
                "\"Balances, Q1-2027\nof Acme\",\naccount,balance\nB01-1,1250.00\nB02-7,0.50\n",
                "Balances, as of 2027-01-07\naccount,balance\nB01-1,1250.00\nB02-7,0.50\n",
                "Balances,week 2027-01\naccount,balance\nB01-1,1250.00\nB02-7,0.50\n",
                "account;balance\nB01-1;1.250,00\nB02-7;0,50",
                "account,balance,#row\nB01-1,1250,1001\nB02-7,0.50,2\n",
                "balance,#row,account\n1250,1,B01-1\n0.50,2,B02-7\n",
                "account,balance,#row\nB01-1,1250.00,1\nB02-7,0.50\n",
                "balance,account\n1250,B01-1\n0.50,\"B02-7\"",
                "account,note,balance\nB01-1,,1250.00\nB02-7,,0.50",
                "account;balance\nB01-1;1250\nB02-7;0,50\n;\nTotal:;1.250,50",
                "#name,account,balance\nTotal,B01-1,1250\nShop,B02-7,0.50\nTotal,,1250.50\n",
                "account|balance\nB01-1|€ 1 250,00\naccount|balance\nB02-7|0.50 EUR\n"
            })
    void aTableReadsTheSameHoweverItWasSaved(String text) throws IOException {
        assertEquals(List.of("B01-1=125000", "B02-7=50"), read(text.getBytes(UTF_8)));
    }

    static Stream<Arguments> malformed() {
        return Stream.of(
                arguments("", "f is empty"),
                arguments("B01-1,5.00\n", "has no header with the columns account, balance"),
                arguments("Title\naccount,amount\n", "row 2: the header lacks the column balance"),
                arguments("account,balance,Balance\n", "row 1: the header has two columns named balance"),
                arguments("account,balance\nB01-1,1,250.00\n", "row 2: it has 3 cells"),
                arguments("account,balance,\nB01-1,1,250.00\n", "row 2: it has 3 cells"),
                arguments("account,balance,note\nB01-1,1,250.00,\n", "row 2: it has 4 cells"),
                arguments("account,balance,#note\nB01-1,1,250.00\n", "row 2: '1,250.00' could be one amount"),
                arguments("account,balance,#note\nB01-1,7\nB01-2,1,250\n", "row 3: '1,250' could be one amount"),
                arguments("account,balance,#note\nB01-1,1,25\nB01-2,7\n", "row 2: '1,25' could be one amount"),
                arguments("account,balance,#note\nB01-1,1,25\nB01-2,7,50\n", "row 2: '1,25' could be one amount"),
                arguments("account,balance,#row\nB01-1,1250,1\nB02-7,0.50,2\n", "row 2: '1250,1' could be one amount"),
                arguments("account,balance,#note\nB01-1,7.00,rent\nB01-2,1,250.00\n", "row 3: '1,250.00' could be"),
                arguments("account,balance,#note\nB01-1,1,25\nTotal,1,25\n", "row 2: '1,25' could be one amount"),
                arguments("Title\n\naccount,balance\n\nB01-1\n", "row 5: the balance cell is empty"),
                arguments("account,balance\nB01-1,1\nB01-2,\"2\n", "row 3: a quotation mark is unclosed"),
                arguments("account;balance\nB01-1;2,50\nB01-2;1.250\n", "row 3: balance '1.250': ambiguous"),
                arguments(
                        "account,balance,State\nB01-1,1,\nB01-2,1,frozen\n",
                        "row 3: the column 'state' would be ignored"),
                arguments("account,,balance\nB01-1,5,1\n", "row 2: the column 2 would be ignored"),
                arguments("B01-9,5.00\naccount,balance\nB01-1,1\n", "row 1: it looks like data"),
                arguments("B01-9,5.00,\"two\nlines\"\naccount,balance,#note\n", "row 1: it looks like data"),
                arguments("\"two\nlines\",B01-9,5.00\n#note,account,balance\n", "row 1: it looks like data"),
                arguments("B01-9,\"a\n\nb\",5.00\naccount,#note,balance\n", "row 1: it looks like data"),
                arguments("5.00,\"a\nb\",B01-9\nbalance,#note,account\n", "row 1: it looks like data"),
                arguments("\"B01-9\";\"5,00\"\naccount;balance\n", "row 1: it looks like data"),
                arguments("B01-9,5.00,\"open\naccount,balance\n", "row 1: it looks like data"),
                arguments("account,balance\nB01-1,1\nB01-2,2\nTOTAL,4\n", "row 4: the total 4 is not the sum"),
                arguments("account,balance\nB01-1,1\nTotal,1\nB01-2,2\n", "row 4: it stands below the total"),
                arguments("account,balance\nB01-1,1.00\nB01-2,123", "row 3: the file looks cut off"),
                arguments("account;balance\r\nB01-1;1,00 EUR\r\nB01-2;1234567,8", "row 3: the file looks cut off"),
                arguments("account,balance\nB01-1,1.5\nB01-2,1.25\nB01-3,12", "row 4: the file looks cut off"),
                arguments("account,balance\nB01-1,12000\nB01-2,17", "row 3: the file looks cut off"),
                arguments("account,balance\nB01-1,12", "row 2: the file looks cut off"),
                arguments("account;balance\nB01-1;7,50\nB01-2;1.25", "row 3: the file looks cut off"),
                arguments("account,balance,#name\nB01-1,1,A\nB01-2,12", "it has fewer cells than every other row"),
                arguments("balance,account\n" + "1,B01-100\n".repeat(5) + "1,B01-1", "could be part of a longer"),
                arguments("balance,account\n1,B01-1500\n1,B01-950\n1,B01-12", "row 4: the file looks cut off"),
                arguments("balance,account,#name\n1,B01-12", "row 2: the file looks cut off"),
                arguments("account,balance\nB01-1,\"1\n\u001B2\"\n", "balance '1??2'"),
                arguments("account,balance\nB03-1,1\n", "row 2: account 'B03-1': unknown bank B03"));
    }

    @ParameterizedTest
    @MethodSource("malformed")
    void aMalformedTableNamesItsRowAndCause(String text, String expected) {
        assertRefused(text.getBytes(UTF_8), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        , | 75.000 2.500       | 75000
        ; | 75.000 1250.500    | 75000
        ; | 75.0000 1.250.000  | 75000
        ; | 75.000 2.500       |
        ; | 75.000 1.250.000   |
        ; | 75.000 0.5 3400,50 |
        , | 75.000 1.250.000   |
        , | 75.000 "0,250"     |
        , | 75.000 "1250,500"  |
        , | 75.000 "1,250.500" | 75000
        """)
    void withThreeDecimalsAPointIsDecimalOnlyIfTheFileAgrees(String separator, String amounts, @Nullable Long first) {
        var dinars = new Spellings("IQD", 3, List.of("B01"));
        String text =
                "account,balance\nB01-1,".replace(",", separator) + amounts.replace(" ", "\nB01-1" + separator) + "\n";
        var read = new ArrayList<Long>();
        Executable reading = () -> CsvInput.read(
                "f",
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                Columns.needing("account", "balance").summing("balance", dinars::balance, false),
                row -> read.add(row.get("balance", dinars::balance)));
        if (first == null) {
            String message = String.valueOf(
                    assertThrows(MalformedException.class, reading).getMessage());
            assertTrue(message.contains("row 2: the amount '75.000' is ambiguous"), message);
        } else {
            assertDoesNotThrow(reading);
            assertEquals(first, read.getFirst());
        }
    }

    @Test
    void excelsUnicodeTextIsRead() throws IOException {
        String text = "account\tbalance\r\nB01-1\t€ 1\r\n";
        assertEquals(List.of("B01-1=100"), read(("\uFEFF" + text).getBytes(UTF_16LE)));
        assertEquals(List.of("B01-1=100"), read(text.getBytes(UTF_16)));
    }

    @Test
    void anEncodingWithNoMarkIsNamedAndNotGuessed() {
        assertRefused("account,balance\nB01-1,1\n".getBytes(UTF_16LE), "UTF-8");
        assertRefused("account,balance\nB01-1,1\u00A0250\n".getBytes(ISO_8859_1), "UTF-8");
    }

    @Test
    void textThatWouldRunInASpreadsheetStaysText() {
        var out = new StringBuilder();
        new CsvOutput(out, "a", "b", "c", "d", "e").row("=1+1", "@x,y", -5, null, "B01-1");
        assertEquals("a,b,c,d,e\n'=1+1,\"'@x,y\",-5,,B01-1\n", out.toString());
    }

    private static void assertRefused(byte[] file, String expected) {
        String message = String.valueOf(
                assertThrows(MalformedException.class, () -> read(file)).getMessage());
        assertTrue(message.contains(expected), message);
    }

    private static List<String> read(byte[] file) throws IOException {
        var rows = new ArrayList<String>();
        CsvInput.read("f", new ByteArrayInputStream(file), COLUMNS, row -> {
            var account = row.get("account", EUROS::account);
            rows.add(account.format(EUROS.banks().get(account.bank())) + "=" + row.get("balance", EUROS::balance));
        });
        return rows;
    }
}
