package meridian.testkit.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;

/// Seeded transfers with long seals, of which many are copies of each other, asked for or not.
public final class RandomCredits {
    /// The shortest long seal.
    public static final Reference SEAL = seal();

    private static final int REMEMBERED = 300;
    private static final long[] AMOUNTS = {1, 4, 5, 6, 10, 10, 10, 11};

    private record Payment(UUID id, int payee) {}

    private final RandomGenerator random;
    private final int banks;
    private final int accountsPerBank;
    private final List<Payment> payments = new ArrayList<>();

    public RandomCredits(RandomGenerator random, int banks, int accountsPerBank) {
        this.random = random;
        this.banks = banks;
        this.accountsPerBank = accountsPerBank;
    }

    /// One transfer, or one linked group. The bank may have used its id before.
    public List<Operation.Transfer> next(int bank, long height, long branch) {
        int draw = random.nextInt(100);
        if (draw < 5) return List.of(transfer(bank, true), transfer(bank, false));
        if (draw < 25) return List.of(transfer(bank, false));
        long seen = draw < 40 ? random.nextLong(height + 1) : height;
        var match = random.nextInt(4) == 0 ? CopyCheck.Match.EQUAL : CopyCheck.Match.HALF;
        return List.of(transfer(bank, false).checkedBy(new CopyCheck(seen, draw < 97 ? branch : ~branch, match)));
    }

    private Operation.Transfer transfer(int bank, boolean linked) {
        if (payments.isEmpty() || random.nextBoolean())
            payments.add(new Payment(new UUID(random.nextLong(), random.nextLong()), random.nextInt(banks)));
        int reach = Math.min(payments.size(), random.nextBoolean() ? 2 : REMEMBERED);
        Payment payment = payments.get(payments.size() - 1 - random.nextInt(reach));
        int payee = random.nextInt(10) == 0 ? random.nextInt(banks) : payment.payee;
        long amount = AMOUNTS[random.nextInt(AMOUNTS.length)];
        return new Operation.Transfer(
                payment.id, account(bank), account(payee), amount, Operation.NO_DEADLINE, SEAL, linked);
    }

    private AccountId account(int bank) {
        return new AccountId(bank, 1 + random.nextInt(accountsPerBank));
    }

    private static Reference seal() {
        var bytes = new byte[SealNames.NAMES_AT];
        bytes[Reference.MAX_BYTES] = SealNames.countByte(0);
        return Reference.of(bytes);
    }
}
