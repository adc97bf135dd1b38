package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.EpochsFile;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Verifier;
import meridian.protocol.roster.Parameters;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import tools.jackson.databind.JsonNode;

class VerifierTest {
    private static final AccountId ALICE = new AccountId(0, 1);
    private static final UUID ID = new UUID(1, 2);

    private final Workbench bench = workbench();
    private final Verifier verifier = new Verifier(bench.genesis(), Workbench.SCHEME);
    private EpochChain epochs = verifier.epochs();

    @Test
    void aReceiptForAVerifierThatIsUpToDateDoesNotGrowWithTheEpochs() {
        endEpochs(20);
        verifier.follow(parsed(EpochsFile.toJson(bench.genesis(), epochs, 1)));
        Receipt whole = pay();
        JsonNode file = file(whole.knowing(verifier.epoch()));

        assertEquals(0, file.path("handovers").size());
        assertTrue(Json.toBytes(file).length < 4000);
        assertEquals(file(whole), file(verifier.receipt(file).value()));
    }

    @Test
    void aVerifierLearnsFromEachFileAndStillAcceptsOlderAndWholeOnes() {
        endEpochs(2);
        Receipt older = pay();
        verifier.receipt(file(older));
        endEpochs(3);
        var anchor = Anchor.of(bench.certify(bench.execute(List.of()).commit()));
        var balance = new BalanceProof(bench.ledger().proveAccount(ALICE), anchor, epochs.handoversFrom(1))
                .knowing(verifier.epoch());

        assertEquals(3, balance.handovers().size());
        verifier.balance(parsed(balance.toJson(bench.genesis(), bench.ledger().roster())));
        assertEquals(6, verifier.epoch());
        assertEquals(verifier.receipt(file(older)), verifier.receipt(file(older.knowing(6))));
    }

    @Test
    void aFileThatLeavesOutWhatTheVerifierHasNotCheckedProvesNothing() {
        endEpochs(3);
        Receipt whole = pay();

        assertRefused("from epoch 1 to epoch 2", () -> verifier.receipt(file(whole.knowing(2))));
        assertRefused("from epoch 1 to epoch 4", () -> verifier.receipt(file(whole.knowing(4))));
        assertEquals(1, verifier.epoch());
    }

    @Test
    void aForgedOrRivalHandoverIsNotRemembered() {
        Workbench rival = workbench();
        rival.execute(List.of());
        EpochChain other = epochs.extend(rival.endEpoch());
        endEpochs(1);
        var forged = EpochsFile.toJson(bench.genesis(), epochs, 1);
        String hex = forged.path("handovers").path(0).asString();
        forged.withArray("handovers").set(0, hex.substring(0, hex.length() - 100) + "0".repeat(100));

        assertRefused("2f+1", () -> verifier.follow(forged));
        assertEquals(1, verifier.epoch());
        verifier.receipt(file(pay()));
        assertRefused("contradicts", () -> verifier.follow(EpochsFile.toJson(bench.genesis(), other, 1)));
    }

    private void endEpochs(int count) {
        for (int i = 0; i < count; i++) epochs = epochs.extend(bench.endEpoch());
    }

    private Receipt pay() {
        var transfer = new Operation.Transfer(ID, ALICE, new AccountId(1, 2), 1250);
        var block = bench.execute(List.of(bench.batch(0, List.of(transfer))));
        var certificate = bench.certify(block.commit());
        return new Receipt(
                block.proven().operationProof(0).orElseThrow(),
                Anchor.of(certificate),
                epochs.handoversFor(certificate));
    }

    private JsonNode file(Receipt receipt) {
        return parsed(receipt.toJson(bench.genesis(), bench.ledger().roster()));
    }

    private static JsonNode parsed(JsonNode json) {
        return Json.parse(Json.toBytes(json));
    }

    private static void assertRefused(String reason, Executable check) {
        String message =
                String.valueOf(assertThrows(MalformedException.class, check).getMessage());
        assertTrue(message.contains(reason), message);
    }

    private static Workbench workbench() {
        return new Workbench(
                1, 7, OpeningBalances.generated(7, 70, 10_000), Parameters.defaults(), Parallel.ONE_THREAD);
    }
}
