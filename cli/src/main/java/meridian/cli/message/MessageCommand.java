package meridian.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.csv.CsvOutput;
import meridian.cli.csv.Spellings;
import meridian.cli.payment.OutputFiles;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Drafts;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.NotTaken;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Posted;
import meridian.gateway.sdk.InboxMessage;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.PaymentProof;
import meridian.gateway.sdk.Sent;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@AutoService(Subcommand.class)
@Command(
        name = "message",
        description = "Send ISO 20022 to another bank, take the inbox, and accept, reject or return a payment.")
public final class MessageCommand extends CommandGroup {
    private static final int MAX_FILE_BYTES = 8 << 20;

    /// The bank that acts, and how long it waits.
    static final class Side {
        @Mixin
        ClusterOption dir = new ClusterOption();

        @Parameters(index = "0", paramLabel = "BANK", description = "Your own, such as B01.")
        String bank = "";

        @Option(names = "--timeout", paramLabel = "S", description = "Seconds to wait (default: 30).")
        int timeoutSeconds = 30;

        Duration timeout() {
            if (timeoutSeconds < 0) throw new CommandFailure("--timeout cannot be negative");
            return Duration.ofSeconds(timeoutSeconds);
        }

        List<Entry> gateways(Cluster cluster) {
            List<Entry> gateways = cluster.gatewaysOf(cluster.ownBank(bank));
            if (gateways.isEmpty())
                throw new CommandFailure("unknown bank " + bank + ": " + cluster.dir() + " has no gateway of it");
            return gateways;
        }

        <T> T call(Use<T> use) throws IOException, InterruptedException {
            Cluster cluster = dir.open();
            try (var http = new ClusterHttp(cluster)) {
                return use.of(new Messages(new OverHttp(http, gateways(cluster))));
            }
        }

        /// Prints each status, once all are final or the time is over.
        Sent send(byte[] xml) throws IOException, InterruptedException {
            return print(call(messages -> messages.send(xml, timeout())));
        }
    }

    interface Use<T> {
        T of(Messages messages) throws IOException, InterruptedException;
    }

    @Command(
            name = "send",
            description = "Send a pacs.008, 004, 009, 028 or 002, or a camt.056 or 029, and print what became of it.")
    void send(
            @Mixin Side side,
            @Parameters(index = "1", paramLabel = "FILE", description = "The XML. Sending it again pays nothing twice.")
                    Path file,
            @Option(names = "--report", paramLabel = "FILE", description = "Write the gateway's pacs.002.") @Nullable
                    Path report,
            @Option(
                            names = "--proofs",
                            paramLabel = "DIR",
                            description = "Write ID.json for verify, for each transaction.")
                    @Nullable
                    Path proofs)
            throws IOException, InterruptedException {
        byte[] xml = read(file);
        Posted posted = Pacs008.readAndKeep(xml, null, Integer.MAX_VALUE);
        if (proofs != null && !PaymentProof.movesMoney(posted))
            throw new CommandFailure("--proofs is for a message that pays, so nothing was sent");
        if (report != null) OutputFiles.requireWritable(report);
        if (proofs != null) Files.createDirectories(proofs);
        boolean isQuestion = posted.kind() == Kind.STATUS_REQUEST;
        Sent sent = isQuestion ? print(side.call(messages -> messages.sendOnce(xml, side.timeout()))) : side.send(xml);
        if (report != null) OutputFiles.write(report, sent.text().getBytes(UTF_8));
        if (proofs != null) write(side.call(messages -> messages.proofs(xml, sent)), sent, proofs);
        if (posted.kind() == Kind.VERDICT) requireTaken(sent);
        if (!isQuestion) requireDone(sent);
    }

    @Command(name = "prove", description = "Write the payer's proofs for a pacs.008 that was sent some other way.")
    void prove(
            @Mixin Side side,
            @Parameters(index = "1", paramLabel = "FILE", description = "The pacs.008.") Path file,
            @Parameters(
                            index = "2",
                            paramLabel = "REPORT",
                            description = "The gateway's pacs.002, which has the payee's verdict.")
                    Path report,
            @Option(
                            names = "--proofs",
                            required = true,
                            paramLabel = "DIR",
                            description = "Gets ID.json for each transaction.")
                    Path proofs)
            throws IOException, InterruptedException {
        Sent sent = Sent.read(read(report));
        byte[] xml = read(file);
        Map<UUID, JsonNode> made = side.call(messages -> messages.proofs(xml, sent));
        Cluster cluster = side.dir.open();
        var verifier = new Verifier(cluster.genesis(), Ed25519.SCHEME);
        for (JsonNode proof : made.values()) {
            var _ = PaymentProof.verify(proof, verifier, cluster.genesisFile().resolveSibling(Directory.NAME));
        }
        write(made, sent, Files.createDirectories(proofs));
        requireFinal(print(sent));
    }

    /// A resend gets no verdict, and a respelled one gets no salt. Its proof must not replace a better one.
    private static void write(Map<UUID, JsonNode> proofs, Sent sent, Path folder) throws IOException {
        for (var proof : proofs.entrySet()) {
            Path file = folder.resolve(proof.getKey() + ".json");
            if (PaymentProof.weightOf(proof.getValue()) >= weightOf(file))
                OutputFiles.write(file, Json.toBytes(proof.getValue()));
            else Terminal.note(file + " proves more than this answer does, and is kept");
        }
        if (proofs.size() < sent.statuses().size()) Terminal.note("Only a transaction whose id is used up has a proof");
    }

    /// What is missing or is no proof may be replaced.
    private static int weightOf(Path file) throws IOException {
        try {
            return Files.exists(file) ? PaymentProof.weightOf(Json.parse(Files.readAllBytes(file))) : 0;
        } catch (MalformedException _) {
            return 0;
        }
    }

    @Command(
            name = "inbox",
            description = "Wait for messages from other banks, store each as XML and as JSON, and list them. With no"
                    + " option that takes them, the bank's own system still gets each.")
    void inbox(
            @Mixin Side side,
            @Option(names = "--out", paramLabel = "DIR", description = "Where to store them (default: inbox-BANK).")
                    @Nullable
                    Path out,
            @Option(names = "--take", description = "Acknowledge them, so that no other reader gets them.")
                    boolean takes,
            @Option(names = "--follow", description = "Take them, and keep waiting for more, through any outage.")
                    boolean follow,
            @Option(names = "--accept", description = "Take them, accept each offer, and wait for one's outcome.")
                    boolean accepts,
            @Option(names = "--reject", paramLabel = "CODE", description = "The same, but reject each.") @Nullable
                    String code)
            throws IOException, InterruptedException {
        if (accepts && code != null) throw new CommandFailure("give --accept or --reject, not both");
        Function<String, byte[]> verdict = accepts ? ref -> Drafts.acceptance(ref, "") : null;
        if (code != null) {
            Drafts.requireCode(code);
            verdict = ref -> Drafts.rejection(ref, code);
        }
        Cluster cluster = side.dir.open();
        List<Entry> gateways = side.gateways(cluster);
        Path folder = out != null ? out : Path.of("inbox-" + gateways.getFirst().bank());
        SecretFiles.createFolder(folder);
        try (var http = new ClusterHttp(cluster)) {
            new InboxReader(folder, verdict, follow ? null : side.timeout(), takes || follow || verdict != null)
                    .read(gateways.stream()
                            .map(gateway -> new Messages(OverHttp.briefly(http, gateway)))
                            .toList());
        }
    }

    @Command(name = "accept", description = "Accept a payment in the inbox, and wait until it is paid.")
    void accept(
            @Mixin Side side,
            @Parameters(index = "1", paramLabel = "REF", description = "The offer's ref.") String ref,
            @Option(names = "--account", paramLabel = "ACCOUNT", description = "Credit this one, and not the offer's.")
                    @Nullable
                    String account)
            throws IOException, InterruptedException {
        Cluster cluster = side.dir.open();
        String credited = account == null ? "" : Spellings.of(cluster.genesis()).accountText(account);
        if (account != null && !Spellings.bankOf(credited).equals(cluster.ownBank(side.bank)))
            throw new CommandFailure(credited + " is not an account of " + side.bank);
        requireDone(side.send(Drafts.acceptance(ref, credited)));
    }

    @Command(name = "reject", description = "Reject a payment in the inbox, and wait until that is final.")
    void reject(
            @Mixin Side side,
            @Parameters(index = "1", paramLabel = "REF", description = "The offer's ref.") String ref,
            @Parameters(index = "2", paramLabel = "CODE", description = "The reason, such as AC04.") String code)
            throws IOException, InterruptedException {
        Sent sent = side.send(Drafts.rejection(ref, code));
        requireFinal(sent);
        if (!sent.first().isRejected())
            throw new CommandFailure("it has been paid already; 'message return' gives it back");
    }

    @Command(name = "return", description = "Give back all or a part of a payment, with a pacs.004.")
    void giveBack(
            @Mixin Side side,
            @Parameters(index = "1", paramLabel = "ID", description = "The payment's id in the inbox or the feed.")
                    String original,
            @Parameters(index = "2", paramLabel = "AMOUNT", description = "Such as 12.50.") String amount,
            @Option(
                            names = "--id",
                            required = true,
                            paramLabel = "TEXT",
                            description = "Your name for this return. Under the same one it is paid once.")
                    String returnId,
            @Option(
                            names = "--reason",
                            paramLabel = "CODE",
                            defaultValue = "MS03",
                            description = "Such as AC04, or FOCR after a recall (default: MS03, none given).")
                    String code,
            @Option(
                            names = "--payer",
                            paramLabel = "BANK",
                            defaultValue = "",
                            description = "The bank that paid, if several have used the id.")
                    String payer)
            throws IOException, InterruptedException {
        Genesis genesis = side.dir.open().genesis();
        var sum = BigDecimal.valueOf(Amount.parse(amount, genesis.decimals()), genesis.decimals());
        requireDone(side.send(Drafts.returnOf(Spellings.id(original), payer, returnId, sum, genesis.currency(), code)));
    }

    @Command(name = "outcome", description = "Print what became of an offer in the inbox.")
    void outcome(
            @Mixin Side side,
            @Parameters(
                            index = "1",
                            paramLabel = "OFFER",
                            description =
                                    "Its REF.pacs.008.json, or that of a pacs.004 or 009, as 'message inbox' stored it.")
                    Path file,
            @Option(names = "--proof", paramLabel = "FILE", description = "Write the payee's proof, for verify.")
                    @Nullable
                    Path proof)
            throws IOException, InterruptedException {
        var offer = new InboxMessage(Json.parse(read(file)));
        if (proof != null) OutputFiles.requireWritable(proof);
        long startNanos = System.nanoTime();
        InboxMessage outcome = offer.isPaidUnasked()
                ? offer
                : side.call(messages -> {
                    for (; ; Thread.sleep(200)) {
                        var found = messages.outcome(offer);
                        if (found.isPresent()) return found.get();
                        if (System.nanoTime() - startNanos >= side.timeout().toNanos())
                            throw new CommandFailure("pending: " + offer.from() + " may yet pay it; ask again");
                    }
                });
        InboxReader.print(InboxReader.table(), outcome);
        if (proof != null) {
            OutputFiles.write(
                    proof,
                    Json.toBytes(side.call(messages -> messages.proof(offer))
                            .orElseThrow(() -> new CommandFailure("the gateway has no proof yet; ask again"))));
        }
    }

    static Sent print(Sent sent) {
        var table = new CsvOutput(Terminal.out(), "id", "status", "code", "reason", "height", "index");
        for (Sent.Status each : sent.statuses()) {
            String place = each.isAlreadyPaid() ? each.paidAt() : each.position();
            String[] position = (place.isEmpty() ? "/" : place).split("/", -1);
            table.row(each.id(), each.status(), each.code(), each.reason(), position[0], position[position.length - 1]);
        }
        return sent;
    }

    /// Such a row can have its payment's final status, and sending it again changes nothing.
    private static void requireTaken(Sent sent) {
        for (Sent.Status each : sent.statuses()) {
            for (NotTaken why : NotTaken.values()) {
                if (!each.isRejected() && why.label().equals(each.reason()))
                    throw new CommandFailure("a status was not taken (" + why.label() + "): " + why.advice());
            }
        }
    }

    private static void requireFinal(Sent sent) {
        for (Sent.Status each : sent.statuses()) {
            if (each.isAlreadyPaid())
                throw new CommandFailure("this id, or a transaction like it, has paid at " + each.paidAt() + " ("
                        + each.reason() + "); look that up before you refund anything or use a new id");
        }
        for (Sent.Status each : sent.statuses()) {
            if (each.isNotHandled())
                throw new CommandFailure(
                        "only the file's pacs.008 was sent; send each other type of message in a file of its own");
            if (each.isExpired())
                throw new CommandFailure(
                        each.id() + " is before the horizon of ids, and may have been paid; look in the statements");
            if (each.isOverLimit()) throw new CommandFailure("not sent (" + each.reason() + "): see 'gateway limits'");
            if (each.isQueued())
                throw new CommandFailure(
                        "pending (queued): it goes by itself, and 'queue list' shows what it waits for");
            if (!each.isFinal()) throw new CommandFailure("pending (" + each.reason() + "): send the same again");
        }
    }

    static void requireDone(Sent sent) {
        requireFinal(sent);
        for (Sent.Status each : sent.statuses()) {
            if (each.isRejected())
                throw new CommandFailure("rejected with " + each.code() + " (" + each.reason() + ")");
        }
    }

    static byte[] read(Path file) throws IOException {
        if (Files.isDirectory(file)) throw new CommandFailure(file + " is a folder, not a file");
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MAX_FILE_BYTES + 1);
            if (bytes.length > MAX_FILE_BYTES) throw new CommandFailure(file + " is larger than 8 MiB; split it");
            return bytes;
        }
    }
}
