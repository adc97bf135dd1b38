import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Operation;
import org.openapitools.client.model.Outcome;
import org.openapitools.client.model.Outcome.StatusEnum;
import org.openapitools.client.model.Transfer;

/// Pays and reads through a client that was generated from the OpenAPI file. See `scripts/check-openapi`.
final class Pay {
    private static final int WAIT_MS = 60_000;

    public static void main(String[] arguments) throws Exception {
        DefaultApi api = new DefaultApi(Clients.of(arguments[0], Files.readString(Path.of(arguments[1])).strip()));
        BigDecimal before = new BigDecimal(api.getBalance("B01-1", false, null, null, WAIT_MS, null).getBalance());

        Transfer first = transfer("1.00");
        Outcome paid = api.submitTransfer(first, WAIT_MS, null, true, null, null, null);
        expect(StatusEnum.APPLIED, paid.getStatus());
        expect(true, ((Map<?, ?>) paid.getReceipt()).containsKey("format"));

        List<Transfer> three = List.of(first, transfer("2.00"), transfer("999999999.00"));
        List<Outcome> several = api.submitTransfers(three, WAIT_MS, null, null, null, null, null);
        expect(
                List.of(StatusEnum.APPLIED, StatusEnum.APPLIED, StatusEnum.DECLINED),
                several.stream().map(Outcome::getStatus).toList());
        expect(true, several.get(0).getReplayed());

        Operation cancel = new Operation().kind(Operation.KindEnum.CANCEL).id(UUID.randomUUID());
        expect(StatusEnum.CANCELLED, api.submitOperation(cancel, WAIT_MS, null, null, null, null, null).getStatus());
        expect(paid.getHeight(), api.getTransfer(first.getId(), null, null, WAIT_MS).getHeight());
        expect(first.getId(), api.getFeed(paid.getHeight(), paid.getIndex(), paid.getHeight(), true, WAIT_MS, 0).getEntries().get(0).getId());
        expect("B01", api.getStatus().getBank());
        expect(true, api.getLedger(null, null, WAIT_MS).getDay() >= 1);

        String after = api.getBalance("B01-1", true, several.get(1).getHeight(), true, WAIT_MS, null).getBalance();
        expect(before.subtract(new BigDecimal("3.00")), new BigDecimal(after));
        System.out.println("paid 3.00 from B01-1, which now holds " + after);
        System.exit(0);
    }

    private static Transfer transfer(String amount) {
        return new Transfer().id(UUID.randomUUID()).from("B01-1").to("B02-1").amount(amount);
    }

    private static void expect(Object expected, Object actual) {
        if (!expected.equals(actual)) throw new AssertionError("expected " + expected + ", but got " + actual);
    }
}
