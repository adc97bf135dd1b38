package meridian.cli.payment;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Router;
import meridian.gateway.iso.Router.Match;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.SealedTransaction;
import meridian.gateway.iso.Translator;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Verified;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.server.process.SettingsFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@AutoService(Subcommand.class)
@Command(
        name = "verify-message",
        description =
                "Check offline that a receipt paid one transaction of a pacs.008, with its date, parties and text.")
public final class VerifyMessageCommand implements Subcommand {
    @Parameters(paramLabel = "FILE", description = "The pacs.008.")
    Path file = Path.of("");

    @Option(names = "--receipt", required = true, paramLabel = "R", description = "The transfer's receipt.")
    Path receiptFile = Path.of("");

    @Option(names = "--salt", required = true, paramLabel = "HEX", description = "AcctSvcrRef in the payer's pacs.002.")
    String salt = "";

    @Option(names = "--genesis", required = true, paramLabel = "G", description = "The ledger's genesis.json.")
    Path genesisFile = Path.of("");

    @Override
    public Integer call() throws IOException {
        if (!salt.matches("\\p{XDigit}{" + 2 * Seal.SALT_BYTES + "}")) {
            throw new CommandFailure("--salt is " + 2 * Seal.SALT_BYTES + " hexadecimal digits");
        }
        Genesis genesis = SettingsFile.readGenesis(genesisFile);
        byte[] json = VerifyCommand.read(receiptFile);
        Verified<Receipt> receipt = verified(json, VerifyCommand.verifierOf(genesis, genesisFile));
        if (!(receipt.value().operation() instanceof Operation.Transfer transfer)
                || receipt.value().outcome() != Outcome.APPLIED) {
            throw new CommandFailure("no payment was made: " + receipt.statement());
        }
        // A receipt that passes has these names only with their proof.
        List<String> banks = Json.parse(json)
                .path("banks")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        var directory = Directory.forReceipt(genesisFile.resolveSibling(Directory.NAME), genesis.roster(), banks);
        var translator = new Translator(directory, Payers.of(genesis), Route.INSTANT_LIMIT, Long.MAX_VALUE);
        Payment payment;
        try (InputStream in = Files.newInputStream(file)) {
            payment = sealedBy(
                    transfer, translator.translate(TransferXml.parse(file, in).messages()));
        }
        // The payer's bank made the seal, and could have put it on any transfer.
        Instruction read = payment.instruction();
        Route route = payment.transaction().route();
        var router = new Router(directory, genesis.currency());
        Match debtor = router.compare(route.debtor(), route.payerAgent(), transfer.from());
        Match creditor = router.compare(route.creditor(), route.payeeAgent(), transfer.to());
        if (read.amount() != transfer.amount() || debtor == Match.OTHER || creditor == Match.OTHER) {
            throw new CommandFailure("the message has another amount or other accounts, by the directory as it is now: "
                    + receipt.statement());
        }
        if (creditor == Match.UNLISTED) {
            throw new CommandFailure("cannot tell whether the creditor "
                    + payment.transaction().creditor().describe()
                    + " was paid; list its agent and its account in the directory beside the genesis: "
                    + receipt.statement());
        }
        Terminal.out()
                .println("transaction " + transfer.id() + " is as the payer's bank sent it: " + receipt.statement());
        if (debtor == Match.UNLISTED)
            noteUnlisted(payment.transaction().debtor().describe());
        return 0;
    }

    private Verified<Receipt> verified(byte[] json, Verifier verifier) {
        try {
            return verifier.receipt(Json.parse(json));
        } catch (RuntimeException e) {
            throw new CommandFailure(receiptFile + " proves nothing: " + Causes.describe(e), e);
        }
    }

    private Payment sealedBy(Operation.Transfer transfer, List<Payment> payments) {
        List<Payment> withId = payments.stream()
                .filter(payment -> payment.instruction().identity().mayHave(transfer.id()))
                .toList();
        if (withId.isEmpty()) throw new CommandFailure(file + " has no transaction with the id " + transfer.id());
        try {
            return SealedTransaction.among(
                            withId, transfer.reference(), HexFormat.of().parseHex(salt), true)
                    .payment();
        } catch (MalformedException e) {
            throw new CommandFailure(Causes.describe(e), e);
        }
    }

    private static void noteUnlisted(String party) {
        Terminal.note(party + " is not in the directory beside the genesis; check that it is the receipt's account");
    }
}
