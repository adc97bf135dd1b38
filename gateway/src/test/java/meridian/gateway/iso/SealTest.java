package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Reference;
import org.junit.jupiter.api.Test;

class SealTest {
    private final Seal seal = new SaltKeys(List.of(Hash.ZERO)).seal(Hash.ZERO);

    @Test
    void aLongSealKeepsAll208BitsOfItsHashBesideItsNamesOrItsCode() {
        Reference paid = seal.paying(8, true, new Seal.Names(List.of(5L, 6L), true));
        Reference refused = seal.refused("AC04", List.of(5L, 6L));
        assertEquals(OptionalLong.of(5), Seal.shortNameIn(paid));
        assertEquals(Optional.of("rejected_by_payee AC04"), seal.reasonOf(refused));

        for (Reference stored : List.of(paid, refused)) {
            assertTrue(seal.matches(stored));
            for (int at = 6; at < 6 + 208 / 8; at++) {
                byte[] other = stored.bytes();
                other[at] ^= 1;
                assertFalse(seal.matches(Reference.of(other)), "byte " + at);
            }
        }
    }
}
