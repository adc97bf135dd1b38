package meridian.testkit.chaos.traffic;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.traffic.Api.Reply;

/// One bank's recalls to another. It resends only some of those that have reached the inbox, which must all be taken.
final class Recalls {
    private static final int RESENT_ONE_IN = 8;

    private final Teller sender;
    private final Inbox receiver;
    private final SplittableRandom dice;
    private final Map<UUID, Long> sentMicros = new LinkedHashMap<>();

    Recalls(Teller sender, Inbox receiver, SplittableRandom dice) {
        this.sender = sender;
        this.receiver = receiver;
        this.dice = dice;
    }

    void sendNext() throws InterruptedException {
        sentMicros.put(UUID.randomUUID(), sender.recorder().nowMicros());
        for (UUID id : List.copyOf(sentMicros.keySet())) {
            if (!send(id)) return;
        }
    }

    /// Says whether a gateway answered.
    private boolean send(UUID id) throws InterruptedException {
        List<String> banks = sender.plan().header().banks();
        String name = banks.get(sender.bank()) + " " + id;
        String camt056 =
                """
                <FIToFIPmtCxlReq><Assgnmt><Id>%s</Id><Assgne>%s</Assgne></Assgnmt>
                <Undrlyg><TxInf><OrgnlUETR>%s</OrgnlUETR></TxInf></Undrlyg></FIToFIPmtCxlReq>
                """.formatted(id, Pacs.agent("Agt", banks.get(receiver.teller().bank())), id);
        Reply reply = sender.api().attempt(dice).post("/v1/messages", camt056);
        if (reply.code() == 200) {
            String said = receiver.hasTaken("camt.056", name) ? "taken" : "not taken";
            sender.recorder().expect(Promise.MESSAGE_ARRIVES, "the delivered recall " + name, "taken", said);
            sentMicros.remove(id);
        } else if (reply.text().contains("in_inbox")) {
            receiver.owe("camt.056", name, sentMicros.getOrDefault(id, 0L));
            if (id.hashCode() % RESENT_ONE_IN != 0) sentMicros.remove(id);
        }
        return reply.code() != 0;
    }
}
