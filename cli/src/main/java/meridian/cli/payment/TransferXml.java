package meridian.cli.payment;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.client.Turn;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.InstructionJson;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/// A file of pacs.008 messages, read as a gateway would read it.
final class TransferXml implements PaymentFile {
    private static final int MAX_TRANSACTIONS = 1_000_000;
    private static final int SNIFFED_BYTES = 512;
    private static final int TYPICAL_INSTRUCTION_BYTES = 192;

    private record Twins(int bank, UUID first) {}

    private final List<Unhandled> unhandled;
    private final List<Payment> payments;
    private final Spellings spellings;
    private final AtomicReferenceArray<@Nullable String> salts;
    private final Map<Twins, List<Integer>> leadingTwins = new HashMap<>();
    private volatile boolean keepsSalts;

    private TransferXml(List<Unhandled> unhandled, List<Payment> payments, Spellings spellings) {
        this.unhandled = unhandled;
        this.payments = payments;
        this.spellings = spellings;
        salts = new AtomicReferenceArray<>(payments.size());
        for (int row = 0; row < payments.size(); row++) {
            Twins twins = twinsOf(row);
            if (twins == null) continue;
            List<Integer> leading = leadingTwins.computeIfAbsent(twins, _ -> new ArrayList<>());
            if (leading.isEmpty() || whyInvalid(leading.getLast()) != null) leading.add(row);
        }
    }

    private @Nullable Twins twinsOf(int row) {
        UUID first = payments.get(row).instruction().firstTwin();
        return first == null ? null : new Twins(payments.get(row).payerBank(), first);
    }

    /// A gateway pays a twin only behind those that show whose ids they are: all up to the first that can be paid. So
    /// these go again with every request.
    private int[] withLeadingTwins(int[] rows) {
        if (leadingTwins.isEmpty()) return rows;
        IntStream leading = Arrays.stream(rows)
                .filter(row -> whyInvalid(row) == null)
                .mapToObj(this::twinsOf)
                .distinct()
                .flatMap(twins -> leadingTwins.getOrDefault(twins, List.of()).stream())
                .mapToInt(Integer::intValue);
        return IntStream.concat(leading, Arrays.stream(rows))
                .sorted()
                .distinct()
                .toArray();
    }

    /// Whether the file begins with a tag. Byte order marks and the zeros of UTF-16 are passed over with the spaces.
    static boolean isXml(Path file) throws IOException {
        if (!Files.isRegularFile(file)) return false;
        try (InputStream in = Files.newInputStream(file)) {
            for (byte next : in.readNBytes(SNIFFED_BYTES)) {
                if (next > ' ') return next == '<';
            }
            return false;
        }
    }

    /// Identifiers are looked up in the directory beside the genesis.
    static TransferXml read(Path file, Path genesisFile, Genesis genesis, Roster roster) throws IOException {
        var directory = Directory.read(genesisFile.resolveSibling(Directory.NAME), roster);
        var translator = new Translator(directory, genesis.currency(), genesis.decimals(), System.currentTimeMillis());
        try (InputStream in = Files.newInputStream(file)) {
            Document document = Pacs008.read(in, MAX_TRANSACTIONS);
            return new TransferXml(
                    document.unhandled(), translator.translate(document.messages()), Spellings.of(genesis, roster));
        } catch (Invalid refusal) {
            throw new CommandFailure(file + ": " + refusal.explanation());
        }
    }

    List<Payment> payments() {
        return payments;
    }

    List<Unhandled> unhandled() {
        return unhandled;
    }

    @Override
    public int size() {
        return payments.size();
    }

    @Override
    public BigDecimal total() {
        return payments.stream()
                .map(payment -> payment.transaction().amount())
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /// What has no meaning on this ledger is shown as it was written.
    @Override
    public Order order(int row) {
        Message.Transaction written = payments.get(row).transaction();
        Instruction read = payments.get(row).instruction();
        return new Order(
                written.id(),
                account(read.from(), written.debtor()),
                account(read.to(), written.creditor()),
                read.amount() > 0
                        ? spellings.format(read.amount())
                        : written.amount().toPlainString());
    }

    private String account(@Nullable AccountId known, Message.Party written) {
        return known == null ? written.describe() : spellings.format(known);
    }

    @Override
    public @Nullable String whyInvalid(int row) {
        Obstacle obstacle = payments.get(row).instruction().obstacle();
        return obstacle == null ? null : obstacle.label();
    }

    /// Also for an invalid row: a rejection must be certified, and an earlier run may have paid it.
    @Override
    public @Nullable String bankToAsk(int row) {
        int bank = payments.get(row).payerBank();
        return bank < 0 ? null : spellings.banks().get(bank);
    }

    @Override
    public boolean isLinked(int row) {
        return false;
    }

    @Override
    public List<Answer> send(BankGateway gateway, int[] rows, Turn turn, Duration wait) throws InterruptedException {
        int[] sent = withLeadingTwins(rows);
        List<Answer> answers = post(gateway, sent, turn, wait);
        return Arrays.stream(rows)
                .mapToObj(row -> answers.get(Arrays.binarySearch(sent, row)))
                .toList();
    }

    private List<Answer> post(BankGateway gateway, int[] rows, Turn turn, Duration wait) throws InterruptedException {
        var bytes = new ByteArrayOutputStream(rows.length * TYPICAL_INSTRUCTION_BYTES);
        try (JsonGenerator json = JsonMapper.shared().createGenerator(bytes)) {
            json.writeStartArray();
            for (int row : rows) {
                InstructionJson.write(json, payments.get(row).instruction(), spellings::format, spellings.decimals());
            }
            json.writeEndArray();
        }
        var body = new BankGateway.Body("/v1/pacs.008/transactions", Scope.PAY, rows.length, bytes.toByteArray());
        return gateway.send(body, turn, wait, outcomes -> {
            var next = Arrays.stream(rows).iterator();
            if (keepsSalts)
                InstructionJson.readSalts(
                        outcomes, salt -> salts.updateAndGet(next.nextInt(), known -> salt.isEmpty() ? known : salt));
        });
    }

    /// Call it before sending, if a report will be written.
    void keepSalts() {
        keepsSalts = true;
    }

    /// Writes the pacs.002, given an answer for each row.
    void writeReport(Path file, List<Answer> answers) throws IOException {
        List<Settlement> settlements = IntStream.range(0, size())
                .mapToObj(row -> new Settlement(answers.get(row), Objects.requireNonNullElse(salts.get(row), "")))
                .toList();
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            Pacs002.write(out, unhandled, payments, settlements);
        }
    }
}
