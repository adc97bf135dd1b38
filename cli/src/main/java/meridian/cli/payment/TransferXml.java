package meridian.cli.payment;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.client.Turn;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.InstructionJson;
import meridian.gateway.iso.InstructionJson.Extras;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.legacy.FormerPayer;
import meridian.gateway.iso.legacy.Legacy;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/// A file of pacs.008 messages, read as a gateway would read it.
final class TransferXml implements PaymentFile {
    private static final int MAX_TRANSACTIONS = 1_000_000;
    private static final int SNIFFED_BYTES = 512;
    private static final int TYPICAL_INSTRUCTION_BYTES = 256;

    private final List<Unhandled> unhandled;
    private final List<Payment> payments;
    private final Payers payers;
    private final FormerPayer former;
    private final @Nullable ZoneId stampZone;
    private final Spellings spellings;

    /// What a gateway has added to a row's answer.
    private final AtomicReferenceArray<@Nullable Extras> extras;

    private final Set<String> advised = new HashSet<>();
    private boolean keepsExtras;

    TransferXml(Document document, Translator translator, @Nullable ZoneId stampZone, Spellings spellings) {
        this.stampZone = stampZone;
        unhandled = document.unhandled();
        payments = translator.translate(document.messages());
        payers = translator.payers();
        former = new FormerPayer(payers);
        this.spellings = spellings;
        extras = new AtomicReferenceArray<>(payments.size());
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

    static Document parse(Path file, InputStream in) {
        try {
            return Pacs008.read(in, MAX_TRANSACTIONS);
        } catch (Invalid refusal) {
            throw new CommandFailure(file + ": " + refusal.explanation());
        }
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

    /// What has no meaning on this ledger is shown as it was written, and what was paid with the accounts of its time.
    @Override
    public Order order(int row) {
        Message.Transaction written = payments.get(row).transaction();
        Instruction read = payments.get(row).instruction();
        Extras said = extras.get(row);
        boolean hadOthers = said != null && !said.to().isEmpty();
        return new Order(
                idOf(row),
                hadOthers ? said.from() : account(read.from(), written.debtor()),
                hadOthers ? said.to() : account(read.to(), written.creditor()),
                read.amount() > 0
                        ? spellings.format(read.amount())
                        : written.amount().toPlainString());
    }

    private UUID idOf(int row) {
        Extras said = extras.get(row);
        return said != null ? said.id() : rehearsed(row).id();
    }

    private String account(@Nullable AccountId known, Message.Party written) {
        return known == null ? written.describe() : spellings.format(known);
    }

    /// What its bank's gateway would decide if none of its ids were used.
    private Decision rehearsed(int row) {
        Payment payment = payments.get(row);
        int bank = former.bankToAsk(payment);
        Instruction sent = bank < 0 ? payment.instructionAt(bank) : former.instructionToSend(payment);
        return new Decider(payers, bank, Rejecting.PERMANENT, Legacy.assumed(payers, bank, stampZone)).decide(sent);
    }

    @Override
    public @Nullable String whyInvalid(int row) {
        return switch (rehearsed(row)) {
            case Decision.Rejection rejection -> rejection.reason();
            case Decision.Wait waiting -> waiting.why().label();
            case Decision.Pay _, Decision.Accepted _, Decision.Repeat _, Decision.Close _ -> null;
        };
    }

    /// Also for an invalid row: a rejection must be certified, and an earlier run may have paid it.
    @Override
    public @Nullable String bankToAsk(int row) {
        int bank = former.bankToAsk(payments.get(row));
        return bank < 0 ? null : spellings.banks().get(bank);
    }

    @Override
    public boolean takesId(int row) {
        return rehearsed(row) instanceof Decision.Write;
    }

    @Override
    public boolean isLinked(int row) {
        return false;
    }

    @Override
    public long crowdOf(int row) {
        return payments.get(row).instruction().twins().crowd();
    }

    @Override
    public List<Answer> send(BankGateway gateway, int[] rows, Turn turn, Duration wait) throws InterruptedException {
        var bytes = new ByteArrayOutputStream(rows.length * TYPICAL_INSTRUCTION_BYTES);
        try (JsonGenerator json = JsonMapper.shared().createGenerator(bytes)) {
            List<Instruction> instructions = IntStream.of(rows)
                    .mapToObj(row -> former.instructionToSend(payments.get(row)))
                    .toList();
            InstructionJson.write(json, instructions, spellings::format, spellings.decimals());
        }
        var said = new ArrayList<Extras>(rows.length);
        List<Answer> answers;
        try {
            answers = gateway.send(
                    new BankGateway.Body("/v1/pacs.008/transactions", Scope.PAY, rows.length, bytes.toByteArray()),
                    turn,
                    wait,
                    outcomes -> InstructionJson.readExtras(outcomes, said::add));
        } catch (CommandFailure refusal) {
            if (!String.valueOf(refusal.getMessage()).contains("the only fields are")) throw refusal;
            throw new CommandFailure(InstructionJson.OF_ANOTHER_RELEASE, refusal);
        }
        for (int i = 0; i < said.size(); i++) extras.set(rows[i], said.get(i));
        return answers;
    }

    /// Call it once a row is printed. It warns of an id that has paid, and says once what to do about each wait.
    void finish(Answer answer, int row) {
        Settlement settlement = settlementOf(row, answer);
        if (!settlement.warning().isEmpty()) Terminal.note(settlement.id() + ": " + settlement.warning());
        if (advised.add(answer.reason())) {
            String advice = Obstacle.labelled(answer.reason())
                    .map(TransferXml::adviceOn)
                    .orElse("");
            if (!advice.isEmpty()) Terminal.note(answer.reason() + ": " + advice);
        }
        if (!keepsExtras) extras.set(row, null);
    }

    private static String adviceOn(Obstacle why) {
        return switch (why) {
            case AGENT_NOT_REGISTERED ->
                "the ledger's register gives no one bank for its InstgAgt, or else its DbtrAgt."
                        + " 'meridian propose agents' registers the directory's agents (in a sandbox add --enact),"
                        + " once the rules are of version 3";
            case BEFORE_CUT_OVER ->
                "an earlier release may have paid it under another id or at another bank. Ask the bank that had its agent then. Only if it was never paid,"
                        + " send it with a new CreDtTm and a present settlement date";
            case POSSIBLE_DUPLICATE ->
                "it may be a copy of an earlier transaction, so send it as it was first sent, under its first MsgId."
                        + " If it is another payment, give it a TxId and a MsgId of its own, and an InstrId that begins with NOTACOPY";
            case AMBIGUOUS_PAYER, AMBIGUOUS_PAYEE ->
                "the message gives a clearing system, agent, branch, issuer, scheme or account type that the"
                        + " directory's row lacks. Add it in that column, or * in an account's row if it does not matter";
            default -> "";
        };
    }

    /// Call it before sending, if a report will be written.
    void keepForReport() {
        keepsExtras = true;
    }

    /// Writes the pacs.002, given an answer for each row.
    void writeReport(Path file, List<Answer> answers) {
        List<Settlement> settlements = IntStream.range(0, size())
                .mapToObj(row -> settlementOf(row, answers.get(row)))
                .toList();
        OutputFiles.write(file, out -> Pacs002.write(out, unhandled, payments, settlements));
    }

    private Settlement settlementOf(int row, Answer answer) {
        Extras said = extras.get(row);
        if (said == null) return new Settlement(idOf(row), answer, "");
        return new Settlement(said.id(), answer, said.salt(), null, said.appliedAt(), said.similarAt());
    }
}
