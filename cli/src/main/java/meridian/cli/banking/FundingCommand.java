package meridian.cli.banking;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.banking.Sending.Request;
import meridian.cli.consortium.Expiry;
import meridian.cli.consortium.OwnBank;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Consent;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(name = "funding", description = "Bring money onto the ledger or take it off, once enough banks approve.")
public final class FundingCommand extends CommandGroup {
    /// What approvals and the operation itself must agree on, as a picocli `@Mixin`.
    static final class Terms {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account to credit or debit.")
        String account = "";

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "Such as 1250.00.")
        String amount = "";

        @Option(
                names = "--reference",
                paramLabel = "HEX",
                required = true,
                description = "Names the outside settlement, in up to 32 bytes. It counts once.")
        String reference = "";
    }

    /// The `--bank` option, as a picocli `@Mixin`.
    static final class Approvers {
        @Option(names = "--bank", paramLabel = "BANK", required = true, split = ",", description = "Who approves.")
        List<String> banks = List.of();

        @Option(
                names = "--until",
                paramLabel = "TIME",
                description = "When the approval lapses, if sooner than at the seventh midnight in UTC.")
        @Nullable
        Instant until;

        @Option(names = "--print", description = "Only print the signed operations, to send over HTTP from elsewhere.")
        boolean onlyPrints;

        /// Whoever holds the treasury token can send a signed approval again, so the signature itself must lapse in
        /// time. The limit changes only at midnight, so that a pending command repeats with the same bytes.
        long expiresMs(Sending sending) throws IOException {
            Instant latest = Expiry.ofApproval(sending.dir.open());
            return (until != null && until.isBefore(latest) ? until : latest).toEpochMilli();
        }
    }

    @Command(name = "approve-issue", description = "Approve an issue on exactly these terms, with the treasury key.")
    void approveIssue(@Mixin Sending sending, @Mixin Terms terms, @Mixin Approvers approvers)
            throws IOException, InterruptedException {
        approve(Kind.APPROVE_ISSUE, sending, terms, approvers);
    }

    @Command(
            name = "approve-redeem",
            description = "Approve a redemption on exactly these terms, with the treasury key.")
    void approveRedeem(@Mixin Sending sending, @Mixin Terms terms, @Mixin Approvers approvers)
            throws IOException, InterruptedException {
        approve(Kind.APPROVE_REDEEM, sending, terms, approvers);
    }

    @Command(name = "issue", description = "Credit approved new money to one of your accounts.")
    void issue(@Mixin Sending sending, @Mixin Terms terms) throws IOException, InterruptedException {
        settle(Kind.ISSUE, sending, terms);
    }

    @Command(name = "redeem", description = "Take approved money off the ledger from one of your accounts.")
    void redeem(@Mixin Sending sending, @Mixin Terms terms) throws IOException, InterruptedException {
        settle(Kind.REDEEM, sending, terms);
    }

    /// Ids belong to their bank, so all the approvers can use the command's.
    private static void approve(Kind kind, Sending sending, Terms terms, Approvers approvers)
            throws IOException, InterruptedException {
        long amount = Amount.parse(terms.amount, sending.spellings().decimals());
        var requests = new ArrayList<Request>();
        for (String written : approvers.banks) {
            OwnBank own = OwnBank.of(sending.dir.open(), written);
            String bank = own.name();
            ObjectNode json = operation(kind, sending, terms);
            Optional<JsonNode> earlier = approvers.onlyPrints ? Optional.empty() : sending.earlierReceipt(bank);
            boolean mayBeUnsigned = own.cluster().genesis().rulesVersion() == 1 && approvers.until == null;
            boolean wasUnsigned = earlier.filter(receipt -> receipt.findValue("expires_ms") == null)
                    .isPresent();
            if (!mayBeUnsigned || (own.hasTreasuryKey() && !wasUnsigned)) {
                long expiresMs = expiryOfRepeat(sending, earlier, approvers);
                Consent consent = new Consent.Terms(
                                kind,
                                sending.account(terms.account),
                                amount,
                                Reference.plain(terms.reference),
                                expiresMs)
                        .signedBy(own.treasuryKey(), own.domain());
                json.put("expires_ms", consent.expiresMs())
                        .put("signature", consent.signature().toString());
            } else if (!wasUnsigned) {
                Terminal.note(bank + " has no treasury key, without which the members decline its approval;"
                        + " see 'meridian bank rotate-key treasury'");
            }
            requests.add(new Request(bank, bank, json));
        }
        if (!approvers.onlyPrints) sending.send(requests.stream());
        else for (Request request : requests) Terminal.out().println(request.json());
    }

    /// A repeat on a later day must send what the first run did, or it would be a conflict.
    private static long expiryOfRepeat(Sending sending, Optional<JsonNode> earlier, Approvers approvers)
            throws IOException, InterruptedException {
        long asked = approvers.until == null ? Long.MAX_VALUE : approvers.until.toEpochMilli();
        return earlier.flatMap(receipt -> Optional.ofNullable(receipt.findValue("expires_ms")))
                .map(JsonNode::asLong)
                .filter(stored -> stored <= asked)
                .orElse(approvers.expiresMs(sending));
    }

    private static void settle(Kind kind, Sending sending, Terms terms) throws IOException, InterruptedException {
        String bank = Spellings.bankOf(sending.account(terms.account));
        sending.send(Stream.of(new Request(bank, bank, operation(kind, sending, terms))), answer -> {
            if (answer.reason().equals(Outcome.NOT_APPROVED.reason())) {
                Terminal.note("Too few governors have run 'funding approve-" + (kind == Kind.ISSUE ? "issue" : "redeem")
                        + "' with exactly this account, amount and reference. Once more have, try again with a new id");
            }
            return answer.isApplied();
        });
    }

    private static ObjectNode operation(Kind kind, Sending sending, Terms terms) throws IOException {
        return sending.operation(kind)
                .put("account", sending.account(terms.account))
                .put("amount", sending.amount(terms.amount))
                .put("reference", Reference.plain(terms.reference).hex());
    }
}
