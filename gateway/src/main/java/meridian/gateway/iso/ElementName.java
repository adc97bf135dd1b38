package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// All that a [Content] makes of an element's name. For the usual names it is worked out once.
final class ElementName {
    /// Every parser knows these from the start. It makes a string of any other name anew for each document.
    private static final List<String> USUAL = List.of("""
            Document FIToFICstmrCdtTrf GrpHdr MsgId CreDtTm NbOfTxs CtrlSum TtlIntrBkSttlmAmt IntrBkSttlmDt SttlmInf
            SttlmMtd ClrSys Cd Prtry PmtTpInf SvcLvl LclInstrm CtgyPurp InstgAgt InstdAgt FinInstnId BICFI BIC
            ClrSysMmbId ClrSysId MmbId CdtTrfTxInf PmtId InstrId EndToEndId TxId UETR IntrBkSttlmAmt Ccy AccptncDtTm
            InstdAmt ChrgBr UltmtDbtr Dbtr DbtrAcct DbtrAgt CdtrAgt Cdtr CdtrAcct UltmtCdtr Nm PstlAdr StrtNm BldgNb
            PstCd TwnNm CtrySubDvsn Ctry AdrLine Id IBAN Othr OrgId PrvtId LEI Purp RmtInf Ustrd Strd CdtrRefInf Tp
            CdOrPrtry Ref FIToFIPmtStsRpt OrgnlGrpInfAndSts OrgnlGrpInf OrgnlMsgId OrgnlMsgNmId GrpSts TxInfAndSts StsId
            OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR TxSts StsRsnInf Rsn AcctSvcrRef OrgnlTxRef
            SchmeNm Issr AddtlRmtInf AnyBIC InstrPrty xmlns AppHdr Fr To FIId BizMsgIdr MsgDefIdr CreDt
            xml Envelope XpryDtTm SttlmTmReq FrTm TillTm RjctTm AddtlDtTm BrnchId SplmtryData Envlp
            """.strip().split("\\s+", -1));

    private static final int SLOTS = 512;

    /// Each at the first free slot from its hash.
    private static final @Nullable ElementName[] KNOWN = new ElementName[SLOTS];

    static {
        // The parser compares `xml` and `xmlns` with its own constants by identity.
        for (String name : USUAL) KNOWN[slotOf(name)] = new ElementName(name.intern());
    }

    /// The parent of an outermost element.
    static final ElementName NONE = new ElementName("");

    final String written;
    private final char[] letters;
    private final byte[] encoded;

    /// The token that opens it. `BIC` is the early versions' word for `BICFI`.
    final byte[] opening;

    final Spelling.Type type;
    final List<Versions.Renaming> renamedChildren;
    final Set<String> reshapedChildren;

    /// Whether it is among those of any parent.
    final boolean mayDifferInVersions;

    /// Whether what it holds is of another schema.
    final boolean isEnvelope;

    final boolean isSupplement;
    final boolean isMarkOfRecast;

    /// Whether spaces and case make no difference in its text.
    final boolean isCompact;

    private ElementName(String name) {
        written = name;
        letters = name.toCharArray();
        encoded = name.getBytes(UTF_8);
        mayDifferInVersions = Versions.mayDiffer(name);
        opening = openingOf(name.equals("BIC") ? "BICFI" : name);
        type = Spelling.Type.of(name);
        renamedChildren = Versions.renamedIn(name);
        reshapedChildren = Versions.reshapedIn(name);
        isEnvelope = name.equals("Envlp");
        isSupplement = name.equals("SplmtryData");
        isMarkOfRecast = Recast.MARKS.contains(name);
        isCompact = name.equals("UETR") || name.equals("IBAN");
    }

    static ElementName of(String name) {
        ElementName known = KNOWN[slotOf(name)];
        return known == null ? new ElementName(name) : known;
    }

    /// They must not be changed.
    static byte[] inUtf8(String name) {
        ElementName known = KNOWN[slotOf(name)];
        return known == null ? name.getBytes(UTF_8) : known.encoded;
    }

    /// The one object of a name that must be usual.
    static ElementName usual(String name) {
        return Objects.requireNonNull(KNOWN[slotOf(name)], name);
    }

    /// @param hash see [DocumentNames#hashOf]
    static @Nullable ElementName usual(char[] text, int start, int length, int hash) {
        for (int slot = hash; ; slot++) {
            ElementName known = KNOWN[slot & (SLOTS - 1)];
            if (known == null || known.isSpelled(text, start, length)) return known;
        }
    }

    private boolean isSpelled(char[] text, int start, int length) {
        if (length != letters.length) return false;
        for (int i = 0; i < length; i++) {
            if (text[start + i] != letters[i]) return false;
        }
        return true;
    }

    @SuppressWarnings("ReferenceEquality") // The parser gives that very string, and `equals` would be a call.
    private static int slotOf(String name) {
        for (int slot = DocumentNames.hashOf(name); ; slot++) {
            ElementName known = KNOWN[slot & (SLOTS - 1)];
            if (known == null || known.written == name || known.written.equals(name)) return slot & (SLOTS - 1);
        }
    }

    static byte[] openingOf(String name) {
        return ("\0<" + name).getBytes(UTF_8);
    }
}
