package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// All that a [Content] makes of an element's name. For the usual names it is worked out once.
final class ElementName {
    /// Every parser knows these from the start. It makes a string of any other name anew for each document.
    static final List<String> USUAL = List.of("""
            Document FIToFICstmrCdtTrf GrpHdr MsgId CreDtTm NbOfTxs CtrlSum TtlIntrBkSttlmAmt IntrBkSttlmDt SttlmInf
            SttlmMtd ClrSys Cd Prtry PmtTpInf SvcLvl LclInstrm CtgyPurp InstgAgt InstdAgt FinInstnId BICFI BIC
            ClrSysMmbId ClrSysId MmbId CdtTrfTxInf PmtId InstrId EndToEndId TxId UETR IntrBkSttlmAmt Ccy AccptncDtTm
            InstdAmt ChrgBr UltmtDbtr Dbtr DbtrAcct DbtrAgt CdtrAgt Cdtr CdtrAcct UltmtCdtr Nm PstlAdr StrtNm BldgNb
            PstCd TwnNm CtrySubDvsn Ctry AdrLine Id IBAN Othr OrgId PrvtId LEI Purp RmtInf Ustrd Strd CdtrRefInf Tp
            CdOrPrtry Ref FIToFIPmtStsRpt OrgnlGrpInfAndSts OrgnlGrpInf OrgnlMsgId OrgnlMsgNmId GrpSts TxInfAndSts StsId
            OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR TxSts StsRsnInf Rsn AcctSvcrRef OrgnlTxRef
            SchmeNm Issr AddtlRmtInf AnyBIC InstrPrty xmlns AppHdr Fr To FIId BizMsgIdr MsgDefIdr CreDt
            """.strip().split("\\s+", -1));

    private static final Map<String, ElementName> KNOWN = new HashMap<>();

    static {
        for (String name : USUAL) KNOWN.put(name, new ElementName(name));
    }

    /// The parent of an outermost element.
    static final ElementName NONE = new ElementName("");

    final String written;

    /// The token that opens it. `BIC` is the early versions' word for `BICFI`.
    final byte[] opening;

    final Spelling.Type type;
    final List<Versions.Renaming> renamedChildren;
    final Set<String> reshapedChildren;

    /// Whether what it holds is of another schema.
    final boolean isEnvelope;

    final boolean isSupplement;
    final boolean isMarkOfRecast;

    /// Whether spaces and case make no difference in its text.
    final boolean isCompact;

    private ElementName(String name) {
        written = name;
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
        ElementName known = KNOWN.get(name);
        return known == null ? new ElementName(name) : known;
    }

    static byte[] openingOf(String name) {
        return ("\0<" + name).getBytes(UTF_8);
    }
}
