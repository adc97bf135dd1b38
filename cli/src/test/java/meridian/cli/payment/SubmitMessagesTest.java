package meridian.cli.payment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.csv.Spellings;
import meridian.client.Await;
import meridian.client.Status;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Translator;
import meridian.protocol.genesis.Genesis;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/// Submits a pacs.008 to a gateway that is overloaded for some of its requests.
class SubmitMessagesTest {
    private static final int OK = 200;
    private static final int OVERLOADED = 429;

    /// The rows of each request, as they came.
    private final List<Integer> sizes = new CopyOnWriteArrayList<>();

    /// That is more refusals than one attempt waits out.
    @Test
    void aFileIsSentOnAfterALongOverload(@TempDir Path dir) throws Exception {
        List<Status> shown = submit(dir, List.of(uetr(1)), (number, _) -> number < 7 ? OVERLOADED : OK);

        assertEquals(List.of(Status.APPLIED), shown);
    }

    @Test
    void aRequestThatContinuesACrowdWaitsForThoseBeforeIt(@TempDir Path dir) throws Exception {
        int full = BankGateway.MAX_PER_REQUEST;
        var names = new ArrayList<>(List.of("<EndToEndId>like</EndToEndId>" + uetr(0)));
        IntStream.range(1, full).mapToObj(SubmitMessagesTest::uetr).forEach(names::add);
        names.add("<EndToEndId>like</EndToEndId><TxId>T</TxId>");

        var _ = submit(
                dir, names, (_, size) -> size == full && Collections.frequency(sizes, full) == 1 ? OVERLOADED : OK);

        assertEquals(List.of(full, full, 1), sizes);
    }

    private static String uetr(int number) {
        return "<UETR>" + new UUID(0x4000, Long.MIN_VALUE + number) + "</UETR>";
    }

    /// @param script gives the HTTP status by a request's number and size
    private List<Status> submit(Path dir, List<String> names, IntBinaryOperator script) throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                int size =
                        JsonMapper.shared().readTree(exchange.getRequestBody()).size();
                sizes.add(size);
                int status = script.applyAsInt(sizes.size() - 1, size);
                String applied = "{'id': '" + UUID.randomUUID() + "', 'status': 'applied', 'height': 1}";
                String json = status == OK ? Collections.nCopies(size, applied).toString() : "{'error': 'overloaded'}";
                byte[] body = json.replace('\'', '"').getBytes(UTF_8);
                exchange.sendResponseHeaders(status, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        Genesis genesis = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        var gateway = new Entry("gateway", genesis.roster().nameOfBank(0), "here", "data", "pid", url, "token");
        var cluster = new Cluster(
                dir,
                new ClusterFile(1, "genesis.json", 1, 1, false, null, null, List.of(), List.of(gateway), List.of()));
        var shown = new ArrayList<Status>();
        try (var http = new ClusterHttp(cluster)) {
            new Submission(
                            fileOf(genesis, names),
                            new Deadline(Duration.ofMinutes(1)),
                            (answer, _) -> shown.add(answer.status()))
                    .run((bank, deadline) -> new BankGateway(cluster, http, bank, Await.DEFAULT, deadline));
        } finally {
            server.stop(0);
        }
        return shown;
    }

    private static TransferXml fileOf(Genesis genesis, List<String> names) {
        String transaction = """
                <CdtTrfTxInf><PmtId>%s</PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
                <DbtrAcct><Id><Othr><Id>BANK-1</Id></Othr></Id></DbtrAcct>
                <DbtrAgt><FinInstnId><Othr><Id>BANK</Id></Othr></FinInstnId></DbtrAgt>
                <CdtrAgt><FinInstnId><Othr><Id>BANK</Id></Othr></FinInstnId></CdtrAgt>
                <CdtrAcct><Id><Othr><Id>BANK-2</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
                """.replace("BANK", genesis.roster().nameOfBank(0));
        String xml = "<FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf>"
                .formatted(
                        names.size(), names.stream().map(transaction::formatted).collect(joining()));
        var translator = new Translator(Directory.of(genesis.roster()), Payers.of(genesis), Route.INSTANT_LIMIT, 0);
        return new TransferXml(
                Pacs008.read(xml.getBytes(UTF_8), null, names.size()),
                translator,
                null,
                Spellings.of(genesis, genesis.roster()));
    }
}
