package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Limits;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Quotas;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;

/// Seven governors, and then participants.
class ParticipantsTest {
    private final Workbench bench = benchOf(20);

    @Test
    void governorsAloneCloseTheDay() {
        for (int bank = 7; bank < 20; bank++) assertEquals(Outcome.NOT_A_GOVERNOR, vote(bank));
        for (int bank = 0; bank < 3; bank++) assertEquals(Outcome.APPLIED, vote(bank));
        assertEquals(Outcome.WRONG_DAY, vote(3));
    }

    @Test
    void governorsAloneFundAParticipant() {
        for (int bank = 8; bank < 20; bank++) assertEquals(Outcome.NOT_A_GOVERNOR, approve(bank));
        for (int bank = 0; bank < 3; bank++) {
            assertEquals(Outcome.NOT_APPROVED, bench.run(7, funding(Kind.ISSUE)));
            assertEquals(Outcome.APPLIED, approve(bank));
        }
        assertEquals(Outcome.APPLIED, bench.run(7, funding(Kind.ISSUE)));
    }

    @Test
    void eachBankIsHeldToItsOwnQuotasWhoseSumBoundsTheState() {
        var before = bench.ledger().bound();
        bench.govern(new Change.SetQuotas("B008", new Quotas(1, 1, 86_400)));
        bench.govern(new Change.SetQuotas("B001", new Quotas(3, 1, Quotas.USUAL_BYTES)));

        assertEquals(
                List.of(3L, 1L, 1L, 5L),
                IntStream.of(0, 1, 7, 8).mapToObj(this::openedOfFive).toList());
        assertEquals(List.of(Outcome.APPLIED, Outcome.QUOTA_EXCEEDED), bench.run(7, List.of(hold(7), hold(7))));
        assertEquals(List.of(Outcome.APPLIED, Outcome.APPLIED), bench.run(8, List.of(hold(8), hold(8))));
        assertEquals(before.accounts() - 1999 + 2, bench.reloaded().bound().accounts());
        assertEquals(before.holds() - 99, bench.reloaded().bound().holds());
    }

    @Test
    void restartsWithLargeRostersComeInPagesThatFitAMessage() {
        Workbench large = benchOf(999);
        EpochChain known = EpochChain.of(large.genesis(), Workbench.SCHEME);
        EpochChain all = known;
        for (int i = 0; i < 56; i++) all = all.extend(large.restart().handovers());

        while (known.epoch() < all.epoch()) {
            var page = new ClientMessage.Epochs(all.pageFrom(known.epoch()));
            assertTrue(page.encoded().length < Limits.MESSAGE_BYTES);
            known = known.extend(page.handovers());
        }
    }

    private static Workbench benchOf(int banks) {
        return new Workbench(
                Genesis.LATEST_RULES,
                1,
                IntStream.range(0, banks)
                        .mapToObj(i -> Charter.asked(i < 7, null))
                        .toList(),
                OpeningBalances.generated(banks, 10L * banks, 100),
                Parameters.defaults().with(Parameter.NEW_ACCOUNTS, 7).with(Parameter.OPEN_HOLDS, 7),
                Parallel.ONE_THREAD);
    }

    private long openedOfFive(int bank) {
        var openings = IntStream.range(100, 105)
                .mapToObj(number ->
                        new Operation.AccountChange(Kind.OPEN, UUID.randomUUID(), new AccountId(bank, number)))
                .toList();
        return bench.run(bank, openings).stream()
                .filter(Outcome.APPLIED::equals)
                .count();
    }

    private Operation hold(int bank) {
        return new Operation.Hold(
                UUID.randomUUID(),
                new AccountId(bank, 1),
                new AccountId(0, 1),
                1,
                bench.timeMs() + 60_000,
                Reference.NONE);
    }

    private Outcome vote(int bank) {
        return bench.run(bank, new Operation.CloseDay(UUID.randomUUID(), 1));
    }

    private Outcome approve(int bank) {
        return bench.run(bank, bench.signed(bank, funding(Kind.APPROVE_ISSUE), bench.timeMs() + 60_000));
    }

    private static Operation.Funding funding(Kind kind) {
        return new Operation.Funding(kind, UUID.randomUUID(), new AccountId(7, 1), 500, new Reference("01"));
    }
}
