package meridian.gateway.api;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.legacy.Legacy;
import meridian.gateway.payer.BankPayer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Outcome;
import meridian.server.http.Response;

/// The pacs.008 of a [Rehearsal]: what it sends, and a route that reads, decides, seals and reports, with no ledger in
/// between.
final class RehearsedMessages {
    private static final SaltKeys NOBODYS_KEYS = new SaltKeys(List.of(Hash.ZERO));
    private static final Answer APPLIED = Answer.certified(Outcome.APPLIED, Integer.MAX_VALUE, 0, false, Basis.COMMIT);

    private static final String MESSAGE = """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
            <GrpHdr><MsgId>{message}</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs>
            <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
            <CdtTrfTxInf><PmtId><EndToEndId>{message}</EndToEndId>{names}</PmtId>
            <IntrBkSttlmAmt Ccy="{currency}">125</IntrBkSttlmAmt><IntrBkSttlmDt>{today}</IntrBkSttlmDt>
            <ChrgBr>SLEV</ChrgBr>
            <Dbtr><Nm>A payer</Nm></Dbtr><DbtrAcct><Id><Othr><Id>{bank}-1</Id></Othr></Id></DbtrAcct>
            <DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>{bank}</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
            <CdtrAgt><FinInstnId><ClrSysMmbId><MmbId>{bank}</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
            <Cdtr><Nm>A payee</Nm></Cdtr><CdtrAcct><Id><Othr><Id>{bank}-2</Id></Othr></Id></CdtrAcct>
            </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>""";

    private RehearsedMessages() {}

    /// By turns it has a UETR, a `TxId`, both or neither.
    static String message(Tenant payer, int turn) {
        String id = UUID.randomUUID().toString().replace("-", "");
        String txId = turn % 2 == 0 ? "<TxId>" + id + "</TxId>" : "";
        String uetr = turn / 2 % 2 == 0 ? "<UETR>" + UUID.randomUUID() + "</UETR>" : "";
        return MESSAGE.replace("{message}", id)
                .replace("{names}", txId + uetr)
                .replace("{now}", Instant.now().toString())
                .replace("{today}", LocalDate.now(ZoneOffset.UTC).toString())
                .replace("{currency}", payer.gateway().genesis().currency())
                .replace("{bank}", payer.name());
    }

    static CompletionStage<Response> answer(Call call) {
        Document document = Pacs008.readAndKeep(call.request().body(), null, 1).document();
        List<Payment> payments = call.tenant().translator().translate(document.messages());
        int bank = call.gateway().bank();
        Payers payers = BankPayer.payersAt(call.gateway());
        var decider = new Decider(payers, bank, Rejecting.ALL, Legacy.assumed(payers, bank, null));
        List<Settlement> settlements = payments.stream()
                .map(payment -> settle(payment.instructionAt(bank), decider))
                .toList();
        return CompletableFuture.supplyAsync(
                () -> IsoRoutes.report(document.unhandled(), new Settled(settlements, _ -> "").entries(payments)),
                call.request().thread());
    }

    private static Settlement settle(Instruction instruction, Decider decider) {
        Decision decision = decider.decide(instruction);
        if (!(decision instanceof Decision.Write write)) return Settlement.underWay(decision.id());
        Seal seal = NOBODYS_KEYS.seal(write.content());
        var _ = decider.idsOf(instruction);
        return new Settlement(write.operation(seal, decider.payers()).id(), APPLIED, seal.salt());
    }
}
