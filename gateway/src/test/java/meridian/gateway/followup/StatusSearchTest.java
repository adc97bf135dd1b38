package meridian.gateway.followup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.CreditsFound;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Seen;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A pacs.009 of `B001` is paid while a request for its status gathers its facts.
class StatusSearchTest {
    private static final UUID UETR = UUID.fromString("8a562c67-ca16-48ba-b074-65581be6f001");
    private static final long NOW_MS = Instant.parse("2027-01-10T12:00:00Z").toEpochMilli();
    private static final long HEIGHT = 7;
    private static final String AGENT = "<FinInstnId><ClrSysMmbId><MmbId>B001</MmbId></ClrSysMmbId></FinInstnId>";

    private static final String TRANSFER = """
        <FICdtTrf><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
          <PmtId><EndToEndId>E</EndToEndId><TxId>T</TxId><UETR>%1$s</UETR></PmtId>
          <IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt><IntrBkSttlmDt>2027-01-10</IntrBkSttlmDt>
          <DbtrAcct><Id><Othr><Id>B001-1</Id></Othr></Id></DbtrAcct><DbtrAgt>%2$s</DbtrAgt>
          <CdtrAcct><Id><Othr><Id>B002-1</Id></Othr></Id></CdtrAcct>
        </CdtTrfTxInf></FICdtTrf>""".formatted(UETR, AGENT);

    private static final String REQUEST = """
        <FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf>
          <OrgnlTxId>T</OrgnlTxId><OrgnlUETR>%s</OrgnlUETR><OrgnlIntrBkSttlmDt>2027-01-10</OrgnlIntrBkSttlmDt>
          <OrgnlTxRef><DbtrAgt>%s</DbtrAgt></OrgnlTxRef>
        </TxInf></FIToFIPmtStsReq>""".formatted(UETR, AGENT);

    private final Genesis genesis =
            Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
    private final AgentView view =
            new AgentView(AgentRegister.founding(genesis.roster()), CutOver.foundedOn(4), NOW_MS);
    private final Payers payers = new Payers(genesis, genesis.roster(), view);
    private final Translator translator =
            new Translator(Directory.of(genesis.roster()), payers, Route.INSTANT_LIMIT, NOW_MS);
    private final SaltKeys keys = new SaltKeys(List.of(genesis.hash()));
    private final FactSheet sheet = new FactSheet();

    StatusSearchTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void itIsSettledOnlyOnceItsMessageIsOnTwoDisks(int roundsBeforeItIsPaid, boolean isKept) {
        Operation.Transfer transfer = transfer();
        StatusRequest request = StatusRequest.allIn(
                        read(REQUEST).others().getFirst().message(), "B001")
                .getFirst();
        var statuses = new Statuses(request, new Originals(sheet, 0, genesis, view), translator, keys);

        Optional<Pacs002.Entry> answer = Optional.empty();
        for (int round = 0; answer.isEmpty(); round++) {
            answer = sheet.tryRule(_ -> statuses.of(request.subject(genesis.roster())));
            for (Wanted<?> wanted : sheet.takeMissing()) fetch(wanted, transfer, round >= roundsBeforeItIsPaid, isKept);
        }

        assertEquals(
                isKept ? Verdict.PAID : Verdict.pending(Settlement.NOT_SAVED),
                answer.get().verdict());
    }

    private void fetch(Wanted<?> wanted, Operation.Transfer transfer, boolean isPaid, boolean isKept) {
        switch (wanted) {
            case Wanted.NewestHeight newest -> sheet.file(newest, isPaid ? HEIGHT : HEIGHT - 1);
            case Wanted.UnderOwnId own -> {
                Answer applied = Answer.certified(Outcome.APPLIED, HEIGHT, 0, true, Basis.COMMIT);
                sheet.file(
                        own,
                        Optional.of(new Stored(transfer, applied, NOW_MS, false))
                                .filter(_ -> isPaid && own.id().equals(UETR)));
            }
            case Wanted.InStore query -> sheet.file(query, found(query, transfer));
            case Wanted.OperationAt place -> sheet.file(place, transfer);
            case Wanted.IsKept mark -> sheet.file(mark, isKept);
            case Wanted.OnOffer offers -> sheet.file(offers, List.of());
            case Wanted.InQueue queue -> sheet.file(queue, Optional.empty());
            case Wanted.EntryAt _, Wanted.HasRoom _ -> throw new AssertionError(wanted);
        }
    }

    /// The store has a bank's own payment by the short name of its `TxId`.
    private static CreditsFound found(Wanted.InStore query, Operation.Transfer paid) {
        var ref = Ticket.Ref.of(0, UETR, paid.reference(), paid.amount(), true);
        var fate = new Fate(0, UETR, ref, paid.amount(), Verdict.PAID, paid.to(), 1, true, HEIGHT, 0, paid.reference());
        return new CreditsFound(
                Map.of(),
                query.names().stream().collect(Collectors.toMap(name -> name, _ -> List.of(fate))),
                Map.of(),
                Map.of(),
                new Seen(HEIGHT, NOW_MS, 0, true));
    }

    private Operation.Transfer transfer() {
        Instruction sent = translator
                .translate(read(TRANSFER).recast().document().messages())
                .getFirst()
                .instruction();
        var pay = new Decision.Pay(UETR, sent.content(), sent);
        return (Operation.Transfer) new Decision.Accepted(pay, new AccountId(1, 1), NOW_MS, true)
                .operation(keys.seal(sent.content()), payers);
    }

    private static Posted read(String xml) {
        return Pacs008.readAndKeep(xml.getBytes(UTF_8), null, 1);
    }
}
