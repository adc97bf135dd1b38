package meridian.gateway.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Receipt;
import org.junit.jupiter.api.Test;

class ProofsTest {
    private static final Path VECTORS = Path.of("../docs/formats/vectors");

    @Test
    void anAnswerCarriesEachHandoverOnceAndOnlyIfTheCallerLacksIt() throws IOException {
        assertEquals(List.of(0, 2, 0, 0), handoversSent(new Proofs(false, 1)));
        assertEquals(List.of(0, 1, 0, 0), handoversSent(new Proofs(false, 2)));
        assertEquals(List.of(0, 0, 0, 0), handoversSent(new Proofs(false, Long.MAX_VALUE)));
    }

    @Test
    void receiptsAreSelfContainedUnlessTheCallerNamesAnEpoch() throws IOException {
        assertEquals(List.of(0, 2, 0, 2), handoversSent(new Proofs(true, 1)));
    }

    private static List<Integer> handoversSent(Proofs proofs) throws IOException {
        Receipt first = receipt("transfer");
        Receipt third = receipt("third-epoch");
        return Stream.of(first, third, first, third)
                .map(receipt -> proofs.next(receipt).handovers().size())
                .toList();
    }

    private static Receipt receipt(String name) throws IOException {
        Genesis genesis = Genesis.fromJson(Files.readAllBytes(VECTORS.resolve("genesis.json")));
        byte[] file = Files.readAllBytes(VECTORS.resolve("valid/" + name + ".json"));
        return Receipt.verify(Json.parse(file), genesis, Ed25519.SCHEME).value();
    }
}
