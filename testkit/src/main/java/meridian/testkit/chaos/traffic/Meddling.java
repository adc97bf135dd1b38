package meridian.testkit.chaos.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import meridian.cli.csv.Spellings;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Verdict;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.PaymentProof;
import meridian.gateway.sdk.Sent;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.proof.Verifier;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.traffic.Api.Reply;
import meridian.testkit.chaos.traffic.Script.Account;
import meridian.transport.process.DurableFiles;
import tools.jackson.databind.JsonNode;

/// Offers of 10, under whose UETR a third bank pays the payee a cent and the payee pays one on. Some go by an IBAN that
/// the directory gives to the third bank while they are open. Each status and proof must be of the offer alone.
final class Meddling {
    private static final String IBAN = "DE89370400440532013000";
    private static final String BY_PAYEE = "rejected_by_payee";
    private static final String BIC = "COBADEFF";
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int PAYMENTS = 10;
    private static final int AMOUNT = 10;

    private final Inbox inbox;
    private final SplittableRandom dice;
    private final boolean ownsDirectory;
    private final Script script;
    private final Account payer;
    private final Account payee;
    private final Account third;

    /// @param tellers the third of them answers no offer
    Meddling(List<Teller> tellers, Inbox inbox, boolean ownsDirectory, SplittableRandom dice) {
        this.inbox = inbox;
        this.dice = dice;
        this.ownsDirectory = ownsDirectory;
        script = new Script(tellers, dice);
        payer = script.freshAccountAt(tellers.get(1));
        payee = script.freshAccountAt(inbox.teller());
        third = script.freshAccountAt(tellers.get(2));
    }

    static Path directoryOf(Teller teller) {
        return teller.api().cluster().genesisFile().resolveSibling(Directory.NAME);
    }

    void play(Crew crew) throws InterruptedException {
        for (Account each : List.of(payer, payee, third)) {
            script.open(each);
            script.fund("issue", each, PAYMENTS * AMOUNT);
        }
        long paid = 0;
        for (int i = 0; i < PAYMENTS && crew.isWorking(); i++) {
            if (offer(UUID.randomUUID(), ownsDirectory && i % 3 == 0)) paid += AMOUNT;
        }
        script.expectBalance(payer, PAYMENTS * AMOUNT - paid, 0);
        script.expectBalance(payee, PAYMENTS * AMOUNT + paid, 0);
        script.expectBalance(third, PAYMENTS * AMOUNT, 0);
    }

    /// Says whether it was paid.
    private boolean offer(UUID id, boolean isListed) throws InterruptedException {
        String plain = Remittances.transaction(id, payer, payee, AMOUNT);
        String listed = plain.replace(
                Pacs.party("Cdtr", payee.name()),
                "<CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct><CdtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></CdtrAgt>"
                        .formatted(IBAN, BIC));
        if (isListed) list(payee);
        SplittableRandom own = dice.split();
        var sending = new FutureTask<>(() -> SentOffer.of(payer.teller(), id, isListed ? listed : plain, own));
        Thread.startVirtualThread(sending);
        try {
            var heard = new ArrayList<String>();
            if (isListed) {
                Thread.sleep(dice.nextInt(30));
                list(third);
                heard.add(SentOffer.of(payer.teller(), id, listed, dice).status());
            }
            payACent(third, payee, id);
            payACent(payee, third, id);
            heard.add(askAsPayee(id));
            SentOffer sent = sending.get();
            if (!isListed) sent.recordWith(inbox, false);
            heard.add(askAsPayee(id));
            heard.removeIf("PDNG"::equals);
            heard.add(proven(sent));
            for (String status : heard)
                payer.teller().recorder().expect(Promise.BANKS_AGREE, "a status of " + id, sent.status(), status);
            return sent.isPaid();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } finally {
            sending.cancel(true);
        }
    }

    private void list(Account target) throws InterruptedException {
        String rows = "type,identifier,target%nbic,%s,%s%niban,%s,%s%n"
                .formatted(BIC, Spellings.bankOf(target.name()), IBAN, target.name());
        try {
            DurableFiles.replace(directoryOf(payer.teller()), rows.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (Account each : List.of(payer, payee)) each.teller().api().reloadDirectory();
    }

    private void payACent(Account from, Account to, UUID id) throws InterruptedException {
        String cent = Pacs.envelope("cent", 1, Remittances.transaction(id, from, to, 1));
        String status =
                Refunds.untilFinal(() -> from.teller().api().attempt(dice).post("/v1/pacs.008", cent));
        from.teller().recorder().expect(Promise.STATUS_TRUE, "a cent under " + id, "ACSC", status);
    }

    private String askAsPayee(UUID id) throws InterruptedException {
        String request = "<FIToFIPmtStsReq><TxInf><OrgnlUETR>%s</OrgnlUETR>%s</TxInf></FIToFIPmtStsReq>"
                .formatted(id, Pacs.agent("InstdAgt", Spellings.bankOf(payer.name())));
        return Pacs.statusIn(payee.teller().api().attempt(dice).post("/v1/messages", request));
    }

    /// What the payer's proof shows to a verifier that has only the genesis.
    private String proven(SentOffer sent) throws InterruptedException {
        Teller teller = payer.teller();
        var reader = new Messages((pathAndQuery, _) -> {
            while (true) {
                Reply reply = teller.api().get(pathAndQuery.split("\\?", -1)[0], "");
                if (reply.code() == 200) return reply.text().getBytes(UTF_8);
                Thread.sleep(RETRY_PAUSE);
            }
        });
        JsonNode proof = reader.proofs(
                        sent.message().getBytes(UTF_8), Sent.read(sent.report().getBytes(UTF_8)))
                .get(sent.id());
        if (proof == null) return "no proof";
        var verifier = new Verifier(teller.genesis(), Ed25519.SCHEME);
        Verdict shown = PaymentProof.verify(proof, verifier, directoryOf(teller).resolveSibling("no-directory"))
                .value()
                .status();
        // The ledger hides a payee's code, so only a file with the verdict shows it.
        boolean hidesCode = !proof.has("verdict")
                && shown.detail().equals(BY_PAYEE)
                && sent.report().contains(BY_PAYEE);
        return hidesCode ? sent.status() : shown.status() + shown.code();
    }
}
