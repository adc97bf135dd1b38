package meridian.gateway.iso;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import meridian.gateway.iso.Field.Step;
import meridian.gateway.iso.Message.Party;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Message.Transaction;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import org.codehaus.stax2.XMLStreamReader2;

/// Reads one `FIToFICstmrCdtTrf` element. It keeps each [Field] and passes over all else.
final class MessageReader {
    /// The schema's decimal, less the minus sign. It has no exponent and no separator but the point.
    private static final Pattern DECIMAL = Pattern.compile("\\+?([0-9]+\\.?[0-9]*|\\.[0-9]+)");

    private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3}");
    private static final Set<Field> OF_TRANSACTION = EnumSet.range(Field.INSTRUCTION_ID, Field.CREDITOR_ACCOUNT);
    private static final Step TRANSACTION = Objects.requireNonNull(Field.MESSAGE.children.get("CdtTrfTxInf"));

    private final XMLStreamReader2 xml;
    private final int maxTransactions;
    private final Map<Field, String> values = new EnumMap<>(Field.class);
    private final Map<List<String>, Integer> timesSeen = new HashMap<>();
    private final List<Transaction> transactions = new ArrayList<>();
    private String currency = "";

    MessageReader(XMLStreamReader2 xml, int maxTransactions) {
        this.xml = xml;
        this.maxTransactions = maxTransactions;
    }

    Message read(String version) throws XMLStreamException {
        readChildren(Field.MESSAGE);
        if (transactions.isEmpty()) throw malformed("the message has no CdtTrfTxInf");
        if (decimal(Field.COUNT).compareTo(BigDecimal.valueOf(transactions.size())) != 0) {
            throw malformed("NbOfTxs is " + text(Field.COUNT) + ", but the message has " + transactions.size());
        }
        BigDecimal sum = transactions.stream().map(Transaction::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
        boolean totalsAgree = agrees(Field.CONTROL_SUM, sum) && agrees(Field.TOTAL, sum);
        return new Message(version, required(Field.MESSAGE_ID), totalsAgree, transactions);
    }

    private void readChildren(Step parent) throws XMLStreamException {
        for (int event = xml.next(); event != XMLStreamConstants.END_ELEMENT; event = xml.next()) {
            if (event != XMLStreamConstants.START_ELEMENT) continue;
            Step step = parent.children.get(xml.getLocalName());
            if (step == null) xml.skipElement();
            else if (step.field != null) readValue(step.field);
            else readChildren(step);
            if (TRANSACTION.equals(step)) endTransaction();
        }
    }

    private void readValue(Field field) throws XMLStreamException {
        if (field == Field.AMOUNT) currency = Objects.requireNonNullElse(xml.getAttributeValue(null, "Ccy"), "");
        String value = xml.getElementText().strip();
        if (value.length() > field.maxLength) {
            throw malformed(field.path() + " is longer than " + field.maxLength + " characters");
        }
        if (value.chars().anyMatch(Character::isISOControl)) throw malformed(field.path() + " has a control character");
        if (values.put(field, value) != null) throw malformed(field.path() + " is given twice");
    }

    private void endTransaction() {
        if (transactions.size() == maxTransactions) {
            throw new Invalid(413, "too_many_elements", "the document has too many transactions; split it");
        }
        var references = new References(
                text(Field.INSTRUCTION_ID), text(Field.END_TO_END_ID), text(Field.TRANSACTION_ID), text(Field.UETR));
        BigDecimal amount = decimal(Field.AMOUNT);
        if (!CURRENCY.matcher(currency).matches()) throw malformed("IntrBkSttlmAmt needs a Ccy of three capitals");
        transactions.add(new Transaction(
                references.uetr().isEmpty() ? derivedId(references) : uetr(references.uetr()),
                references,
                currency,
                amount,
                values.getOrDefault(Field.DATE, text(Field.GROUP_DATE)),
                party(
                        Field.DEBTOR_BIC,
                        Field.DEBTOR_MEMBER,
                        Field.DEBTOR_AGENT,
                        Field.DEBTOR_IBAN,
                        Field.DEBTOR_ACCOUNT),
                party(
                        Field.CREDITOR_BIC,
                        Field.CREDITOR_MEMBER,
                        Field.CREDITOR_AGENT,
                        Field.CREDITOR_IBAN,
                        Field.CREDITOR_ACCOUNT)));
        OF_TRANSACTION.forEach(values::remove);
    }

    /// Only identifiers go in. With an amount or a time, a resend that differs in one would be paid again, where now
    /// it is a conflict. Transactions that share all their identifiers are told apart by their order.
    private UUID derivedId(References references) {
        var identifiers = Stream.of(
                        required(Field.MESSAGE_ID),
                        references.instruction(),
                        references.endToEnd(),
                        references.transaction())
                // A system on the way may have changed how an accent or a space is encoded.
                .map(text -> Normalizer.normalize(text, Normalizer.Form.NFKC))
                .toList();
        int occurrence = timesSeen.merge(identifiers, 1, Integer::sum);
        Hash hash = Sha256.of("pacs.008-id/1", out -> {
            identifiers.forEach(out::text);
            out.u32(occurrence);
        });
        // Version 8, so that it can never equal a UETR, which is version 4.
        return new UUID((hash.a() & ~0xF000L) | 0x8000L, (hash.b() & ~(1L << 62)) | Long.MIN_VALUE);
    }

    private UUID uetr(String text) {
        try {
            return Vocabulary.id(text);
        } catch (Invalid _) {
            throw malformed("the UETR '" + text + "' is not a UUID");
        }
    }

    private Party party(Field bic, Field member, Field agent, Field iban, Field account) {
        if (!text(iban).isEmpty() && !text(account).isEmpty()) {
            throw malformed(iban.path() + " and " + account.path() + " are both given");
        }
        return new Party(text(bic), text(member), text(agent), text(iban), text(account));
    }

    private boolean agrees(Field total, BigDecimal sum) {
        return !values.containsKey(total) || decimal(total).compareTo(sum) == 0;
    }

    private BigDecimal decimal(Field field) {
        String text = required(field);
        if (DECIMAL.matcher(text).matches()) return new BigDecimal(text);
        throw malformed(field.path() + " is '" + text + "', which is not a plain number such as 1250.00");
    }

    private String required(Field field) {
        if (text(field).isEmpty()) throw malformed(field.path() + " is missing");
        return text(field);
    }

    private String text(Field field) {
        return values.getOrDefault(field, "");
    }

    private Invalid malformed(String cause) {
        return Pacs008.malformed(xml.getLocation(), cause);
    }
}
