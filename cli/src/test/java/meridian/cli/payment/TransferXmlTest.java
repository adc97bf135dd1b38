package meridian.cli.payment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import meridian.cli.csv.Spellings;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Translator;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.Genesis;
import org.junit.jupiter.api.Test;

class TransferXmlTest {
    @Test
    void aDryRunReadsAStampInTheZoneThatTheGatewayWould() throws IOException {
        Genesis genesis = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
        String xml = """
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-08T13:00:01</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
                <CdtTrfTxInf><PmtId><TxId>T</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
                <DbtrAcct><Id><Othr><Id>BANK-1</Id></Othr></Id></DbtrAcct>
                <DbtrAgt><FinInstnId><Othr><Id>BANK</Id></Othr></FinInstnId></DbtrAgt>
                <CdtrAgt><FinInstnId><Othr><Id>BANK</Id></Othr></FinInstnId></CdtrAgt>
                <CdtrAcct><Id><Othr><Id>BANK-2</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>
                """.replace("BANK", genesis.roster().nameOfBank(0));
        var document = Pacs008.read(xml.getBytes(UTF_8), null, 1);
        long noon = Instant.parse("2027-01-08T12:00:00Z").toEpochMilli();
        var view = new AgentView(AgentRegister.founding(genesis.roster()), new CutOver(100, noon), noon);
        var translator = new Translator(
                Directory.of(genesis.roster()), new Payers(genesis, genesis.roster(), view), Route.INSTANT_LIMIT, noon);
        Spellings spellings = Spellings.of(genesis, genesis.roster());

        assertEquals("before_cut_over", new TransferXml(document, translator, null, spellings).whyInvalid(0));
        assertNull(new TransferXml(document, translator, ZoneId.of("Europe/Berlin"), spellings).whyInvalid(0));
    }
}
