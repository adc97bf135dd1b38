package meridian.gateway.iso;

import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.EntryText.GivenBack;
import meridian.gateway.iso.EntryText.Remittance;
import meridian.gateway.iso.EntryText.Side;
import meridian.gateway.iso.EntryText.Structured;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Spelling;

/// Writes what kind of transaction an entry is, and who and what it is about. Accounts and settling banks are the
/// ledger's, whatever the message says.
record CamtTransaction(XmlOutput xml, Spelling spelling, CamtDetails details) {
    private static final String[] OTHER_ID = {"Othr", "Id"};
    private static final String[] MEMBER_ID = {"ClrSysMmbId", "MmbId"};
    private static final String[] NAME = {"Pty", "Nm"};
    private static final String[] OWN_CODE = {"Prtry", "Cd"};
    private static final String[] DOCUMENT = {"RfrdDocInf", "Nb"};
    private static final String[] REFERENCE_TYPE = {"Tp", "CdOrPrtry", "Cd"};
    private static final int MAX_ACCOUNT_LENGTH = 34;

    /// From `BkTxCd` to the end of the entry.
    void write(FeedEntry entry, EntryText text) {
        boolean isFunding = entry.event() == FeedEntry.Event.ISSUE || entry.event() == FeedEntry.Event.REDEEM;
        writeCode(entry, text, isFunding);
        xml.open("NtryDtls").open("TxDtls");
        writeReferences(entry, text);
        if (!isFunding) {
            AccountId debited = entry.payee() ? entry.counterparty() : entry.account();
            AccountId credited = entry.payee() ? entry.account() : entry.counterparty();
            xml.open("RltdPties");
            writeParty("Dbtr", "DbtrAcct", "UltmtDbtr", text.debtor(), debited, entry.payee());
            writeParty("Cdtr", "CdtrAcct", "UltmtCdtr", text.creditor(), credited, !entry.payee());
            xml.close().open("RltdAgts");
            writeBank("InstgAgt", debited.bank());
            writeBank("InstdAgt", credited.bank());
            writeAgent("DbtrAgt", text.debtor());
            writeAgent("CdtrAgt", text.creditor());
            xml.close();
        }
        writeRemittance(text.remittance());
        if (text.is(Kind.RETURN)) writeReason(text.givenBack());
        xml.text("AddtlTxInf", entry.reference().hex()).close().close();
        xml.text("AddtlNtryInf", labelOf(entry, text));
    }

    /// Some importers show nothing else of an entry. It never begins with a user's words.
    private String labelOf(FeedEntry entry, EntryText text) {
        String original = text.givenBack().originalId();
        if (!original.isEmpty()) return "Return of " + original;
        if (text.type().isEmpty()) return "";
        Side other = entry.payee() ? text.debtor() : text.creditor();
        String party = (other.name() + " " + other.account()).strip();
        String purpose = text.remittance().summary();
        return (entry.payee() ? "From " : "To ")
                + (party.isEmpty() ? identifier(entry.counterparty()) : party)
                + (purpose.isEmpty() ? "" : ": " + purpose);
    }

    /// A return is in the family of its payment, which went the other way.
    private void writeCode(FeedEntry entry, EntryText text, boolean isFunding) {
        boolean isReturn = text.is(Kind.RETURN);
        String family = isFunding ? (entry.payee() ? "MCOP" : "MDOP") : entry.payee() != isReturn ? "RCDT" : "ICDT";
        xml.open("BkTxCd").open("Domn").text("Cd", "PMNT").open("Fmly").text("Cd", family);
        xml.text("SubFmlyCd", isReturn ? "RRTN" : text.is(Kind.BANK_TRANSFER) ? "FICT" : "OTHR");
        xml.close().close().nested(OWN_CODE, entry.event().name()).close();
    }

    private void writeReferences(FeedEntry entry, EntryText text) {
        Message.References ids = text.references();
        String uetr = Ids.uetr(entry.id());
        xml.open("Refs").text("MsgId", text.messageId()).text("InstrId", ids.instruction());
        xml.text("EndToEndId", ids.endToEnd()).text("UETR", uetr).text("TxId", ids.transaction());
        if (uetr.isEmpty()) writeOwnReference("LedgerId", Ids.compact(entry.id()));
        GivenBack back = text.givenBack();
        if (!back.originalId().isEmpty())
            writeOwnReference("OrgnlLedgerId", Ids.compact(UUID.fromString(back.originalId())));
        writeOwnReference("RtrId", back.returnId());
        if (!text.debtor().isOnLedger())
            writeOwnReference("DbtrAcct", text.debtor().account());
        if (!text.creditor().isOnLedger())
            writeOwnReference("CdtrAcct", text.creditor().account());
        xml.close();
    }

    private void writeOwnReference(String type, String reference) {
        if (!reference.isEmpty())
            xml.open("Prtry").text("Tp", type).text("Ref", reference).close();
    }

    /// The statement's own account is repeated only to say which of its IBANs the message has.
    private void writeParty(
            String role, String accountRole, String ultimateRole, Side side, AccountId proven, boolean isOther) {
        writeName(role, side.name());
        if (side.isOnLedger())
            openAccount(accountRole, proven, side.account(), "").close();
        else if (isOther) openAccount(accountRole, proven, "", "").close();
        writeName(ultimateRole, side.ultimateName());
    }

    private void writeName(String role, String name) {
        if (!name.isEmpty()) xml.open(role).nested(NAME, name).close();
    }

    /// One with an IBAN has the ledger's spelling as its name.
    XmlOutput openAccount(String role, AccountId account, String iban, String currency) {
        xml.open(role).open("Id");
        if (iban.isEmpty()) xml.nested(OTHER_ID, identifier(account));
        else xml.text("IBAN", iban);
        xml.close().text("Ccy", currency);
        return iban.isEmpty() ? xml : xml.text("Nm", identifier(account));
    }

    /// Where a long name would not fit, the bank is given by its index.
    private String identifier(AccountId account) {
        String usual = spelling.account(account);
        return usual.length() <= MAX_ACCOUNT_LENGTH ? usual : account.format("#" + account.bank());
    }

    void writeBank(String role, int bank) {
        writeAgent(role, details.bicOf(bank), "", spelling.bank(bank));
    }

    /// Some importers know no `BICFI`, and fail on an agent that has no `Othr` either.
    private void writeAgent(String role, Side side) {
        String id = !side.otherId().isEmpty() ? side.otherId() : side.bic().isEmpty() ? side.memberId() : side.bic();
        if (!id.isEmpty()) writeAgent(role, side.bic(), side.memberId(), id);
    }

    private void writeAgent(String role, String bic, String memberId, String otherId) {
        xml.open(role).open("FinInstnId").text("BICFI", bic);
        if (!memberId.isEmpty()) xml.nested(MEMBER_ID, memberId);
        xml.nested(OTHER_ID, otherId).close().close();
    }

    private void writeRemittance(Remittance remittance) {
        if (remittance.equals(Remittance.NONE)) return;
        xml.open("RmtInf");
        writeEach("Ustrd", remittance.lines());
        for (Structured part : remittance.parts()) {
            xml.open("Strd");
            part.documents().forEach(number -> xml.nested(DOCUMENT, number));
            if (!part.reference().isEmpty()) {
                xml.open("CdtrRefInf");
                if (!part.referenceType().isEmpty()) xml.nested(REFERENCE_TYPE, part.referenceType());
                xml.text("Ref", part.reference()).close();
            }
            writeEach("AddtlRmtInf", part.notes());
            xml.close();
        }
        xml.close();
    }

    private void writeReason(GivenBack back) {
        xml.open("RtrInf");
        if (!back.code().isEmpty() || !back.ownReason().isEmpty())
            xml.open("Rsn")
                    .text("Cd", back.code())
                    .text("Prtry", back.ownReason())
                    .close();
        writeEach("AddtlInf", back.notes());
        xml.close();
    }

    private void writeEach(String name, List<String> texts) {
        texts.forEach(text -> xml.text(name, text));
    }
}
