package meridian.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import meridian.protocol.genesis.Genesis;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrdersTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'linked':false,'linked':true | 0
            'linked':true,'linked':false | 0
            'Linked':true                | 0
            'is_linked':'yes'            | 0
            'lniked':true                | 0
            'Linked':false               | 1
            'note':'a'                   | 1
            'linked':true                | 2
            """)
    void noPartIsSentOfWhatMayBeMeantAsAGroupWithAnInvalidMember(String more, int sent) throws IOException {
        String terms = "'from':'B001-1','to':'B002-1','amount':'1.00'";
        String body =
                "[{'id':'%s',%s,%s},{'id':'%s',%s}]".formatted(new UUID(1, 1), terms, more, new UUID(1, 2), terms);
        assertEquals(sent, read(body).valid().count());
    }

    @Test
    void elementsWithTheSameFaultKeepOneExplanation() throws IOException {
        var faults = read("[" + "1,{},".repeat(5000) + "1]").all().stream().map(Orders.Order::invalid);
        assertEquals(2, faults.distinct().count());
    }

    private static Orders read(String body) throws IOException {
        var genesis = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
        var vocabulary = new Vocabulary(
                genesis.roster(),
                requireNonNull(genesis.roster().bankNamed("B001")).index(),
                2);
        return Orders.read(body.replace('\'', '"').getBytes(UTF_8), OrderForm.TRANSFER, vocabulary);
    }
}
