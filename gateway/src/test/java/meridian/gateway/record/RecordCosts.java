package meridian.gateway.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Message;
import meridian.gateway.mirror.ChunkVault;
import meridian.gateway.mirror.Mirror;
import meridian.gateway.store.Spool;
import meridian.protocol.proof.FeedEntry;
import meridian.transport.loop.Crew;
import meridian.transport.loop.PoolLoop;

/// Prints what the record costs for each row, and how long searches then take. Its arguments are a new folder, a number
/// of payments, `small` or `whole` for their XML, and how many are on a page, which has a sync of its own. Of the
/// payments 1% are rejected, and each ends two pages after it began.
final class RecordCosts {
    private static final int REPORTS = 5;

    private final int pageRows;
    private final MirroredFacts facts;
    private final FactArrivals arrivals = new FactArrivals();
    private final PaymentLog log;
    private final RowWriter writer;
    private long nowMs = System.currentTimeMillis();
    private long noteNanos;
    private long rowNanos;

    private RecordCosts(TableFolder store, int pageRows) {
        this.pageRows = pageRows;
        var disk = new Spool.Disk() {
            @Override
            public long name() {
                return 1;
            }

            @Override
            public boolean mayBe(long named) {
                return true;
            }
        };
        var mirror = new Mirror(new Mirror.Footing(
                new PoolLoop(Crew.OF_PROCESS),
                store,
                () -> true,
                1,
                disk,
                ChunkVault.NONE,
                () -> nowMs,
                System::nanoTime));
        facts = new MirroredFacts(mirror);
        facts.feed(arrivals, () -> {});
        log = new PaymentLog(facts, 1, 14, () -> nowMs);
        writer = new RowWriter(new RecordTables(store.open(), facts), new Rewinds(List.of()), _ -> {}, nowMs, 14);
    }

    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        int payments = Integer.parseInt(arguments[1]);
        int pageRows = Integer.parseInt(arguments[3]);
        int pagesOfAReport = payments / pageRows / REPORTS;
        double count = 1000.0 * pagesOfAReport * pageRows;
        try (var store = new TableFolder(folder)) {
            var costs = new RecordCosts(store, pageRows);
            System.out.println("rows,note_us,row_us,mirror_and_merges_us,bytes");
            for (int report = 0; report < REPORTS; report++) {
                costs.noteNanos = costs.rowNanos = 0;
                long otherNanos = processNanos() - threadNanos();
                for (int page = 0; page < pagesOfAReport; page++)
                    costs.page(report * pagesOfAReport + page, arguments[2].equals("whole"));
                store.open().save();
                otherNanos = processNanos() - threadNanos() - otherNanos;
                long rows = (report + 1L) * pagesOfAReport * pageRows;
                System.out.printf(
                        "%d,%.1f,%.1f,%.1f,%d%n",
                        rows,
                        costs.noteNanos / count,
                        costs.rowNanos / count,
                        otherNanos / count,
                        tableBytesIn(folder) / rows);
            }
            System.out.println("search,rows,first_ms,median_ms,worst_ms");
            long endMs = costs.nowMs;
            costs.time(
                    "EndToEndId",
                    payments,
                    (query, sought) ->
                            query.identifier(sought.fields().references().endToEnd()));
            costs.time("unknown identifier", payments, (query, sought) -> query.identifier("X" + sought.number()));
            costs.time(
                    "IBAN",
                    payments,
                    (query, sought) -> query.customer(sought.fields().creditorAccount()));
            costs.time(
                    "amount and bank",
                    payments,
                    (query, sought) -> query.amount(sought.amount())
                            .counterparty(sought.ticket().payer()));
            costs.time(
                    "bank and RJCT",
                    payments,
                    (query, sought) -> query.status(RowStatus.REJECTED)
                            .counterparty(sought.ticket().payer()));
            costs.time(
                    "common terms that no row joins",
                    payments,
                    (query, sought) -> query.status(RowStatus.PAID)
                            .counterparty(sought.ticket().payer())
                            .direction(false)
                            .type(Kind.PAYMENT)
                            .code("AC04"));
            costs.time("PDNG", payments, (query, _) -> query.status(RowStatus.PENDING));
            costs.time(
                    "time alone", payments, (query, sought) -> query.until(endMs - sought.number() / pageRows * 17L));
        }
    }

    private void page(int page, boolean isWhole) {
        List<SampleOffer> offers = samples(page);
        List<byte[]> texts = offers.stream()
                .map(offer -> isWhole ? xmlOf(offer) : new byte[0])
                .toList();
        var entries = new ArrayList<FeedEntry>();
        nowMs += 17;
        for (SampleOffer ended : page < 2 ? List.<SampleOffer>of() : samples(page - 2)) {
            if (ended.number() % 100 == 0) ended.reject(log, page, 0);
            else entries.add(ended.credit(page, entries.size(), nowMs));
        }
        long startNanos = threadNanos();
        for (int i = 0; i < pageRows; i++) offers.get(i).handOut(log, texts.get(i));
        facts.flush().join();
        long notedNanos = threadNanos();
        for (FactArrivals.Batch batch;
                (batch = arrivals.next(writer.nextArrival(), writer.record.tables, facts)) != null; )
            writer.take(batch, nowMs);
        writer.take(entries, page);
        writer.commit(nowMs);
        rowNanos += threadNanos() - notedNanos;
        noteNanos += notedNanos - startNanos;
    }

    private void time(String name, int payments, BiConsumer<PaymentQuery, SampleOffer> filter) {
        var dice = new SplittableRandom(name.hashCode());
        var millis = new double[41];
        int rows = 0;
        for (int run = 0; run < millis.length; run++) {
            var query = new PaymentQuery(50, true);
            filter.accept(query, SampleOffer.numbered(dice.nextInt(payments)));
            long startNanos = System.nanoTime();
            rows += new RecordSearch(writer.snapshot(), query)
                    .run(new SearchStart(0, 0, 0))
                    .payments()
                    .size();
            millis[run] = (System.nanoTime() - startNanos) / 1e6;
        }
        double first = millis[0];
        Arrays.sort(millis);
        System.out.printf(
                "%s,%d,%.1f,%.1f,%.1f%n",
                name, rows / millis.length, first, millis[millis.length / 2], millis[millis.length - 1]);
    }

    private List<SampleOffer> samples(int page) {
        return IntStream.range(page * pageRows, (page + 1) * pageRows)
                .mapToObj(SampleOffer::numbered)
                .toList();
    }

    private static byte[] xmlOf(SampleOffer offer) {
        TextFields fields = offer.fields();
        Message.References names = fields.references();
        String party =
                "<%1$s><Nm>Customer %2$d</Nm><PstlAdr><TwnNm>Town %3$d</TwnNm><Ctry>DE</Ctry></PstlAdr></%1$s><%1$sAcct><Id><IBAN>%4$s</IBAN></Id></%1$sAcct><%1$sAgt><FinInstnId><BICFI>BANKDE%5$02dXXX</BICFI></FinInstnId></%1$sAgt>";
        return """
                <?xml version="1.0" encoding="UTF-8"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">\
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>%s</MsgId><CreDtTm>2027-01-10T09:00:%02d.%03dZ</CreDtTm><NbOfTxs>1</NbOfTxs>\
                <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><InstrId>%s</InstrId>\
                <EndToEndId>%s</EndToEndId><TxId>%s</TxId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">%d.00</IntrBkSttlmAmt>\
                <IntrBkSttlmDt>2027-01-10</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>%s%s<RmtInf><Ustrd>Invoice %d of January</Ustrd>\
                </RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>""".formatted(
                        fields.messageId(),
                        offer.number() % 60,
                        offer.number() % 997,
                        names.instruction(),
                        names.endToEnd(),
                        names.transaction(),
                        names.uetr(),
                        offer.amount(),
                        party.formatted(
                                "Dbtr",
                                fields.debtorAccount().hashCode(),
                                offer.amount() % 999,
                                fields.debtorAccount(),
                                offer.ticket().payer()),
                        party.formatted(
                                "Cdtr",
                                fields.creditorAccount().hashCode(),
                                offer.amount() % 777,
                                fields.creditorAccount(),
                                0),
                        offer.number())
                .getBytes(UTF_8);
    }

    private static long tableBytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
