package example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.ClientSettings;
import meridian.client.Reasons;
import meridian.client.core.Gateway;
import meridian.client.host.GatewayConfig;
import meridian.client.host.GatewayHost;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Receipt;
import meridian.transport.process.KeyFile;

/// Pays 12.50 from B01-1 to B02-1 on a sandbox cluster, and saves the receipt. Running it again with the same id pays
/// nothing twice, even after deleting `gateway-data`.
public final class Pay {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    public static void main(String[] args) throws IOException, InterruptedException {
        if (args.length != 2) throw new IllegalArgumentException("the arguments are CLUSTER_FOLDER TRANSFER_ID");
        Path cluster = Path.of(args[0]);
        Genesis genesis = Genesis.fromJson(Files.readAllBytes(cluster.resolve("genesis.json")));
        int ours = genesis.roster().bankNamed("B01").index();
        int theirs = genesis.roster().bankNamed("B02").index();
        var config = new GatewayConfig(
                genesis,
                ours,
                KeyFile.read(cluster.resolve("banks/B01/payment.key")),
                KeyFile.read(cluster.resolve("banks/B01/gateway.key")),
                Path.of("gateway-data"),
                ClientSettings.DEFAULT);

        // A bank stores the id with its payment order before it sends it, so that a retry after a crash has the same.
        var transfer = new Operation.Transfer(
                UUID.fromString(args[1]),
                new AccountId(ours, 1),
                new AccountId(theirs, 1),
                Amount.parse("12.50", genesis.decimals()));

        try (var host = new GatewayHost()) {
            Gateway gateway = host.open(config).gateway();
            Answer answer = settle(gateway, transfer);
            System.out.println(answer);
            if (!answer.status().isCertified()) return;

            Receipt receipt = gateway.receiptAt(answer.height(), answer.index(), TIMEOUT).join();
            Files.write(Path.of("receipt.json"), Json.toBytes(receipt.toJson(genesis, gateway.roster())));
        }
    }

    /// Neither `pending` nor `refused` means failed. A refusal speaks for one attempt, and an earlier run of this
    /// program may have made another. So only a certified outcome ends the transfer, and to give it up one cancels its
    /// id.
    private static Answer settle(Gateway gateway, Operation transfer) throws InterruptedException {
        while (true) {
            Answer answer = gateway.submit(transfer, TIMEOUT).join();
            if (!answer.status().isOpen() || Reasons.needsOperator(answer.reason())) return answer.besideOpenAttempt();
            System.err.println(answer.describe() + "; trying again");
            Thread.sleep(Duration.ofSeconds(1));
        }
    }
}
