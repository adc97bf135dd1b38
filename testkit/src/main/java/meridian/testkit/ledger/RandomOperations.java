package meridian.testkit.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// Seeded operations of every kind, each with a fresh id. It remembers the holds and settlements that it has made up,
/// so that later operations often refer to them, and it gets some of everything wrong on purpose.
public final class RandomOperations {
    /// Signs an approval with a bank's treasury key.
    @FunctionalInterface
    public interface Treasuries {
        Operation.Funding signed(int bank, Operation.Funding approval, long expiresMs);
    }

    private static final int REMEMBERED = 12;
    private static final long YEAR_MS = 365 * 86_400_000L;

    private final RandomGenerator random;
    private final int banks;
    private final int accountsPerBank;
    private final long typicalAmount;
    private final LongSupplier day;
    private final Treasuries treasuries;
    private final List<Operation.Hold> holds = new ArrayList<>();
    private final List<AccountId> opened = new ArrayList<>();
    private final List<Operation.Funding> settlements = new ArrayList<>();

    /// Traffic among accounts numbered from 1, and some beyond them that it may open.
    ///
    /// @param day a guess at the open business day
    public RandomOperations(
            RandomGenerator random,
            int banks,
            int accountsPerBank,
            long typicalAmount,
            LongSupplier day,
            Treasuries treasuries) {
        this.treasuries = treasuries;
        this.random = random;
        this.banks = banks;
        this.accountsPerBank = accountsPerBank;
        this.typicalAmount = typicalAmount;
        this.day = day;
    }

    /// One operation of the bank, or one whole group of linked transfers.
    public List<Operation> next(int bank, long nowMs) {
        int draw = random.nextInt(100);
        if (draw < 30) return List.of(transfer(bank, nowMs, false));
        if (draw < 38) return linked(bank, nowMs);
        if (draw < 50) return List.of(hold(bank, nowMs));
        if (draw < 64) return List.of(decision(bank));
        if (draw < 80) return List.of(accountChange(bank));
        if (draw < 96) return List.of(funding(bank, nowMs));
        if (draw < 98) return List.of(new Operation.CloseDay(id(), day.getAsLong() + (chance(5) ? 1 : 0)));
        return List.of(new Operation.Cancel(id()));
    }

    private Operation transfer(int bank, long nowMs, boolean linked) {
        long deadlineMs = chance(5) ? soon(nowMs) : Operation.NO_DEADLINE;
        Reference reference = chance(4) ? reference() : Reference.NONE;
        return new Operation.Transfer(id(), account(bank), anyAccount(), amount(), deadlineMs, reference, linked);
    }

    private List<Operation> linked(int bank, long nowMs) {
        var group = new ArrayList<Operation>();
        for (int left = random.nextInt(1, 4); left >= 0; left--) group.add(transfer(bank, nowMs, left > 0));
        return group;
    }

    private Operation hold(int bank, long nowMs) {
        Reference reference = chance(2) ? reference() : Reference.NONE;
        UUID id = id();
        long beyondMs = flawOf(id) == 0 ? 2 * YEAR_MS : 0;
        return remember(
                holds,
                new Operation.Hold(id, account(bank), anyAccount(), amount(), soon(nowMs) + beyondMs, reference));
    }

    private Operation decision(int bank) {
        Kind kind = chance(3) ? Kind.VOID_HOLD : Kind.POST_HOLD;
        if (holds.isEmpty()) return new Operation.HoldDecision(kind, id(), id(), anyAccount(), account(bank), amount());
        Operation.Hold hold =
                holds.stream().filter(h -> h.to().bank() == bank).findFirst().orElse(pick(holds));
        // A hold to another bank is claimed for an account of this one, which must fail.
        var to = new AccountId(bank, hold.to().number());
        if (to.equals(hold.to()) && !chance(4)) holds.remove(hold);
        UUID id = id();
        Reference reference =
                flawOf(id) == 0 ? new Reference("00") : flawOf(id) < 8 ? hold.reference() : Reference.NONE;
        return new Operation.HoldDecision(
                kind, id, hold.id(), hold.from(), to, chance(10) ? amount() : hold.amount(), reference);
    }

    private Operation funding(int bank, long nowMs) {
        if (settlements.isEmpty() || chance(25)) {
            if (settlements.size() > 2) settlements.removeFirst();
            Kind kind = chance(2) ? Kind.ISSUE : Kind.REDEEM;
            long amount = chance(8) ? Long.MAX_VALUE : amount();
            remember(settlements, new Operation.Funding(kind, id(), anyAccount(), amount, reference()));
        }
        Operation.Funding terms = pick(settlements);
        Kind approval = terms.kind() == Kind.ISSUE ? Kind.APPROVE_ISSUE : Kind.APPROVE_REDEEM;
        Kind kind = terms.account().bank() == bank && !chance(4) ? terms.kind() : approval;
        var funding = new Operation.Funding(kind, id(), terms.account(), terms.amount(), terms.reference());
        if (!kind.isApproval()) return funding;
        return switch (flawOf(funding.id())) {
            case 0 -> funding;
            case 1 -> treasuries.signed((bank + 1) % banks, funding, nowMs + YEAR_MS);
            case 2 -> treasuries.signed(bank, funding, nowMs);
            default -> treasuries.signed(bank, funding, nowMs + YEAR_MS);
        };
    }

    /// One of sixteen, as random as the id.
    private static int flawOf(UUID id) {
        return (int) id.getLeastSignificantBits() & 15;
    }

    /// Only a new account is likely to be empty, so most closings go to those.
    private Operation accountChange(int bank) {
        Kind kind = accountKind();
        AccountId account = account(bank);
        if (kind == Kind.OPEN && chance(2)) {
            account =
                    remember(opened, new AccountId(bank, accountsPerBank + 1 + random.nextLong(4L * accountsPerBank)));
        } else if (kind == Kind.CLOSE && !chance(3)) {
            account = opened.reversed().stream()
                    .filter(a -> a.bank() == bank)
                    .findFirst()
                    .orElse(account);
        }
        return new Operation.AccountChange(kind, id(), account);
    }

    private Kind accountKind() {
        int draw = random.nextInt(16);
        return draw < 7 ? Kind.OPEN : draw < 9 ? Kind.FREEZE : draw < 15 ? Kind.UNFREEZE : Kind.CLOSE;
    }

    private AccountId account(int bank) {
        if (chance(40)) return new AccountId(bank, chance(2) ? 0 : AccountId.MAX_NUMBER - random.nextInt(2));
        return new AccountId(bank, 1 + random.nextLong(chance(4) ? 5L * accountsPerBank : accountsPerBank));
    }

    private AccountId anyAccount() {
        return account(random.nextInt(banks));
    }

    private long amount() {
        if (chance(30)) return pick(List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE));
        return 1 + random.nextLong(chance(10) ? 20 * typicalAmount : typicalAmount);
    }

    private long soon(long nowMs) {
        return Math.max(0, nowMs + random.nextLong(-100, 1500));
    }

    private Reference reference() {
        var bytes = new byte[random.nextInt(1, Reference.MAX_BYTES + 1)];
        random.nextBytes(bytes);
        return Reference.of(bytes);
    }

    private UUID id() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    private boolean chance(int oneIn) {
        return random.nextInt(oneIn) == 0;
    }

    private <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private static <T> T remember(List<T> recent, T value) {
        if (recent.size() == REMEMBERED) recent.removeFirst();
        recent.add(value);
        return value;
    }
}
