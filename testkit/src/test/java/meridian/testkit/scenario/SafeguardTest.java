package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.act.Moment;
import meridian.protocol.crypto.Signer;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Parameter;
import meridian.replica.membership.MembershipState;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// A ledger of twelve banks as release 1.0.0 founded it, whose banks do nothing about the rules.
class SafeguardTest {
    private final Simulation firstRelease =
            Simulation.withSeed(1).rules(1).banks(12).parameter(Parameter.FUNDING_APPROVALS, 3);

    @Test
    void moneyTakesTheTreasuryKeysOfOverAThirdOfTheBanksEvenWithAMemberDown() {
        Consortium consortium = firstRelease.found();
        consortium.startAll();
        consortium.node("core-2").kill();
        consortium.runFor(ofSeconds(10));

        for (int bank = 1; bank < 12; bank++)
            assertEquals("not_signed", reasonOf(consortium, bank, Kind.APPROVE_ISSUE, null));
        for (int bank = 1; bank <= 5; bank++) {
            assertEquals(
                    "not_approved", reasonOf(consortium, 0, Kind.ISSUE, null), (bank - 1) + " banks created money");
            Signer treasury = consortium
                    .keyring()
                    .signerOf(requireNonNull(consortium.roster().bank(bank).treasuryKey()));
            assertEquals("", reasonOf(consortium, bank, Kind.APPROVE_ISSUE, treasury));
        }
        assertEquals("", reasonOf(consortium, 0, Kind.ISSUE, null));
    }

    @Test
    void aSafeguardTakesTheWordOfMembers() {
        Consortium consortium = firstRelease.found();
        var state = MembershipState.of(consortium.genesis(), consortium.domain().scheme());

        String refusal = state.refusalOf(new Act.Safeguard(List.of()).toBytes(), new Moment(1, 0))
                .orElseThrow();

        assertTrue(refusal.contains("f+1"), refusal);
    }

    private static String reasonOf(Consortium consortium, int index, Kind kind, @Nullable Signer treasury) {
        SimBank bank = consortium.bank(index);
        var funding = new Operation.Funding(kind, bank.newId(), new AccountId(0, 1), 500, new Reference("01"));
        if (treasury != null)
            funding = funding.signedBy(treasury, Long.MAX_VALUE - 1, consortium.roster(), consortium.domain());
        return consortium.awaitCertificate(bank.submit(funding)).answer().reason();
    }
}
