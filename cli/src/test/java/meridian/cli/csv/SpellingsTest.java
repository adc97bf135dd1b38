package meridian.cli.csv;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpellingsTest {
    private static final Spellings EUROS = new Spellings("EUR", 2, List.of("B01"));

    @Test
    void aBankIsNamedInAnyLetterCase() {
        var spellings = new Spellings("EUR", 2, List.of("B01", "Alder"));
        assertEquals("Alder-1", spellings.accountText("alder-1"));
        assertEquals("Alder-1", spellings.accountText("ALDER-1"));
        assertEquals("B01-1", spellings.accountText("b01-1"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"1'500.000", "1'500,000", "1500.000", "1.500,000"})
    void withNoDecimalsThreeLastZerosAreNotDropped(String text) {
        var pesos = new Spellings("CLP", 0, List.of("B01"));
        assertThrows(IllegalArgumentException.class, () -> pesos.amount(text));
        assertEquals(1500, pesos.amount(text + "0"));
    }

    @Test
    void yenMayHaveTheirSymbol() {
        assertEquals(1250, new Spellings("JPY", 0, List.of("B01")).amount("¥1250"));
    }

    @Test
    void aSpellingThatFitsTwoBanksNamesNeither() {
        var twins = new Spellings("EUR", 2, List.of("ALDER", "Alder"));
        assertEquals(1, twins.account("Alder-1").bank());
        var refusal = assertThrows(IllegalArgumentException.class, () -> twins.account("alder-1"));
        assertEquals("'alder' could be ALDER or Alder", refusal.getMessage());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        1250                 | 125000
        1250.5               | 125050
        1250,50              | 125050
        1250.5000            | 125050
        0.500                | 50
        1,250.00             | 125000
        1.250,00             | 125000
        1,250,000            | 125000000
        1.250.000            | 125000000
        1'250.00             | 125000
        1 250                | 125000
        12,50,000.00         | 125000000
        EUR 12.30            | 1230
        92233720368547758.07 | 9223372036854775807
        """)
    void anAmountWithOneMeaningIsRead(String text, long minorUnits) {
        assertEquals(minorUnits, EUROS.amount(text));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        1,250                | ambiguous
        1.250                | ambiguous
        €100.000             | ambiguous
        1’500.250            | ambiguous
        0.125                | more than 2 decimals
        1,250.125            | more than 2 decimals
        1.25E+03             | scientific notation
        -5.00                | negative
        (5.00)               | negative
        5.00-                | negative
        0.00                 | above zero
        $5.00                | not an amount in EUR
        1,2,3                | not an amount
        1,250,00             | not an amount
        12 50                | not an amount
        EUR                  | not an amount
        92233720368547758.08 | above the largest
        """)
    void anAmountIsNeverGuessed(String text, String reason) {
        var refusal = assertThrows(IllegalArgumentException.class, () -> EUROS.amount(text));
        assertTrue(String.valueOf(refusal.getMessage()).contains(reason), refusal.getMessage());
    }

    @Test
    void aCurrencyWithThreeDecimalsReadsItsOwnSpelling() {
        var dinars = new Spellings("KWD", 3, List.of("B01"));
        assertEquals(1250, dinars.amount("1.250"));
        assertThrows(IllegalArgumentException.class, () -> dinars.amount("1,250"));
    }

    @Test
    void anIdThatLostADigitIsNotTakenForAnother() {
        assertThrows(IllegalArgumentException.class, () -> Spellings.id("3f2b8c1e-5d47-4a9b-8e21-7c6f0a1d9b3"));
    }
}
