package meridian.cli.payment;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.csv.Spellings;
import meridian.cli.payment.FormerBanks.Said;
import meridian.client.Answer;
import meridian.client.Turn;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.InstructionJson;
import meridian.gateway.iso.InstructionJson.Extras;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Settler.Rejecting;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Orders;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/// A file of pacs.008 messages, read as a gateway would read it.
final class TransferXml implements PaymentFile {
    private static final int MAX_TRANSACTIONS = 1_000_000;
    private static final Duration QUESTION_WAIT = Duration.ofSeconds(5);
    private static final int SNIFFED_BYTES = 512;
    private static final int TYPICAL_INSTRUCTION_BYTES = 192;

    /// Leaves room below the most that a gateway takes.
    private static final int FULL_BODY_BYTES = 7 << 20;

    private record Alike(int firstTwin, int bank, long amount) {
        Alike ofAnyAmount() {
            return new Alike(firstTwin, bank, -1);
        }
    }

    private final List<Unhandled> unhandled;
    private final List<Payment> payments;
    private final Spellings spellings;
    private final AtomicReferenceArray<@Nullable String> salts;
    /// For each row, that of its first twin, or else its own.
    private final int[] firstTwins;

    /// Empty unless release 1.0.0 may have paid some.
    private final Map<Alike, List<Integer>> laterTwins = new HashMap<>();

    /// The accounts of the rows that an earlier directory had paid from or to others.
    private final Map<Integer, Extras> storedAccounts = new ConcurrentHashMap<>();

    /// Of the rows whose debtor's agent the directory lacks, the bank that has a word on them.
    private final Map<Integer, Integer> unlisted = new HashMap<>();

    private FormerBanks formerBanks = FormerBanks.NONE;
    private volatile boolean keepsSalts;
    private boolean hasNotedMove;

    private TransferXml(List<Unhandled> unhandled, List<Payment> payments, Spellings spellings, Genesis genesis) {
        this.unhandled = unhandled;
        this.payments = payments;
        this.spellings = spellings;
        salts = new AtomicReferenceArray<>(payments.size());
        firstTwins = new int[payments.size()];
        var latest = new HashMap<UUID, Integer>();
        for (int row = 0; row < payments.size(); row++) {
            Instruction read = payments.get(row).instruction();
            if (read.id().equals(read.firstTwin())) latest.put(read.id(), row);
            firstTwins[row] = latest.getOrDefault(read.firstTwin(), row);
            if (genesis.rulesVersion() != 1 || firstTwins[row] == row || read.from() == null || read.to() == null)
                continue;
            for (Alike alike : List.of(alikeOf(row), alikeOf(row).ofAnyAmount()))
                laterTwins.computeIfAbsent(alike, _ -> new ArrayList<>()).add(row);
        }
    }

    /// A gateway pays a twin only behind the first, which shows whose ids they are. So that goes with every request,
    /// to every bank.
    private int[] withFirstTwins(int[] rows) {
        return Arrays.stream(rows)
                .flatMap(row -> IntStream.of(firstTwins[row], row))
                .sorted()
                .distinct()
                .toArray();
    }

    /// A gateway rejects twins unless it sees those that 1.0.0 has paid in their places. Their equals matter most.
    private List<Instruction> twinsApartFrom(int[] sent, int bank) {
        List<Alike> equals = Arrays.stream(sent)
                .mapToObj(this::alikeOf)
                .filter(alike -> alike.bank() == bank)
                .toList();
        return Stream.concat(equals.stream(), equals.stream().map(Alike::ofAnyAmount))
                .distinct()
                .flatMap(alike -> laterTwins.getOrDefault(alike, List.of()).stream())
                .filter(row -> Arrays.binarySearch(sent, row) < 0)
                .distinct()
                .limit(Orders.MAX_ELEMENTS)
                .map(row -> payments.get(row).instruction())
                .toList();
    }

    private Alike alikeOf(int row) {
        Payment payment = payments.get(row);
        return new Alike(
                firstTwins[row], payment.payerBank(), payment.instruction().amount());
    }

    private Instruction instructionFor(int bank, int row) {
        Payment payment = payments.get(row);
        return bankOf(row) == bank
                ? payment.instructionAt(bank)
                : payment.instruction().atAnotherBank(bankOf(row) >= 0);
    }

    private int bankOf(int row) {
        int listed = payments.get(row).payerBank();
        return listed >= 0 ? listed : unlisted.getOrDefault(row, listed);
    }

    /// Whether the file begins with a tag. Byte order marks and the zeros of UTF-16 are passed over with the spaces.
    /// They are left to be read again, since a pipe cannot be opened twice.
    static boolean isXml(BufferedInputStream in) throws IOException {
        in.mark(SNIFFED_BYTES);
        byte[] first = in.readNBytes(SNIFFED_BYTES);
        in.reset();
        for (byte next : first) {
            if (next > ' ') return next == '<';
        }
        return false;
    }

    /// Identifiers are looked up in the directory beside the genesis.
    static Translator translator(Path directoryFile, Genesis genesis, Roster roster) {
        Directory directory = Directory.read(directoryFile, roster);
        return new Translator(directory, genesis.currency(), genesis.decimals(), System.currentTimeMillis());
    }

    static Document parse(Path file, InputStream in) {
        try {
            return Pacs008.read(in, MAX_TRANSACTIONS);
        } catch (Invalid refusal) {
            throw new CommandFailure(file + ": " + refusal.explanation());
        }
    }

    static TransferXml of(Document document, Translator translator, Spellings spellings, Genesis genesis) {
        return new TransferXml(document.unhandled(), translator.translate(document.messages()), spellings, genesis);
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
        Extras stored = storedAccounts.get(row);
        return new Order(
                written.id(),
                stored != null ? stored.from() : account(read.from(), written.debtor()),
                stored != null ? stored.to() : account(read.to(), written.creditor()),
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
        if (obstacle != null) return obstacle.label();
        return takesId(row) ? null : Obstacle.FIRST_TWIN_INVALID.label();
    }

    /// Also for an invalid row: a rejection must be certified, and an earlier run may have paid it.
    @Override
    public @Nullable String bankToAsk(int row) {
        return bankOf(row) < 0 ? null : spellings.banks().get(bankOf(row));
    }

    @Override
    public boolean takesId(int row) {
        int bank = bankOf(row);
        return bank >= 0
                && IntStream.of(firstTwins[row], row)
                        .allMatch(sent -> Rejecting.PERMANENT.submits(instructionFor(bank, sent)));
    }

    @Override
    public boolean isLinked(int row) {
        return false;
    }

    @Override
    public List<Answer> send(BankGateway gateway, int[] rows, Turn turn, Duration wait) throws InterruptedException {
        int bank = bankOf(rows[0]);
        var said = new ArrayList<>(post(gateway, bank, rows, row -> instructionFor(bank, row), turn, wait));
        int[] inDoubt = IntStream.range(0, rows.length)
                .filter(i -> FormerBanks.mayKnowBetter(said.get(i).answer()))
                .toArray();
        askAround(bank, Arrays.stream(inDoubt).map(i -> rows[i]).toArray())
                .forEach((at, found) -> said.set(inDoubt[at], found.said()));
        for (int i = 0; i < rows.length; i++) {
            Extras extras = said.get(i).extras();
            if (keepsSalts && !extras.salt().isEmpty()) salts.set(rows[i], extras.salt());
            if (!extras.to().isEmpty()) storedAccounts.put(rows[i], extras);
        }
        return said.stream().map(Said::answer).toList();
    }

    /// Call it before sending.
    void consult(FormerBanks banks) throws InterruptedException {
        formerBanks = banks;
        int[] unknown =
                IntStream.range(0, size()).filter(row -> bankOf(row) < 0).toArray();
        for (int first = 0; first < unknown.length; first += BankGateway.MAX_PER_REQUEST) {
            int[] rows =
                    Arrays.copyOfRange(unknown, first, Math.min(unknown.length, first + BankGateway.MAX_PER_REQUEST));
            askAround(-1, rows).forEach((at, found) -> unlisted.put(rows[at], found.bank()));
        }
    }

    private Map<Integer, FormerBanks.Found> askAround(int asked, int[] rows) throws InterruptedException {
        if (rows.length == 0) return Map.of();
        IntFunction<Instruction> question =
                row -> payments.get(row).instruction().asQuestion(Obstacle.FOREIGN_ACCOUNT);
        return formerBanks.find(asked, gateway -> post(gateway, -1, rows, question, null, QUESTION_WAIT));
    }

    /// @param bank negative for a mere question
    private List<Said> post(
            BankGateway gateway,
            int bank,
            int[] rows,
            IntFunction<Instruction> instructions,
            @Nullable Turn turn,
            Duration wait)
            throws InterruptedException {
        int[] sent = withFirstTwins(rows);
        var extras = new ArrayList<Extras>(sent.length);
        List<Answer> answers = gateway.send(
                body(sent, instructions, twinsApartFrom(sent, bank)),
                turn,
                wait,
                outcomes -> InstructionJson.readExtras(outcomes, extras::add));
        return Arrays.stream(rows)
                .map(row -> Arrays.binarySearch(sent, row))
                .mapToObj(at -> new Said(answers.get(at), extras.get(at)))
                .toList();
    }

    private BankGateway.Body body(int[] rows, IntFunction<Instruction> instructions, List<Instruction> ifThereIsRoom) {
        int count = rows.length;
        var bytes = new ByteArrayOutputStream(rows.length * TYPICAL_INSTRUCTION_BYTES);
        try (JsonGenerator json = JsonMapper.shared().createGenerator(bytes)) {
            json.writeStartArray();
            for (int row : rows)
                InstructionJson.write(json, instructions.apply(row), spellings::format, spellings.decimals());
            for (var more = ifThereIsRoom.iterator(); more.hasNext(); ) {
                boolean isFull = ++count >= Orders.MAX_ELEMENTS || bytes.size() > FULL_BODY_BYTES;
                Instruction shown = more.next().sentApart(isFull && more.hasNext());
                InstructionJson.write(json, shown, spellings::format, spellings.decimals());
                if (isFull) break;
            }
            json.writeEndArray();
        }
        return new BankGateway.Body("/v1/pacs.008/transactions", Scope.PAY, count, bytes.toByteArray());
    }

    /// Says once what to do about it.
    void noteMovedDebtor(Answer answer, int row) {
        boolean hasMoved = answer.reason().equals(Obstacle.DEBTOR_MOVED.label())
                || answer.reason().equals(Obstacle.ASK_FORMER_BANK.label());
        if (!hasMoved || hasNotedMove) return;
        hasNotedMove = true;
        Terminal.note("the debtor " + payments.get(row).transaction().debtor().describe()
                + " has had another bank, which may have paid its messages; a new payment must also give the present"
                + " bank as bank:NAME in the MmbId of its DbtrAgt");
    }

    /// Call it before sending, if a report will be written.
    void keepSalts() {
        keepsSalts = true;
    }

    /// Writes the pacs.002, given an answer for each row.
    void writeReport(Path file, List<Answer> answers) {
        List<Settlement> settlements = IntStream.range(0, size())
                .mapToObj(row -> new Settlement(answers.get(row), Objects.requireNonNullElse(salts.get(row), "")))
                .toList();
        OutputFiles.write(file, out -> Pacs002.write(out, unhandled, payments, settlements));
    }
}
