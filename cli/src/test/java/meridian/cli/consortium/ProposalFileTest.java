package meridian.cli.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/// Whoever writes a proposal can hide nothing in it from those who approve it.
class ProposalFileTest {
    private static final SigningDomain DOMAIN = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);

    private final SplittableRandom random = new SplittableRandom(1);
    private final SignedDescription fir = described("Fir", "FIRBDEFF");
    private final Path file;

    ProposalFileTest(@TempDir Path folder) {
        file = folder.resolve("proposal.json");
    }

    @Test
    void theWordsNameEveryKeyAndTheBic() {
        BankDescription bank = fir.bank();
        NodeDescription node = bank.nodes().getFirst();
        for (Change change : List.of(new Change.AdmitBank(bank), new Change.ReadmitBank(bank))) {
            Stream.concat(bank.toBank(0).keys(), Stream.of(bank.bic(), node.identityKey(), node.votingKey()))
                    .forEach(field -> assertTrue(change.describe().contains(String.valueOf(field)), "no " + field));
        }
        assertTrue(new Change.AddNode("Fir", node).describe().contains(String.valueOf(node.votingKey())));
    }

    @Test
    void aDescriptionWithAnothersPaymentKeyIsRefusedThoughItsWordsAgree() throws IOException {
        BankDescription bank = fir.bank();
        Files.write(file, readmitting(bank));
        assertEquals(
                new Change.ReadmitBank(bank),
                ProposalFile.read(file, DOMAIN).proposal().change());

        Files.write(
                file,
                readmitting(new BankDescription(
                        bank.name(),
                        bank.bic(),
                        newKey(),
                        bank.gatewayKey(),
                        bank.governanceKey(),
                        bank.treasuryKey(),
                        bank.nodes())));
        assertRefused("not the one that it signed", () -> ProposalFile.read(file, DOMAIN));
    }

    @Test
    void theFirstFormatIsNoWayRoundTheSignature() throws IOException {
        var json = Json.parse(readmitting(fir.bank())).asObject().put("format", "meridian-proposal/1");
        Files.write(file, Json.toBytes(json.without("description_signature")));
        assertRefused("propose it again", () -> ProposalFile.read(file, DOMAIN));
    }

    @Test
    void noBankApprovesAnAdmissionInTheFormOfAnEarlierRelease() {
        var change = new Change.AdmitBank(fir.bank());
        Review.requirePresentForm(ProposalFile.propose(change, 1));
        assertRefused("propose it again", () -> Review.requirePresentForm(new Proposal(1, 1, change, false)));
    }

    @Test
    void anotherBanksBicIsRefusedInEitherSpelling() {
        SignedDescription elm = described("Elm", "FIRBDEFFXXX");
        SignedDescription founder = described("Fir", "FIRBDEFF", Role.CORE);
        Roster roster = found(founder).roster();
        Review.requireOwnNames(fir.bank(), roster);
        assertRefused("that of Fir", () -> Review.requireOwnNames(elm.bank(), roster));
        assertThrows(MalformedException.class, () -> found(founder, elm));
    }

    @Test
    void aNewBankTakesOverNoSpellingThatNamesAnother() {
        Roster roster = found(described("Fir", "FIRBDEFF", Role.CORE)).roster();
        BankDescription branch = described("Elm", "FIRBDEFF123").bank();
        BankDescription namesake = described("FIR", "ELMBDEFF").bank();
        assertRefused("that of Fir", () -> Review.requireOwnNames(branch, roster));
        assertRefused("differs from Fir only in case", () -> Review.requireOwnNames(namesake, roster));
    }

    private static Genesis found(SignedDescription... banks) {
        return Genesis.found(
                "EUR", 2, new OpeningState(0, 0, Hash.ZERO), Parameters.defaults(), List.of(banks), Ed25519.SCHEME);
    }

    private byte[] readmitting(BankDescription bank) {
        return new ProposalFile(
                        DOMAIN.ledger(), new Proposal(1, 1, new Change.ReadmitBank(bank)), fir.signature(), List.of())
                .toJson();
    }

    private SignedDescription described(String bank, String bic) {
        return described(bank, bic, Role.STANDBY);
    }

    private SignedDescription described(String bank, String bic, Role role) {
        var node = new BankSecrets.NodePlan("node-" + bank, role, new Address("localhost", 1));
        return BankSecrets.create(bank, bic, List.of(node), _ -> newKey(), Ed25519.SCHEME, random)
                .description();
    }

    private PublicKey newKey() {
        return Ed25519.SCHEME.signer(BankSecrets.newSeed(random)).key();
    }

    private static void assertRefused(String reason, Executable step) {
        String refusal = String.valueOf(assertThrows(CommandFailure.class, step).getMessage());
        assertTrue(refusal.contains(reason), refusal);
    }
}
