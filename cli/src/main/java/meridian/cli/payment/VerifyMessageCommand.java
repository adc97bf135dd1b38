package meridian.cli.payment;

import com.google.auto.service.AutoService;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Router;
import meridian.gateway.iso.Router.Match;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.SealedTransaction;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.legacy.ShortSeals;
import meridian.gateway.json.Invalid;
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
                "Check offline that a receipt paid one transaction of a message, with its date, parties and text.")
public final class VerifyMessageCommand implements Subcommand {
    /// A longer file was no request to a gateway, so it can only be a pacs.008 for `submit`.
    private static final int MAX_REQUEST_BYTES = 8 << 20;

    @Parameters(paramLabel = "FILE", description = "The pacs.008, pacs.009 or pacs.004.")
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
        Payment payment =
                sealedBy(transfer, receipt.value(), transactionsWith(transfer.id(), translator, genesis), genesis);
        // The payer's bank made the seal, and could have put it on any transfer.
        Instruction read = payment.instruction();
        Route route = payment.transaction().route();
        var router = new Router(directory, genesis.currency());
        Match debtor = router.compare(route.debtor(), route.payerAgent(), transfer.from());
        Match creditor = router.compare(route.creditor(), route.payeeAgent(), transfer.to());
        // Between banks, a message need not name an account.
        boolean isToBank = !payment.message().version().startsWith(Kind.PAYMENT.type())
                && payment.transaction().creditor().account().equals("NOTPROVIDED");
        int named = router.bankOf(route.payeeAgent());
        if (isToBank && (named >= 0 || route.payeeAgent().isEmpty()))
            creditor = named < 0 || named == transfer.to().bank() ? Match.SAME : Match.OTHER;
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
        if (debtor == Match.UNLISTED && !isToBank)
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

    private List<Payment> transactionsWith(UUID id, Translator translator, Genesis genesis) throws IOException {
        Document document;
        try (InputStream in = Files.newInputStream(file)) {
            byte[] first = in.readNBytes(MAX_REQUEST_BYTES + 1);
            if (first.length > MAX_REQUEST_BYTES) {
                document = TransferXml.parse(file, new SequenceInputStream(new ByteArrayInputStream(first), in));
            } else {
                Posted posted = Pacs008.readAndKeep(first, null, MAX_REQUEST_BYTES);
                document = posted.recast().document();
                if (posted.kind() == Kind.RETURN) {
                    List<Return> returns = Return.allIn(posted.recast(), genesis.roster());
                    return IntStream.range(0, returns.size())
                            .filter(i -> returns.get(i).id().equals(id)
                                    || !returns.get(i).showsItsId())
                            .mapToObj(translator.translate(document.messages())::get)
                            .toList();
                }
            }
        } catch (Invalid refusal) {
            throw new CommandFailure(file + ": " + refusal.explanation());
        }
        return translator.translate(document.messages()).stream()
                .filter(payment -> payment.instruction().identity().mayHave(id))
                .toList();
    }

    private Payment sealedBy(Operation.Transfer transfer, Receipt receipt, List<Payment> withId, Genesis genesis) {
        if (withId.isEmpty()) throw new CommandFailure(file + " has no transaction with the id " + transfer.id());
        try {
            var sealed = SealedTransaction.among(
                    withId, transfer.reference(), HexFormat.of().parseHex(salt), true);
            ShortSeals.caveatOn(transfer.reference(), sealed.seal(), receipt, genesis)
                    .ifPresent(Terminal::note);
            return sealed.payment();
        } catch (MalformedException e) {
            throw new CommandFailure(Causes.describe(e), e);
        }
    }

    private static void noteUnlisted(String party) {
        Terminal.note(party + " is not in the directory beside the genesis; check that it is the receipt's account");
    }
}
