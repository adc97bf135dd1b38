package meridian.protocol.operation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyCheckTest {
    private static final Reference SEAL = new Reference("00".repeat(32) + "a0" + "00".repeat(8));
    private static final Operation.Transfer SEALED = transfer(7, false);
    private static final Operation.Transfer CHECKED = SEALED.checkedBy(new CopyCheck(9, -2, CopyCheck.Match.EQUAL));

    @Test
    void aCheckSurvivesItsEncodingAndStaysWithItsOwnTransfer() {
        var plain = new Operation.Transfer(new UUID(3, 4), SEALED.from(), SEALED.to(), 1);
        List<Operation> all = List.of(CHECKED, plain, CHECKED, SEALED);
        assertEquals(all, Operations.unpack(0, pack(all.toArray(Operation[]::new))));
    }

    /// The head with no reference or as linked, a negative height, an unknown match, and a short reference.
    @ParameterizedTest
    @CsvSource({"0, 0x50", "0, 0xF0", "39, 0x80", "55, 2", "64, 32"})
    void anyOtherFormIsMalformed(int at, int value) {
        byte[] packed = pack(CHECKED);
        packed[at] = (byte) value;
        assertThrows(MalformedException.class, () -> new OperationCursor(0, packed).next());
    }

    @Test
    void soIsOneThatIsCutShortOrEndsALinkedGroup() {
        byte[] whole = pack(CHECKED);
        for (int length = 1; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThrows(MalformedException.class, () -> Operations.root(cut, 1));
        }
        assertThrows(MalformedException.class, () -> Operations.root(pack(transfer(7, true), CHECKED), 2));
    }

    @Test
    void aNewAcceptanceMakesNoOtherOperation() {
        var renewed = SEALED.checkedBy(new CopyCheck(10, 5, CopyCheck.Match.EQUAL));
        assertTrue(areSame(CHECKED, renewed) && areSame(CHECKED, SEALED) && areSame(SEALED, CHECKED));
        assertFalse(areSame(CHECKED, transfer(8, false)) || areSame(new Operation.Cancel(SEALED.id()), CHECKED));
    }

    private static boolean areSame(Operation one, Operation other) {
        byte[] both = pack(one, other);
        int border = pack(one).length;
        return Operations.areSame(both, 0, border, both, border, both.length);
    }

    private static Operation.Transfer transfer(long amount, boolean linked) {
        return new Operation.Transfer(
                new UUID(1, 2), new AccountId(0, 1), new AccountId(1, 1), amount, 99, SEAL, linked);
    }

    private static byte[] pack(Operation... operations) {
        var packed = new OperationsBuilder(0);
        for (Operation each : operations) packed.addSealed(each);
        return packed.bytes();
    }
}
