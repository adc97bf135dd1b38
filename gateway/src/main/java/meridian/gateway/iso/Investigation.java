package meridian.gateway.iso;

import java.util.List;
import java.util.Objects;
import meridian.gateway.json.Invalid;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// A camt.056 or camt.029. It goes to another bank as it is, and moves nothing.
///
/// @param sender its `Assgnr`, or null if that is no agent
/// @param xml in UTF-8, without its envelope
public record Investigation(@Nullable Agent sender, Agent receiver, Bytes xml) {
    /// Reads the one message of a document.
    ///
    /// @throws Invalid naming the cause
    public static Investigation of(Posted posted) {
        Element message = checkedMessageIn(posted);
        Posted.Other sent = posted.others().getFirst();
        String namespace = message.at("Assgnmt").getFirst().namespace();
        Agent sender = senderIn(message);
        Agent receiver = receiverIn(message);
        byte[] letter = Posted.readableLetter(sent.type(), namespace, sent.kind(), message.children(), read -> {
            Element arrived = checkedMessageIn(read);
            return Objects.equals(senderIn(arrived), sender)
                    && receiverIn(arrived).equals(receiver);
        });
        return new Investigation(sender, receiver, new Bytes(letter));
    }

    private static Element checkedMessageIn(Posted posted) {
        if (posted.others().size() != 1)
            throw new Invalid(Posted.MIXED, "send each camt.056 or camt.029 in a request of its own");
        Posted.Other sent = posted.others().getFirst();
        Element message = sent.message();
        if (message.id("Assgnmt", "Id").isEmpty()) throw missing("Assgnmt/Id");
        if (sent.kind() == Kind.RECALL) requirePayments(message);
        else if (message.at("Sts").stream().allMatch(status -> status.children().isEmpty())) throw missing("Sts");
        for (Element answered : message.at("CxlDtls", "TxInfAndSts")) {
            var _ = Original.referencesIn(answered);
        }
        return message;
    }

    private static @Nullable Agent senderIn(Element message) {
        return RouteTerms.agentAt(message, "Assgnmt", "Assgnr", "Agt").orElse(null);
    }

    private static Agent receiverIn(Element message) {
        return RouteTerms.agentAt(message, "Assgnmt", "Assgne", "Agt").orElseThrow(() -> missing("Assgnmt/Assgne/Agt"));
    }

    /// Of a recall, so that the other bank can act on it.
    private static void requirePayments(Element recall) {
        if (recall.at("Undrlyg").isEmpty()) throw missing("Undrlyg");
        for (Element subject : recall.at("Undrlyg")) {
            List<Element> transactions = subject.at("TxInf");
            boolean namesEach = transactions.stream().allMatch(Investigation::namesAPayment) && !transactions.isEmpty();
            if (!namesEach && subject.id("OrgnlGrpInfAndCxl", "OrgnlMsgId").isEmpty())
                throw Pacs008.malformed(
                        null, "an Undrlyg names no payment; give OrgnlUETR or its other original identifiers");
        }
    }

    private static boolean namesAPayment(Element transaction) {
        return !Original.referencesIn(transaction).equals(new Message.References("", "", "", ""))
                || !transaction.id("OrgnlClrSysRef").isEmpty()
                || !transaction.id("OrgnlGrpInf", "OrgnlMsgId").isEmpty();
    }

    /// Whether each agent that it gives is some bank's.
    public boolean hasKnownAgents(Translator translator) {
        return (sender == null || translator.knows(sender)) && translator.knows(receiver);
    }

    /// The bank that is to get it from this one.
    ///
    /// @throws Invalid if there is none, or it is another bank's to send
    public int receiverFrom(int bank, Translator translator) {
        if (sender != null && bankOf(sender, "Assgnr", translator) != bank)
            throw new Invalid(403, Obstacle.FOREIGN_ACCOUNT.label(), "Assgnr is another bank");
        return bankOf(receiver, "Assgne", translator);
    }

    private static int bankOf(Agent agent, String role, Translator translator) {
        int bank = translator.bankOf(agent);
        if (bank < 0) throw new Invalid("unknown_bank", role + " names no one bank of this ledger");
        return bank;
    }

    private static Invalid missing(String path) {
        return Pacs008.malformed(null, path + " is missing");
    }
}
