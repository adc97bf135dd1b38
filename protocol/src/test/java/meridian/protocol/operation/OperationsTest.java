package meridian.protocol.operation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import meridian.protocol.crypto.Signature;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;

class OperationsTest {
    private static final UUID ID = new UUID(-1, 2);
    private static final AccountId OWN = new AccountId(3, AccountId.MAX_NUMBER);
    private static final AccountId OTHER = new AccountId(0xffff, 5);
    private static final Reference LONGEST = new Reference("ab".repeat(32));
    private static final Operation PLAIN = new Operation.Transfer(ID, OWN, OTHER, -7);
    private static final Operation LINKED = new Operation.Transfer(ID, OWN, OTHER, 7, 9, LONGEST, true);
    private static final Operation SIGNED = new Operation.Funding(
            Kind.APPROVE_ISSUE, ID, OTHER, 7, LONGEST, new Consent(9, Signature.fromHex("ab".repeat(64))));
    private static final List<Operation> ALL = List.of(
            LINKED,
            PLAIN,
            new Operation.Cancel(ID),
            new Operation.AccountChange(Kind.CLOSE, ID, OWN),
            new Operation.Hold(ID, OWN, OTHER, 7, 0, Reference.NONE),
            new Operation.HoldDecision(Kind.POST_HOLD, ID, new UUID(3, 4), OTHER, OWN, 7),
            new Operation.Funding(Kind.APPROVE_REDEEM, ID, OTHER, 7, new Reference("00")),
            new Operation.Funding(Kind.ISSUE, ID, OWN, 7, LONGEST),
            SIGNED,
            new Operation.HoldDecision(Kind.VOID_HOLD, ID, new UUID(3, 4), OTHER, OWN, 7, LONGEST),
            new Operation.CloseDay(ID, 7));

    @Test
    void operationsSurviveTheirEncodingAtTheStatedSizes() {
        assertEquals(ALL, Operations.unpack(3, Operations.pack(3, ALL)));
        assertEquals(Operations.TRANSFER_BYTES, Operations.pack(3, List.of(PLAIN)).length);
        assertEquals(Operations.MAX_TRANSFER_BYTES, Operations.pack(3, List.of(LINKED)).length);
        assertEquals(138, Operations.pack(3, List.of(SIGNED)).length);
        var longest = new byte[SealNames.LONGEST_SEAL_BYTES];
        longest[Reference.MAX_BYTES] = SealNames.countByte(SealNames.MOST);
        var sealed = new Operation.Transfer(ID, OWN, OTHER, 7, 9, Reference.of(longest), false)
                .checkedBy(new CopyCheck(1, -1, CopyCheck.Match.EQUAL));
        assertEquals(
                Operations.MAX_BYTES, new OperationsBuilder(3).addSealed(sealed).bytes().length);
        assertEquals(Operations.MIN_BYTES, Operations.pack(3, List.of(new Operation.Cancel(ID))).length);
        assertArrayEquals(
                Operations.pack(3, List.of(PLAIN)),
                new OperationsBuilder(3)
                        .transfer(-1, 2, OWN.number(), OTHER.key(), -7)
                        .bytes());
    }

    @Test
    void onlyAGatewaysOwnTransferOrCancelHasALongSeal() {
        var seal = new Reference(
                LONGEST.hex() + "a2" + "00".repeat(SealNames.CHECK_BYTES) + "0000000000000005" + "0000000000000006");
        var sealed = new Operation.Transfer(ID, OWN, OTHER, 7, 9, seal, false);
        byte[] packed = new OperationsBuilder(3).addSealed(sealed).bytes();
        var cursor = new OperationCursor(3, packed);
        cursor.next();

        assertEquals(sealed, cursor.operation());
        assertEquals(2, SealNames.countIn(cursor));
        assertEquals(SealNames.idOf(5, 7), new UUID(SealNames.ID_HIGH, SealNames.idLow(cursor, 1, true)));
        assertThrows(IllegalArgumentException.class, () -> Reference.plain(seal.hex()));
        assertThrows(IllegalArgumentException.class, () -> Reference.of(new byte[33]));
        assertThrows(IllegalArgumentException.class, () -> Operations.pack(3, List.of(sealed)));
        byte[] hold = new OperationsBuilder(3)
                .addSealed(new Operation.Hold(ID, OWN, OTHER, 7, 0, seal))
                .bytes();
        assertThrows(MalformedException.class, () -> Operations.root(hold, 1));
    }

    @Test
    void anotherBanksAccountCannotBeDebited() {
        var builder = new OperationsBuilder(4);

        assertThrows(IllegalArgumentException.class, () -> builder.add(PLAIN));
        assertEquals(0, builder.count() + builder.sizeBytes());
    }

    @Test
    void aWrongCountACutOrADanglingLinkIsMalformed() {
        byte[] packed = Operations.pack(3, ALL);
        for (int count : new int[] {-1, 0, ALL.size() - 1, ALL.size() + 1, Integer.MAX_VALUE}) {
            assertThrows(MalformedException.class, () -> Operations.root(packed, count));
        }
        for (int length = 0; length < packed.length; length++) {
            byte[] cut = Arrays.copyOf(packed, length);
            assertThrows(MalformedException.class, () -> Operations.root(cut, ALL.size()));
        }
        for (var dangling : List.of(List.of(LINKED), List.of(LINKED, new Operation.Cancel(ID)))) {
            assertThrows(
                    MalformedException.class, () -> Operations.root(Operations.pack(3, dangling), dangling.size()));
        }
    }

    @Test
    void whateverIsAcceptedHasExactlyOneEncoding() {
        var random = new SplittableRandom(1);
        int accepted = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] packed = Operations.pack(3, ALL);
            for (int i = random.nextInt(4); i >= 0; i--)
                packed[random.nextInt(packed.length)] = (byte) random.nextInt();
            try {
                Operations.root(packed, ALL.size());
            } catch (MalformedException _) {
                continue;
            }
            assertArrayEquals(packed, Operations.pack(3, Operations.unpack(3, packed)));
            accepted++;
        }
        assertTrue(accepted > 1000 && accepted < 20_000);
    }
}
