package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.gateway.json.Invalid;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

/// The ledger and other banks hold what a document gives for ever, so no quicker way of reading may change any of it.
/// `readings.txt` has a hash for each of the [VariedDocuments], recorded with the plain reader and Woodstox's writer.
/// Each covers the fields, contents, ids, names, seals, letters, reports and refusals.
class RecordedReadingsTest {
    private static final SaltKeys KEYS = new SaltKeys(List.of(Hash.ZERO));
    private static final long NOW = Instant.parse("2027-01-08T12:00:00Z").toEpochMilli();

    private final Genesis genesis =
            Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
    private final Payers payers = new Payers(
            genesis,
            genesis.roster(),
            new AgentView(AgentRegister.founding(genesis.roster()), CutOver.foundedOn(4), NOW));
    private final StringBuilder reading = new StringBuilder();

    RecordedReadingsTest() throws IOException {}

    @Test
    void eachDocumentGivesWhatWasRecorded() throws IOException {
        List<String> recorded;
        try (InputStream in = Objects.requireNonNull(getClass().getResourceAsStream("readings.txt"))) {
            recorded = List.of(new String(in.readAllBytes(), UTF_8).strip().split("\\s+", -1));
        }
        int passedOn = 0;
        for (int seed = 0; seed < recorded.size(); seed++) {
            String found = readingOf(seed);
            assertEquals(recorded.get(seed), hashOf(found), "seed " + seed);
            if (found.contains("<?xml")) passedOn++;
        }
        assertTrue(passedOn > 1500, "only " + passedOn + " documents were sound");
    }

    static String hashOf(String reading) {
        return HexFormat.of().formatHex(Sha256.newDigest().digest(reading.getBytes(UTF_8)), 0, 3);
    }

    String readingOf(long seed) {
        byte[] body = VariedDocuments.of(seed);
        reading.setLength(0);
        note(() -> describe(Pacs008.read(body, null, 10).messages()));
        note(() -> {
            Posted posted = Pacs008.readAndKeep(body, seed % 7 == 0 ? Pacs008.IN_UTF_8 : null, 10);
            reading.append(posted.document().unhandled());
            return posted.kind() == Kind.VERDICT
                    ? posted.others().stream()
                            .flatMap(each -> SystemVerdict.allIn(each.message()).stream())
                            .map(RecordedReadingsTest::describe)
                            .toList()
                    : passOn(posted.recast());
        });
        return reading.toString();
    }

    private String passOn(Posted posted) {
        reading.append(describe(posted.document().messages()));
        for (byte[] letter : posted.cuttings()) {
            reading.append(new String(letter, ISO_8859_1));
            note(() -> describe(List.of(Posted.ofLetter(new Bytes(letter)).soleTransfer())));
        }
        return "";
    }

    private void note(Supplier<Object> result) {
        try {
            Object found = result.get();
            reading.append(found);
        } catch (Invalid refusal) {
            reading.append(refusal.reason()).append(refusal.explanation());
        }
        reading.append('\n');
    }

    private static List<Object> describe(SystemVerdict its) {
        return List.of(
                List.of(its.ref(), its.messageId(), its.references(), its.stance(), its.code(), its.type()),
                List.of(its.date(), its.agents(), its.particulars(), its.groupSize(), its.fault()));
    }

    private String describe(List<Message> messages) {
        var all = new StringBuilder();
        for (Message message : messages) {
            all.append(List.of(message.version(), message.id(), message.totalsAgree()));
            for (Message.Transaction each : message.transactions()) all.append(describe(message, each));
        }
        return all.toString();
    }

    private List<Object> describe(Message message, Message.Transaction its) {
        Variants variants = its.variants();
        ZonedDates dates = variants.zonedDates();
        var from = new AccountId(0, 1);
        var to = new AccountId(1, 1);
        var instruction = new Instruction(
                its.identity(),
                Instruction.Twins.NONE,
                its.content(),
                its.formerContent(),
                variants,
                from,
                to,
                100,
                Operation.NO_DEADLINE,
                null);
        // The recording is from before a route said how urgent it is.
        String route = its.route().toString().replaceFirst(", haste=\\w+]$", "]");
        var pay = new Decision.Pay(its.identity().id(genesis.roster()), its.content(), instruction);
        var transfer = (Operation.Transfer) pay.operation(KEYS.seal(its.content()), payers);
        return List.of(
                List.of(its.identity(), its.content(), its.formerContent(), its.references(), its.currency()),
                List.of(its.amount(), its.settlementDate(), its.period(), its.debtor(), its.creditor(), route),
                List.of(variants.contents(), variants.version(), variants.meanings()),
                dates == null ? "" : dates.contents().limit(4).toList(),
                its.route().limit(its.period(), Route.INSTANT_LIMIT),
                List.of(
                        pay.id(),
                        its.identity().formerId(),
                        transfer.reference().hex()),
                new Kinship(instruction, payers)
                        .inIndex().stream()
                                .map(kin -> List.of(kin.id(), kin.isSure(), kin.sinceMs()))
                                .toList(),
                reportOn(Pacs002.Entry.of(message, its.references(), Settlement.underWay(pay.id()), "", "]]> <&")));
    }

    /// Less its own id and stamp. The recording is from when a message that is not handled was called rejected.
    private static String reportOn(Pacs002.Entry entry) {
        var out = new ByteArrayOutputStream();
        Pacs002.write(out, List.of(new Document.Unhandled("camt.056", "é&")), Stream.of(entry));
        return out.toString(ISO_8859_1)
                .replace("PDNG</GrpSts><StsRsnInf>", "RJCT</GrpSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn>")
                .replaceFirst("<MsgId>[0-9a-f]{32}</MsgId><CreDtTm>[-0-9]{10}T[0-9:.]{8,12}Z</CreDtTm>", "");
    }
}
