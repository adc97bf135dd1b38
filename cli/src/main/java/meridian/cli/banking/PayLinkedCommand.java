package meridian.cli.banking;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.banking.Sending.Request;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.Kind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(name = "pay-linked", description = "Make several transfers from one bank, of which all apply or none.")
public final class PayLinkedCommand implements Subcommand {
    private static final int MAX_LINKED = 4096;

    @Mixin
    Sending sending = new Sending();

    @Parameters(paramLabel = "FROM TO AMOUNT", arity = "1..*", description = "Three words for each transfer, in order.")
    List<String> words = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        int count = words.size() / 3;
        if (words.size() % 3 != 0) throw new CommandFailure("each transfer takes three words: FROM TO AMOUNT");
        if (count > MAX_LINKED) throw new CommandFailure("at most " + MAX_LINKED + " can be linked");
        String bank = Spellings.bankOf(sending.account(words.getFirst()));
        var requests = new ArrayList<Request>();
        for (int i = 0; i < count; i++) {
            String from = sending.account(words.get(3 * i));
            if (!Spellings.bankOf(from).equals(bank)) throw new CommandFailure("all payers must be at one bank");
            ObjectNode json = i == 0
                    ? sending.firstOperation(Kind.TRANSFER, bank, CommandIds.FIRST_LINKED)
                    : sending.operation(Kind.TRANSFER, Integer.toString(i));
            json.put("from", from)
                    .put("to", sending.account(words.get(3 * i + 1)))
                    .put("amount", sending.amount(words.get(3 * i + 2)))
                    .put("linked", i < count - 1);
            requests.add(new Request(bank, from, json));
        }
        sending.send(requests.stream());
        return 0;
    }
}
