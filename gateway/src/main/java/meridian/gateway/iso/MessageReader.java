package meridian.gateway.iso;

import com.ctc.wstx.sr.BasicStreamReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import meridian.gateway.iso.Field.Step;
import meridian.gateway.iso.Message.Party;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Message.Transaction;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// Reads one `FIToFICstmrCdtTrf` element. It keeps each [Field], and of all else only the [Content].
final class MessageReader {
    private static final int FIELDS = Field.values().length;
    private static final Step HEADER = Field.MESSAGE.at("GrpHdr");
    private static final Step TRANSACTION = Field.MESSAGE.at("CdtTrfTxInf");

    /// The parts of a header that speak of its transactions. The rest speaks of the message, and may change in a
    /// resend.
    static final Set<String> SHARED_TERMS = Set.of("SttlmInf", "PmtTpInf", "InstgAgt", "InstdAgt");

    private static final int DATE_LENGTH = "2027-01-06".length();

    private final XmlInput xml;
    private final BasicStreamReader parser;
    private final int maxTransactions;
    private final boolean isFlagged;

    /// By the ordinal of each [Field].
    private final @Nullable String[] values = new String[FIELDS];

    private final Map<String, List<Integer>> placesByIdentifiers = new HashMap<>();
    private final List<Transaction> transactions = new ArrayList<>();
    private final List<Content.Hashes> formerContents = new ArrayList<>();
    private final Map<Hash, Integer> timesRepeated = new HashMap<>();
    private final Set<Long> outlines = new HashSet<>();
    private final Content content;
    private final RouteTerms terms = new RouteTerms();

    /// The text since the last tag. The builder has it only if it came in several pieces.
    private @Nullable String characters;

    private @Nullable StringBuilder pieces;
    private String version = "";
    private Content.@Nullable Hashes sharedTerms;
    private Meaning.@Nullable Part sharedMeaning;
    private String currency = "";
    private boolean isRecast;

    /// @param isFlagged whether its business header calls it a duplicate, or a possible one
    MessageReader(XmlInput xml, Reading reading, int maxTransactions, boolean isFlagged) {
        this.isFlagged = isFlagged;
        this.xml = xml;
        parser = xml.parser;
        content = Content.borrow(reading != Reading.OFFER);
        this.maxTransactions = maxTransactions;
    }

    /// The schema's decimal, less the minus sign. It has no exponent and no separator but the point.
    static boolean isDecimal(String text) {
        int digits = 0;
        int points = 0;
        for (int i = text.startsWith("+") ? 1 : 0; i < text.length(); i++) {
            if (UsualTime.isDigit(text.charAt(i))) digits++;
            else if (text.charAt(i) != '.' || ++points > 1) return false;
        }
        return digits > 0;
    }

    private static boolean isCurrency(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < 'A' || text.charAt(i) > 'Z') return false;
        }
        return text.length() == "EUR".length();
    }

    /// Only what [Recast] has written may have its marks.
    Message readRecast() throws XMLStreamException {
        isRecast = true;
        return read();
    }

    Message read() throws XMLStreamException {
        while (xml.nextChild()) {
            // In a clearing file the element itself may be the envelope's, and only its children name the version.
            if (version.isEmpty()) version = Pacs008.versionOf(xml);
            switch (xml.name()) {
                case "GrpHdr" -> readHeader();
                case "CdtTrfTxInf" -> readTransaction();
                default -> xml.skipElement();
            }
        }
        if (transactions.isEmpty()) throw malformed("the message has no CdtTrfTxInf");
        if (decimal(Field.COUNT).compareTo(BigDecimal.valueOf(transactions.size())) != 0) {
            throw malformed("NbOfTxs is " + text(Field.COUNT) + ", but the message has " + transactions.size());
        }
        BigDecimal sum = BigDecimal.ZERO;
        for (Transaction each : transactions) sum = sum.add(each.amount());
        boolean totalsAgree = agrees(Field.CONTROL_SUM, sum) && agrees(Field.TOTAL, sum);
        if (transactions.size() > 1) placesByIdentifiers.values().forEach(this::bindTwins);
        content.giveBack();
        return new Message(version, required(Field.MESSAGE_ID), totalsAgree, transactions);
    }

    private void readHeader() throws XMLStreamException {
        if (sharedTerms != null) throw malformed("GrpHdr is given twice");
        while (xml.nextChild()) {
            ElementName name = ElementName.of(xml.name());
            readElement(name, HEADER.child(name), SHARED_TERMS.contains(name.written));
        }
        sharedTerms = content.finish();
        sharedMeaning = content.finishMeaning();
    }

    /// Reads the element at whose start the reader stands.
    private void readElement(ElementName name, @Nullable Step step, boolean isContent) throws XMLStreamException {
        Field field = step == null ? null : step.field;
        if (field == Field.AMOUNT) currency = Objects.requireNonNullElse(parser.getAttributeValue(null, "Ccy"), "");
        if (isContent) content.open(name, parser);
        for (int event = xml.next(); event != XMLStreamConstants.END_ELEMENT; event = xml.next()) {
            if (event == XMLStreamConstants.CHARACTERS || event == XMLStreamConstants.CDATA) {
                addText();
            } else if (event == XMLStreamConstants.START_ELEMENT) {
                if (field != null) throw malformed(field.path() + " holds an element, and not just text");
                ElementName childName = ElementName.of(parser.getLocalName());
                if (childName.isMarkOfRecast && TRANSACTION.equals(step) && !isRecast)
                    throw malformed("a CdtTrfTxInf holds a " + childName.written + ", which is no part of a pacs.008");
                if (characters != null) endText(null, isContent);
                Step child = step == null ? null : step.child(childName);
                readElement(childName, child, isContent && (child == null || child.field != Field.DATE));
            }
        }
        if (characters != null || field != null) endText(step, isContent);
        if (isContent) content.close();
    }

    private void addText() {
        if (characters == null) {
            if (!parser.isWhiteSpace()) characters = parser.getText();
        } else {
            if (pieces == null) pieces = new StringBuilder(characters);
            pieces.append(parser.getTextCharacters(), parser.getTextStart(), parser.getTextLength());
        }
    }

    /// @param step of the element that ends with it
    private void endText(@Nullable Step step, boolean isContent) {
        String text = pieces != null ? pieces.toString() : characters == null ? "" : characters;
        characters = null;
        pieces = null;
        boolean isNormal = isContent && content.text(text);
        if (step == null) return;
        if (step.field != null) keep(step.field, isNormal ? text : text.strip(), isNormal);
        if (step.term != null) terms.keep(step.term, isNormal ? text : Content.normalised(text));
    }

    private void keep(Field field, String value, boolean isNormal) {
        if (value.length() > field.maxLength && value.codePointCount(0, value.length()) > field.maxLength) {
            throw malformed(field.path() + " is longer than " + field.maxLength + " characters");
        }
        if (!isNormal && Element.hasControls(value)) throw malformed(field.path() + " has a control character");
        if (has(field)) throw malformed(field.path() + " is given twice");
        values[field.ordinal()] = value;
    }

    private void readTransaction() throws XMLStreamException {
        if (sharedTerms == null) throw malformed("GrpHdr is missing before the first CdtTrfTxInf");
        if (transactions.size() == maxTransactions) throw Pacs008.tooMany();
        readElement(ElementName.of(xml.name()), TRANSACTION, true);
        String date = text(has(Field.DATE) ? Field.DATE : Field.GROUP_DATE);
        var references = new References(
                text(Field.INSTRUCTION_ID), text(Field.END_TO_END_ID), text(Field.TRANSACTION_ID), text(Field.UETR));
        BigDecimal amount = decimal(Field.AMOUNT);
        if (!isCurrency(currency)) throw malformed("IntrBkSttlmAmt needs a Ccy of three capitals");
        boolean hasUetr = !references.uetr().isEmpty();
        String identifiers = identifiers(required(Field.MESSAGE_ID), references);
        Route route = terms.take(this::text);
        var identity = new Identity(
                hasUetr ? uetr(references.uetr()) : null,
                identifiers,
                hasUetr ? 0 : takePlace(identifiers),
                route.debtor().agent(),
                route.payerAgent(),
                date,
                Content.normalised(date).isEmpty() ? Content.normalised(text(Field.GROUP_DATE)) : "",
                text(Field.CREATED),
                isFlagged);
        Meaning.Part body = content.finishMeaning();
        content.note(List.of(sharedTerms), "");
        ZonedDates dates = null;
        List<Meaning> meanings = List.of();
        if (sharedMeaning != null && body != null) {
            if (!body.hasSpellings() && !sharedMeaning.hasSpellings()) dates = zonedDatesOf(identity);
            meanings = Meaning.allOf(sharedMeaning, body, identity);
            // Its like earlier in the message is no original of it.
            if (!outlines.add(meanings.getFirst().outline())) meanings = List.of();
        }
        Content.Hashes present = finishContent(identity);
        Content.Hashes former = formerContents.getLast();
        Variants variants = present.variants(version);
        transactions.add(new Transaction(
                identity,
                present.written(),
                former.written(),
                (present.equals(former) ? variants : variants.and(former.variants(version))).meaning(meanings, dates),
                references,
                currency,
                amount,
                date,
                Period.of(
                                date,
                                text(Field.CREATED),
                                timeOn(date, Field.FROM_TIME),
                                List.of(
                                        timeOn(date, Field.TILL_TIME),
                                        timeOn(date, Field.REJECT_TIME),
                                        text(Field.EXPIRY)))
                        .expiringAt(text(Field.OWN_EXPIRY)),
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
                        Field.CREDITOR_ACCOUNT),
                route));
        Arrays.fill(values, Field.INSTRUCTION_ID.ordinal(), FIELDS, null);
    }

    /// Not for a pacs.009 or a return, whose `ACSC` also says that its message is saved, which a short seal leaves
    /// open.
    private @Nullable ZonedDates zonedDatesOf(Identity identity) {
        if (identity.date().isEmpty() || isRecast) return null;
        List<String> lastNotes = identity.hasUetr() ? List.of("") : List.of("", required(Field.MESSAGE_ID));
        return new ZonedDates(content.soFar(), identity.dayOfNames(), lastNotes);
    }

    /// A UETR or a `TxId` names a transaction in any message. With neither it belongs to its message, as it did with no
    /// UETR up to release 3.0.0. With no UETR and no date, the day on which its message was made is all that tells
    /// this month's order from the last.
    private Content.Hashes finishContent(Identity identity) {
        content.note(identity.date().isEmpty() && !identity.hasUetr() ? dayOf(identity.created()) : identity.date());
        Content.Hashes inAnyMessage = identity.isNamed() && !identity.hasUetr() ? content.finishedWith("") : null;
        content.note(identity.hasUetr() ? "" : required(Field.MESSAGE_ID));
        Content.Hashes former = content.finish();
        int occurrence = timesRepeated.merge(former.written(), 1, Integer::sum);
        formerContents.add(numbered(former, occurrence));
        return inAnyMessage == null ? formerContents.getLast() : numbered(inAnyMessage, occurrence);
    }

    /// A message that holds a transaction twice asks for the money twice, so the copy is no resend.
    private Content.Hashes numbered(Content.Hashes hashes, int occurrence) {
        if (occurrence == 1) return hashes;
        content.note(List.of(hashes), " " + occurrence);
        return content.finish();
    }

    /// Earlier releases paid transactions that share all their identifiers, and the content of each covered them all.
    private void bindTwins(List<Integer> places) {
        if (places.size() == 1) return;
        for (int place : places) content.note(List.of(formerContents.get(place)), "");
        Content.Hashes all = content.finish();
        for (int place : places) {
            content.note(List.of(formerContents.get(place), all), "");
            Content.Hashes bound = content.finish();
            transactions.set(place, transactions.get(place).formerly(bound.written(), bound.variants(version)));
        }
    }

    private String timeOn(String date, Field time) {
        return text(time).isEmpty() ? "" : dayOf(date) + "T" + text(time);
    }

    static String dayOf(String date) {
        return date.substring(0, Math.min(date.length(), DATE_LENGTH));
    }

    static String identifiers(String messageId, References references) {
        // A system on the way may have changed how an accent or a space is encoded.
        return Content.composed(messageId) + "\n" + Content.composed(references.instruction()) + "\n"
                + Content.composed(references.endToEnd()) + "\n" + Content.composed(references.transaction());
    }

    private int takePlace(String identifiers) {
        List<Integer> places = placesByIdentifiers.computeIfAbsent(identifiers, _ -> new ArrayList<>(1));
        places.add(transactions.size());
        return places.size();
    }

    private UUID uetr(String text) {
        if (!Vocabulary.isId(text)) throw malformed("the UETR '" + text + "' is not a UUID");
        try {
            return Vocabulary.newId(text);
        } catch (Invalid e) {
            throw malformed("the UETR '" + text + "' cannot be used: " + e.getMessage());
        }
    }

    private Party party(Field bic, Field member, Field agent, Field iban, Field account) {
        if (!text(iban).isEmpty() && !text(account).isEmpty()) {
            throw malformed(iban.path() + " and " + account.path() + " are both given");
        }
        return new Party(text(bic), text(member), text(agent), text(iban), text(account));
    }

    private boolean agrees(Field total, BigDecimal sum) {
        return !has(total) || decimal(total).compareTo(sum) == 0;
    }

    private BigDecimal decimal(Field field) {
        String text = required(field);
        if (isDecimal(text)) return new BigDecimal(text);
        throw malformed(field.path() + " is '" + text + "', which is not a plain number such as 1250.00");
    }

    private String required(Field field) {
        if (text(field).isEmpty()) throw malformed(field.path() + " is missing");
        return text(field);
    }

    private String text(Field field) {
        String text = values[field.ordinal()];
        return text == null ? "" : text;
    }

    private boolean has(Field field) {
        return values[field.ordinal()] != null;
    }

    private Invalid malformed(String cause) {
        return xml.malformed(cause);
    }
}
