package meridian.testkit.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Writer;
import meridian.testkit.fuzz.Samples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A roster from a disk opens connections, and nothing more.
class UnprovenRosterTest {
    private static final List<String> MEMBERS = List.of("core-1", "core-2", "core-3", "core-4");

    @Test
    void noBankIsNamedOrCalledUnknownUntilAQuorumHasConfirmedTheRoster(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir)) {
            ledger.stop(SmallLedger.GATEWAY);
            for (String member : MEMBERS) ledger.stop(member);
            Roster founding = ledger.genesis().roster();
            var key =
                    Ed25519.SCHEME.signer(new byte[SignatureScheme.SEED_BYTES]).key();
            Roster invented = founding.with(
                    new Bank(founding.banks().size(), "Oak", null, List.of(), List.of(), key, null, false, false));
            Files.write(
                    dir.resolve(RosterFile.NAME),
                    new RosterFile(ledger.genesis().hash(), 9, invented, List.of()).toJson());
            ledger.start(SmallLedger.GATEWAY);

            assertEquals("unavailable", pay(ledger, "Oak-1").field("error"));
            assertEquals("unavailable", pay(ledger, "Yew-1").field("error"));

            MEMBERS.forEach(ledger::start);
            SmallLedger.await(
                    "Oak is known not to exist",
                    () -> pay(ledger, "Oak-1").field("reason").equals("invalid_account"));
        }
    }

    @Test
    void aKeptRosterOfDeadAddressesDoesNotHideTheGivenOne(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir)) {
            ledger.stop(SmallLedger.GATEWAY);
            Roster founding = ledger.genesis().roster();
            Address dead = ledger.freeAddress();
            Roster old = founding.with(
                    founding.nodes().stream()
                            .map(node -> node.withAddress(dead))
                            .toList(),
                    founding.committee());
            Hash checksum = Sha256.of(
                    "gateway-roster/1", out -> out.put(ledger.genesis().hash()).put(old));
            Files.write(
                    dir.resolve(SmallLedger.GATEWAY, "B01", "roster"),
                    new Writer().put(checksum).put(old).toBytes());
            ledger.start(SmallLedger.GATEWAY);

            SmallLedger.await(
                    "B01 pays", () -> pay(ledger, "B02-1").field("status").equals("applied"));
        }
    }

    @Test
    void aFileThatRenamesFoundersIsRefused() {
        Genesis genesis = Samples.CONSORTIUM.genesis();
        Roster founding = genesis.roster();
        String hex = new Bytes(founding.encoded()).toString();
        var json = Json.parse(RosterFile.founding(genesis).toJson())
                .asObject()
                .put("roster", hex.replace("03423031", "03583031"));
        var refusal = assertThrows(MalformedException.class, () -> RosterFile.fromJson(Json.toBytes(json), genesis));
        assertEquals("its banks are not those of the genesis", refusal.getMessage());
    }

    private static SmallLedger.Answer pay(SmallLedger ledger, String to) throws Exception {
        return ledger.asBank(
                "B01",
                "/v1/transfers?timeout_ms=3000",
                "{\"id\":\"%s\",\"from\":\"B01-1\",\"to\":\"%s\",\"amount\":\"1.00\"}"
                        .formatted(UUID.randomUUID(), to));
    }
}
