package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/// `submit` leaves a transaction to the bank that has claimed its debtor. Each test has a debtor and a payee of its
/// own, both known by one number.
class MovedDebtorsTest extends LiveMessages {
    @Test
    void whatTheFormerBankCallsADuplicateStaysOne() throws Exception {
        String invoice = from(1, randomUUID(), "4");
        place(1, "B01");
        assertSubmits("ACSC,ACSC,ACSC", twin(1, "1"), twin(1, "2"), invoice);

        place(1, "B03");
        assertSubmits(
                "RJCT AM05,RJCT AM05,RJCT AM05",
                twin(1, "2"),
                twin(1, "1"),
                invoice.replace("<Cdtr/>", "<Cdtr><Nm>Corrected</Nm></Cdtr>"));
        assertEquals("100007.00", cluster.balance("B02-1"));
    }

    @Test
    void cancelledTwinsStayCancelled() throws Exception {
        place(2, "B01");
        Path file = write(twin(2, "1"), twin(2, "2"));
        for (String row : cluster.run("submit --dry-run", file)
                .succeeded()
                .lines()
                .skip(1)
                .toList()) {
            cluster.run("cancel B01", row.substring(0, row.indexOf(','))).succeeded();
        }
        assertSubmits("RJCT DS02,RJCT AM05", twin(2, "1"), twin(2, "2"));

        place(2, "B03");
        assertSubmits("RJCT DS02,RJCT AM05", twin(2, "1"), twin(2, "2"));
        assertEquals("100000.00", cluster.balance("B02-2"));
    }

    @Test
    void anotherBanksCancelRejectsNothing() throws Exception {
        UUID id = randomUUID();
        cluster.run("cancel B02", id).succeeded();
        place(3, "B01");
        assertSubmits("ACSC", from(3, id, "1"));
    }

    /// No read can show that an id will stay unused, since a stalled writer may hold it. So it stays the former bank's.
    @Test
    void whatTheFormerBankCanStillPayNoOtherPays() throws Exception {
        String held = from(4, randomUUID(), "1");
        place(4, "B01");
        assertSubmits("ACSC", from(4, randomUUID(), "2"));

        place(4, "B03");
        assertSubmits("PDNG", held);
        place(4, "B01");
        assertSubmits("ACSC", held);
        assertEquals("100003.00", cluster.balance("B02-4"));
        assertEquals("100000.00", cluster.balance("B03-4"));
    }

    @Test
    void aNewPaymentThatNamesTheNewBankIsPaidThere() throws Exception {
        place(5, "B01");
        assertSubmits("ACSC", from(5, randomUUID(), "1"));

        place(5, "B03");
        assertSubmits("ACSC", from(5, randomUUID(), "2").replace(agent(5), agent(5) + member("B03")));
        assertEquals("99998.00", cluster.balance("B03-5"));
    }

    @Test
    void aMistakenRowUnderWhichNothingWasSettledLeavesNoTrace() throws Exception {
        String payment = from(6, randomUUID(), "1");
        place(6, "B03");
        cluster.run("submit --dry-run", write(payment)).succeeded();
        assertSubmits("PDNG", payment.replace(account("payer"), account("unlisted")));

        place(6, "B01");
        assertSubmits("ACSC", payment);
    }

    @Test
    void aPaidMessageKeepsItsStatusWhereverTheDirectoryPutsItsDebtor() throws Exception {
        String[] both = {from(7, randomUUID(), "1"), from(7, randomUUID(), "999999")};
        place(7, "B01");
        assertSubmits("ACSC,RJCT AM04", both);

        place(7, "B03");
        assertSubmits("ACSC,RJCT AM04", both);
        list("bic,SAVEDEF7,B03");
        assertSubmits("ACSC,RJCT AM04", both);
        Files.delete(cluster.files().dir().resolve("directory.csv"));
        assertSubmits("ACSC,RJCT AM04", both);
        assertEquals("100001.00", cluster.balance("B02-7"));
    }

    @Test
    void aFirstTwinWhoseDebtorHasMovedIsNotSaidToBePaidByAnotherBank() throws Exception {
        place(8, "B01");
        assertSubmits("ACSC", from(8, randomUUID(), "1"));

        place(8, "B03");
        String stayed = twin(8, "2").replace(agent(8), member("B01")).replace(account("payer"), account("B01-8"));
        for (int run = 0; run < 2; run++) assertSubmits("PDNG,PDNG", twin(8, "1"), stayed);
    }

    private void place(int debtor, String bank) throws IOException {
        list("bic,SAVEDEF%d,%s\naccount,payer,%s-%d".formatted(debtor, bank, bank, debtor));
    }

    private static String agent(int debtor) {
        return "<BICFI>SAVEDEF" + debtor + "</BICFI>";
    }

    private static String from(int debtor, UUID id, String amount) {
        return transaction(id, "B01-0", "B02-" + debtor, amount)
                .replace(member("B01"), agent(debtor))
                .replace(account("B01-0"), account("payer"));
    }

    private static String twin(int debtor, String amount) {
        return from(debtor, randomUUID(), amount).replaceAll("<UETR>.*</UETR>", "<TxId>" + debtor + "</TxId>");
    }

    private Path write(String... transactions) throws IOException {
        return Files.writeString(dir.resolve("message.xml"), pacs008("moved", transactions));
    }

    private void assertSubmits(String expected, String... transactions) throws Exception {
        String report = reportOn(pacs008("moved", transactions));
        assertEquals(List.of(expected.split(",", -1)), statuses(report));
    }
}
