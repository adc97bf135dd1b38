package meridian.testkit.ledger;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Consent;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.vote.Commit;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Who can create money and close the day. The first seven banks hold the seats, so f is 2.
class FundingTest {
    private static final AccountId ACCOUNT = new AccountId(29, 1);
    private static final Reference REFERENCE = new Reference("01");
    private static final long NEVER = Long.MAX_VALUE - 1;

    private Workbench bench = ledger(2, 30, Parameters.defaults());

    @ParameterizedTest
    @CsvSource({"4, 1, 2", "4, 3, 3", "4, 30, 3", "7, 1, 3", "9, 1, 4", "30, 1, 11", "30, 20, 20"})
    void anIssueNeedsOverAThirdOfTheBanksAndNeverMoreThanHaveASay(int banks, int parameter, int needed) {
        bench = ledger(2, banks, Parameters.defaults().with(Parameter.FUNDING_APPROVALS, parameter));
        var account = new AccountId(0, 1);
        for (int bank = 1; bank <= needed; bank++) {
            assertEquals(Outcome.NOT_APPROVED, bench.run(0, funding(Kind.ISSUE, account)));
            assertEquals(
                    Outcome.APPLIED, bench.run(bank, bench.signed(bank, funding(Kind.APPROVE_ISSUE, account), NEVER)));
        }
        assertEquals(Outcome.APPLIED, bench.run(0, funding(Kind.ISSUE, account)));
    }

    @Test
    void aLedgerThatTheFirstReleaseFoundedIsAsSafeBeforeItsSwitch() {
        bench = ledger(1, 30, Parameters.defaults().with(Parameter.FUNDING_APPROVALS, 11));
        for (int bank = 0; bank < 11; bank++) assertEquals(Outcome.APPLIED, bench.run(bank, approval()));

        bench.safeguard();

        for (int bank = 0; bank < 29; bank++) assertEquals(Outcome.NOT_SIGNED, bench.run(bank, approval()));
        assertEquals(Outcome.NOT_APPROVED, issue(), "payment keys created money");
        approve(0, 10);
        assertEquals(Outcome.NOT_APPROVED, issue());
        approve(10, 11);
        assertEquals(bench.ledger().commit(), bench.reloaded().commit());
        bench.switchRules();
        assertEquals(Outcome.APPLIED, issue());
    }

    @Test
    void aBeneficiaryCannotApprove() {
        approve(0, 10);
        assertEquals(Outcome.OWN_ACCOUNT, bench.run(29, bench.signed(29, approval(), NEVER)));
        assertEquals(
                Outcome.OWN_ACCOUNT, bench.run(29, bench.signed(29, funding(Kind.APPROVE_REDEEM, ACCOUNT), NEVER)));
        assertEquals(Outcome.NOT_APPROVED, issue());
    }

    @Test
    void everyPaymentKeyTogetherCreatesNoMoney() {
        for (int bank = 0; bank < 29; bank++) {
            Consent ofOtherTerms = bench.signed(bank, funding(Kind.APPROVE_REDEEM, ACCOUNT), NEVER)
                    .consent();
            List<Operation> attempts = List.of(
                    approval(),
                    approval().signedBy(bench.payer(bank), NEVER, bench.ledger().roster(), bench.domain()),
                    bench.signed(29, approval(), NEVER),
                    new Operation.Funding(
                            Kind.APPROVE_ISSUE, UUID.randomUUID(), ACCOUNT, 500, REFERENCE, ofOtherTerms));
            assertEquals(Collections.nCopies(4, Outcome.NOT_SIGNED), bench.run(bank, attempts));
        }
        assertEquals(Outcome.NOT_APPROVED, issue());
    }

    @Test
    void anApprovalThatWasSeenCannotBeRenewedPastItsSignedEnd() {
        approve(1, 11);
        var brief = bench.signed(0, approval(), bench.timeMs() + 1000);
        assertEquals(Outcome.APPLIED, bench.run(0, brief));
        bench.pass(1001);
        assertEquals(Outcome.DEADLINE_PASSED, bench.run(0, brief));
        assertEquals(Outcome.NOT_APPROVED, issue());
    }

    @Test
    void anApprovalCountsOnlyWhileItsBankIsInGoodStanding() {
        approve(0, 10);
        bench.govern(new Change.SuspendBank("B010", true));
        assertEquals(Outcome.NOT_APPROVED, issue(), "9 of 29");
        approve(10, 11);
        convict(2);
        assertTrue(bench.ledger().roster().bank(2).barred());
        assertEquals(Outcome.NOT_APPROVED, issue(), "9 of 28");
        bench.govern(new Change.SuspendBank("B010", false));
        assertEquals(Outcome.APPLIED, issue(), "10 of 29");
    }

    @Test
    void replacingOrRevokingATreasuryKeyVoidsItsApprovals() {
        approve(0, 12);
        Signer fresh = Workbench.SCHEME.signer(new byte[32]);
        bench.act(0, addTreasuryKey(fresh));
        PublicKey stolen = requireNonNull(bench.ledger().roster().bank(1).treasuryKey());
        bench.act(1, new Change.RevokeKey("B002", stolen));
        assertEquals(Outcome.NOT_APPROVED, issue());
        assertEquals(Outcome.NOT_SIGNED, bench.run(0, bench.signed(0, approval(), NEVER)));
        assertEquals(Outcome.NOT_SIGNED, bench.run(1, bench.signed(1, approval(), NEVER)));

        bench.run(0, approval().signedBy(fresh, NEVER, bench.ledger().roster(), bench.domain()));
        assertEquals(Outcome.APPLIED, issue());
    }

    @Test
    void approvalsFromBeforeTheSwitchDoNotCountAfterIt() {
        bench = ledger(1, 30, Parameters.defaults());
        for (int bank = 0; bank < 30; bank++) assertEquals(Outcome.APPLIED, bench.run(bank, approval()));
        bench.switchRules(2);
        assertEquals(Outcome.NOT_APPROVED, issue());
        approve(0, 11);
        assertEquals(Outcome.APPLIED, issue());
    }

    @Test
    void aBankRegistersATreasuryKeyOnceTheSwitchIsAgreed() {
        bench = ledger(1, 7, Parameters.defaults());
        Signer fresh = Workbench.SCHEME.signer(new byte[32]);
        var before = bench.ledger().roster();
        assertEquals(before, bench.act(0, addTreasuryKey(fresh)).roster());
        bench.govern(new Change.SwitchRules(2, 1000));
        assertEquals(
                fresh.key(),
                bench.act(0, addTreasuryKey(fresh)).roster().bank(0).treasuryKey());
    }

    @Test
    void aBankCanMakeExecutionCheckOnlySoManySignatures() {
        var forged = bench.signed(1, approval(), NEVER);
        List<Outcome> outcomes = bench.run(0, Collections.nCopies(1000, forged));
        assertEquals(256, Collections.frequency(outcomes, Outcome.NOT_SIGNED));
        assertEquals(744, Collections.frequency(outcomes, Outcome.QUOTA_EXCEEDED));
        assertEquals(Outcome.APPLIED, bench.run(1, forged));
        bench.pass(100);
        assertEquals(List.of(Outcome.NOT_SIGNED, Outcome.QUOTA_EXCEEDED), bench.run(0, List.of(forged, forged)));
    }

    @Test
    void thoseChecksComeBackWhileLedgerTimeStandsStill() {
        var forged = Collections.nCopies(300, bench.signed(1, approval(), NEVER));
        bench.run(0, forged);

        bench.standStill(2000);

        assertEquals(20, Collections.frequency(bench.run(0, forged), Outcome.NOT_SIGNED));
    }

    @Test
    void aDayClosesWithOverAThirdOfTheBanks() {
        for (int bank = 29; bank > 18; bank--) {
            assertEquals(1, bench.ledger().summary().day());
            bench.run(bank, new Operation.CloseDay(UUID.randomUUID(), 1));
        }
        assertEquals(2, bench.ledger().summary().day());
    }

    @Test
    void referencesAreKeptOnlyUpToTheirBound() {
        bench = ledger(2, 30, Parameters.defaults().with(Parameter.FUNDING_REFERENCES, 0));
        approve(0, 11);
        assertEquals(Outcome.QUOTA_EXCEEDED, issue());
        bench.govern(new Change.SetParameter(Parameter.FUNDING_REFERENCES, 1));
        assertEquals(Outcome.APPLIED, issue());
    }

    private void convict(int seat) {
        Commit real = bench.ledger().commit();
        var rival = new Commit(real.epoch(), real.height(), 0, real.block(), Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
        var proof = new Misbehaviour(
                bench.certify(real).signed().get(seat),
                bench.certify(rival).signed().get(seat),
                null);
        bench.ledger()
                .execute(bench.block(
                        List.of(),
                        List.of(new Act.Conviction(
                                        bench.ledger()
                                                .roster()
                                                .committee()
                                                .member(seat)
                                                .votingKey(),
                                        proof)
                                .toBytes())));
    }

    private Change.AddKey addTreasuryKey(Signer key) {
        return new Change.AddKey("B001", Change.KeyKind.TREASURY, ProvenKey.of(key, "B001", bench.domain()));
    }

    private void approve(int from, int to) {
        for (int bank = from; bank < to; bank++)
            assertEquals(Outcome.APPLIED, bench.run(bank, bench.signed(bank, approval(), NEVER)));
    }

    private Outcome issue() {
        return bench.run(29, funding(Kind.ISSUE, ACCOUNT));
    }

    private static Operation.Funding approval() {
        return funding(Kind.APPROVE_ISSUE, ACCOUNT);
    }

    private static Operation.Funding funding(Kind kind, AccountId account) {
        return new Operation.Funding(kind, UUID.randomUUID(), account, 500, REFERENCE);
    }

    private static Workbench ledger(int rulesVersion, int banks, Parameters parameters) {
        return new Workbench(
                rulesVersion, 1, banks, OpeningBalances.generated(banks, banks, 1000), parameters, Parallel.ONE_THREAD);
    }
}
