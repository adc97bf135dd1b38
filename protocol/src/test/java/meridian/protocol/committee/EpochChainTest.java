package meridian.protocol.committee;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static meridian.protocol.proof.EpochChain.Verdict.NO_QUORUM;
import static meridian.protocol.proof.EpochChain.Verdict.OUTSIDE_EPOCH;
import static meridian.protocol.proof.EpochChain.Verdict.UNKNOWN_EPOCH;
import static meridian.protocol.proof.EpochChain.Verdict.VALID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EpochChainTest {
    private static final Ed25519 SCHEME = Ed25519.SCHEME;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<PublicKey, Signer> voters = new HashMap<>();
    private final List<BankSecrets> banks =
            IntStream.rangeClosed(1, 6).mapToObj(this::bank).toList();
    private final Genesis genesis =
            found(banks.stream().map(BankSecrets::description).toList());
    private final SigningDomain domain = genesis.domain(SCHEME);
    private final EpochChain founded = EpochChain.of(genesis, SCHEME);
    private final Committee first = founded.current();
    private final Committee second = first.next(
            List.of(first.member(0).name()),
            List.of(genesis.roster().memberFor(genesis.roster().requireNode("node-5"))),
            0,
            11);

    @Test
    void aCertificateCountsOnlyUnderTheCommitteeInOfficeAtItsHeight() {
        EpochChain chain = founded.extend(Handover.of(certify(first, commit(1, 10, second))));

        assertEquals(VALID, chain.check(certify(first, commit(1, 9, null))));
        assertEquals(VALID, chain.check(certify(second, commit(2, 11, null))));
        assertEquals(OUTSIDE_EPOCH, chain.check(certify(first, commit(1, 11, null))));
        assertEquals(OUTSIDE_EPOCH, chain.check(certify(second, commit(2, 10, null))));
        assertEquals(NO_QUORUM, chain.check(certify(first, commit(2, 11, null))));
        assertEquals(UNKNOWN_EPOCH, founded.check(certify(second, commit(2, 11, null))));
    }

    @Test
    void aCommitteeCannotAppointItself() {
        assertRefused("2f+1", List.of(Handover.of(certify(second, commit(1, 10, second)))));
        assertRefused("does not follow", List.of(Handover.of(certify(first, commit(1, 9, second)))));
        var third = new Committee(3, 21, second.members());
        assertRefused("no handover leads", List.of(Handover.of(certify(second, commit(2, 20, third)))));
        var rival = new Committee(2, 11, first.members());
        assertRefused(
                "contradicts",
                List.of(
                        Handover.of(certify(first, commit(1, 10, second))),
                        Handover.of(certify(first, commit(1, 10, rival)))));
    }

    @Test
    void twoThirdsOfTheBanksCanEndAnEpochAndNoFewer() {
        var order = new Restart.Order(List.of(commit(1, 10, second)));
        assertRefused("too few approvals", restart(order, genesis.roster(), 4).handovers());
        assertRefused(
                "not the certified one",
                restart(order, genesis.roster().with(genesis.roster().bank(5).withStanding(true, false)), 4)
                        .handovers());

        Handover handover = Reader.decode(
                restart(order, genesis.roster(), 5).handovers().getFirst().encoded(), Handover::read);
        EpochChain chain = founded.extend(handover);
        assertEquals(second, chain.current());
        assertEquals(VALID, chain.check(handover.certificate()));
        assertEquals(NO_QUORUM, founded.check(handover.certificate()));
        assertEquals(NO_QUORUM, chain.check(new Certificate<>(commit(1, 9, null), List.of())));
        assertEquals(OUTSIDE_EPOCH, chain.check(certify(first, commit(1, 10, null))));
        assertEquals(OUTSIDE_EPOCH, chain.check(certify(first, commit(1, 11, null))));
    }

    @Test
    void aCertificateWithNoSignaturesCountsOnlyForAnEndThatARestartOrdered() {
        Commit end = commit(1, 10, second);
        EpochChain chain = founded.extend(Handover.of(certify(first, end)));

        assertEquals(NO_QUORUM, chain.check(new Certificate<>(end, List.of())));
    }

    @Test
    void aRestartCoversASwapThatWasExecutedAndNeverCertified() {
        var third = new Committee(3, 12, first.members());
        var order = new Restart.Order(List.of(commit(1, 10, second), commit(2, 11, third)));

        assertEquals(
                third,
                founded.extend(restart(order, genesis.roster(), 5).handovers()).current());
    }

    @Test
    void anEndThatWasBothCertifiedAndRestartedIsProvedInEitherFormFromEitherChain() {
        Commit end = commit(1, 10, second);
        var order = new Restart.Order(List.of(end, commit(2, 11, new Committee(3, 12, first.members()))));
        List<Handover> restart = restart(order, genesis.roster(), 5).handovers();
        var forms = List.of(Handover.of(certify(first, end)), restart.getFirst());

        for (Handover known : forms) {
            EpochChain chain = founded.extend(known).extend(restart);
            for (Handover shown : forms) {
                assertEquals(VALID, chain.check(shown.certificate()));
                assertEquals(
                        VALID,
                        founded.extend(chain.handoversFor(shown.certificate())).check(shown.certificate()));
            }
        }
    }

    @Test
    void everyoneBuildsTheSameGenesisAndNobodyCanEditIt() {
        var descriptions = banks.stream()
                .map(bank -> SignedDescription.fromJson(bank.description().toJson()))
                .toList();
        assertEquals(genesis.hash(), found(descriptions.reversed()).hash());
        assertEquals(genesis.hash(), Genesis.fromJson(genesis.toJson()).hash());

        UnaryOperator<byte[]> moved = json ->
                new String(json, UTF_8).replace("localhost", "elsewhere").getBytes(UTF_8);
        assertThrows(MalformedException.class, () -> Genesis.fromJson(moved.apply(genesis.toJson())));
        assertThrows(
                MalformedException.class,
                () -> SignedDescription.fromJson(
                                moved.apply(descriptions.getFirst().toJson()))
                        .verified(SCHEME));
    }

    private void assertRefused(String reason, List<Handover> handovers) {
        String refusal = String.valueOf(assertThrows(MalformedException.class, () -> founded.extend(handovers))
                .getMessage());
        assertTrue(refusal.contains(reason), refusal);
    }

    private Restart restart(Restart.Order order, Roster claimed, int approvals) {
        var none = TreeRoot.read(new Reader(new byte[64]));
        var state = new StateSummary(
                none, none, none, none, none, none, none, genesis.roster().hashWith(Hash.ZERO), 0, 1, 0, 0, null);
        var certificate = certify(first, new Commit(1, 5, 0, Hash.ZERO, Hash.ZERO, state.root(), Hash.ZERO, null));
        var signed = banks.stream()
                .limit(approvals)
                .map(bank -> Approval.of(order, bank.name(), SCHEME.signer(bank.governanceSeed()), domain));
        return new Restart(order, new ProvenRoster(claimed, Hash.ZERO, state, certificate), signed.toList());
    }

    private static Commit commit(long epoch, long height, @Nullable Committee next) {
        return new Commit(epoch, height, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, next);
    }

    private Certificate<Commit> certify(Committee signers, Commit commit) {
        var signatures = IntStream.range(0, signers.quorum())
                .mapToObj(seat -> new Certificate.SeatSignature(
                        seat,
                        domain.sign(
                                requireNonNull(voters.get(signers.member(seat).votingKey())), commit)));
        return new Certificate<>(commit, signatures.toList());
    }

    private BankSecrets bank(int number) {
        Signer voter = SCHEME.signer(BankSecrets.newSeed(random));
        voters.put(voter.key(), voter);
        var node = new BankSecrets.NodePlan(
                "node-" + number, number <= 4 ? Role.CORE : Role.STANDBY, new Address("localhost", number));
        return BankSecrets.create("B" + number, null, List.of(node), _ -> voter.key(), SCHEME, random);
    }

    private static Genesis found(List<SignedDescription> descriptions) {
        return Genesis.found("EUR", 2, new OpeningState(0, 0, Hash.ZERO), Parameters.defaults(), descriptions, SCHEME);
    }
}
