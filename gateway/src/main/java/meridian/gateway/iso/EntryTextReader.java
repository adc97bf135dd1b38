package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.gateway.iso.EntryText.GivenBack;
import meridian.gateway.iso.EntryText.Remittance;
import meridian.gateway.iso.EntryText.Side;
import meridian.gateway.iso.EntryText.Structured;
import meridian.gateway.iso.Message.References;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Bytes;

/// Takes an [EntryText] from a message. No schema was enforced on that, and another bank may have written it, so each
/// part is made to fit. A long text is split and a long name is cut. An identifier is whole or left out.
public final class EntryTextReader {
    private static final int ID_LENGTH = 35;
    private static final int CODE_LENGTH = 4;
    private static final int TEXT_LENGTH = 140;
    private static final int REASON_LENGTH = 105;
    private static final int MOST_NOTES = 3;
    private static final Set<String> REFERENCE_TYPES = Set.of("RADM", "RPIN", "FXDR", "DISP", "PUOR", "SCOR");
    private static final Element NOTHING = Element.of("");

    /// What the record has of a message.
    ///
    /// @param originalId of the payment that a return gives back, or empty
    /// @param xml with this transaction alone, or empty
    public record Kept(
            String type,
            String messageId,
            References references,
            String debtorAccount,
            String creditorAccount,
            String returnId,
            String originalId,
            Bytes xml) {}

    private EntryTextReader() {}

    public static EntryText read(Kept kept, FeedEntry entry, Directory directory) {
        Kind kind = Kind.of(kept.type);
        Element transaction = transactionIn(kept.xml, kind);
        AccountId debited = entry.payee() ? entry.counterparty() : entry.account();
        AccountId credited = entry.payee() ? entry.account() : entry.counterparty();
        boolean isReturn = kind == Kind.RETURN;
        Element quoted = first(transaction, "OrgnlTxRef");
        Element parties = isReturn ? first(transaction, "RtrChain") : transaction;
        References ids = kept.references;
        return new EntryText(
                kind.type(),
                id(kept.messageId),
                new References(id(ids.instruction()), id(ids.endToEnd()), id(ids.transaction()), ""),
                side(new Role(parties, "Dbtr", quoted, "Cdtr"), kept.debtorAccount, debited, directory),
                side(new Role(parties, "Cdtr", quoted, "Dbtr"), kept.creditorAccount, credited, directory),
                remittanceIn(first(isReturn ? quoted : transaction, "RmtInf")),
                isReturn ? givenBack(kept, first(transaction, "RtrRsnInf")) : GivenBack.NONE);
    }

    private static Element transactionIn(Bytes xml, Kind kind) {
        if (xml.size() == 0) return NOTHING;
        try {
            Posted posted = Pacs008.keepOnly(xml.array());
            List<Element> messages = kind == Kind.PAYMENT
                    ? posted.payments()
                    : posted.others().stream().map(Posted.Other::message).toList();
            return messages.isEmpty() ? NOTHING : first(messages.getFirst(), kind.transaction());
        } catch (Invalid _) {
            // An earlier release may have taken what this one refuses. The entry still has its identifiers.
            return NOTHING;
        }
    }

    /// A party of a message. A return that does not name it may quote it, in the opposite role.
    private record Role(Element parties, String name, Element quoted, String quotedName) {
        Element part(String prefix, String suffix) {
            Element own = first(parties, prefix + name + suffix);
            return own.content().isEmpty() ? first(quoted, prefix + quotedName + suffix) : own;
        }
    }

    private static Side side(Role role, String keptAccount, AccountId proven, Directory directory) {
        Element stated = first(role.part("", "Acct"), "Id");
        String account = id(keptAccount.isEmpty() ? text(stated, "IBAN") + text(stated, "Othr", "Id") : keptAccount);
        if (account.equals(Identity.NOT_PROVIDED)) account = "";
        boolean isOnLedger = proven.equals(directory.accountWithIban(account))
                && Identifiers.looksLikeIban(Identifiers.compact(account));
        Element agent = first(role.part("", "Agt"), "FinInstnId");
        String bic = Identifiers.compact(text(agent, "BICFI") + text(agent, "BIC"));
        return new Side(
                nameOf(role.part("", "")),
                nameOf(role.part("Ultmt", "")),
                isOnLedger ? Identifiers.compact(account) : account,
                isOnLedger,
                Names.isBic(bic) ? bic : "",
                id(text(agent, "ClrSysMmbId", "MmbId")),
                id(text(agent, "Othr", "Id")));
    }

    /// A party is a customer or a bank, and the schemas wrap each in several ways.
    private static String nameOf(Element party) {
        Element inner = party;
        for (String wrapper : List.of("Pty", "Agt", "FinInstnId")) {
            if (!inner.at(wrapper).isEmpty()) inner = first(inner, wrapper);
        }
        List<String> pieces = pieces(inner.at("Nm"), TEXT_LENGTH);
        return pieces.isEmpty() ? "" : pieces.getFirst();
    }

    private static Remittance remittanceIn(Element remittance) {
        var parts = new ArrayList<Structured>();
        for (Element part : remittance.at("Strd")) {
            List<String> documents = part.at("RfrdDocInf", "Nb").stream()
                    .map(number -> id(number.text()))
                    .filter(number -> !number.isEmpty())
                    .toList();
            String type = text(part, "CdtrRefInf", "Tp", "CdOrPrtry", "Cd");
            String reference = id(text(part, "CdtrRefInf", "Ref"));
            List<String> notes = pieces(part.at("AddtlRmtInf"), TEXT_LENGTH);
            if (documents.isEmpty() && reference.isEmpty() && notes.isEmpty()) continue;
            parts.add(new Structured(
                    documents,
                    REFERENCE_TYPES.contains(type) ? type : "",
                    reference,
                    notes.subList(0, Math.min(MOST_NOTES, notes.size()))));
        }
        return new Remittance(pieces(remittance.at("Ustrd"), TEXT_LENGTH), parts);
    }

    private static GivenBack givenBack(Kept kept, Element reason) {
        String code = id(text(reason, "Rsn", "Cd"));
        boolean isCode = !code.isEmpty() && code.length() <= CODE_LENGTH;
        return new GivenBack(
                id(kept.returnId),
                kept.originalId,
                isCode ? code : "",
                isCode ? "" : code.isEmpty() ? id(text(reason, "Rsn", "Prtry")) : code,
                pieces(reason.at("AddtlInf"), REASON_LENGTH));
    }

    private static Element first(Element parent, String... path) {
        List<Element> found = parent.at(path);
        return found.isEmpty() ? NOTHING : found.getFirst();
    }

    private static String text(Element parent, String... path) {
        return first(parent, path).text();
    }

    private static String id(String text) {
        boolean fits = text.codePointCount(0, text.length()) <= ID_LENGTH && !Element.hasControls(text);
        return fits ? text : "";
    }

    /// Controls become spaces, since XML 1.0 cannot carry most of them, and an entry is one line. A piece is short
    /// enough also for readers that count a character beyond the basic plane as two.
    private static List<String> pieces(List<Element> elements, int length) {
        var pieces = new ArrayList<String>(elements.size());
        for (Element element : elements) {
            String text = element.text();
            if (Element.hasControls(text)) text = text.replaceAll("\\p{Cc}", " ");
            for (int from = 0, until; from < text.length(); from = until) {
                until = Math.min(text.length(), from + length);
                if (until < text.length() && Character.isLowSurrogate(text.charAt(until))) until--;
                pieces.add(text.substring(from, until));
            }
        }
        return pieces;
    }
}
