package meridian.gateway.iso;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Every element of a pacs.008 that is acted on, by its whole path. Names such as `Id` and `BICFI` recur all over a
/// message, so a name alone could pick up an intermediary's or an ultimate debtor's.
enum Field {
    MESSAGE_ID(35, "GrpHdr/MsgId"),
    CREATED(40, "GrpHdr/CreDtTm"),
    EXPIRY(40, "GrpHdr/XpryDtTm"),
    COUNT(15, "GrpHdr/NbOfTxs"),
    CONTROL_SUM(40, "GrpHdr/CtrlSum"),
    TOTAL(40, "GrpHdr/TtlIntrBkSttlmAmt"),
    GROUP_DATE(35, "GrpHdr/IntrBkSttlmDt"),
    INSTRUCTION_ID(35, "CdtTrfTxInf/PmtId/InstrId"),
    END_TO_END_ID(35, "CdtTrfTxInf/PmtId/EndToEndId"),
    TRANSACTION_ID(35, "CdtTrfTxInf/PmtId/TxId"),
    UETR(36, "CdtTrfTxInf/PmtId/UETR"),
    AMOUNT(40, "CdtTrfTxInf/IntrBkSttlmAmt"),
    DATE(35, "CdtTrfTxInf/IntrBkSttlmDt"),
    FROM_TIME(35, "CdtTrfTxInf/SttlmTmReq/FrTm"),
    TILL_TIME(35, "CdtTrfTxInf/SttlmTmReq/TillTm"),
    REJECT_TIME(35, "CdtTrfTxInf/SttlmTmReq/RjctTm"),
    OWN_EXPIRY(40, "CdtTrfTxInf/AddtlDtTm/XpryDtTm"),
    DEBTOR_BIC(35, "CdtTrfTxInf/DbtrAgt/FinInstnId/BICFI", "CdtTrfTxInf/DbtrAgt/FinInstnId/BIC"),
    DEBTOR_MEMBER(35, "CdtTrfTxInf/DbtrAgt/FinInstnId/ClrSysMmbId/MmbId"),
    DEBTOR_AGENT(256, "CdtTrfTxInf/DbtrAgt/FinInstnId/Othr/Id"),
    DEBTOR_IBAN(42, "CdtTrfTxInf/DbtrAcct/Id/IBAN"),
    DEBTOR_ACCOUNT(48, "CdtTrfTxInf/DbtrAcct/Id/Othr/Id"),
    CREDITOR_BIC(35, "CdtTrfTxInf/CdtrAgt/FinInstnId/BICFI", "CdtTrfTxInf/CdtrAgt/FinInstnId/BIC"),
    CREDITOR_MEMBER(35, "CdtTrfTxInf/CdtrAgt/FinInstnId/ClrSysMmbId/MmbId"),
    CREDITOR_AGENT(256, "CdtTrfTxInf/CdtrAgt/FinInstnId/Othr/Id"),
    CREDITOR_IBAN(42, "CdtTrfTxInf/CdtrAcct/Id/IBAN"),
    CREDITOR_ACCOUNT(48, "CdtTrfTxInf/CdtrAcct/Id/Othr/Id");

    /// An element on the way to a field, or to one of the [RouteTerms].
    static final class Step {
        final Map<String, Step> children = new HashMap<>();

        @Nullable
        Field field;

        RouteTerms.@Nullable Term term;

        private Step at(String path) {
            Step step = this;
            for (String name : path.split("/", -1)) step = step.children.computeIfAbsent(name, _ -> new Step());
            return step;
        }
    }

    /// The element `FIToFICstmrCdtTrf`.
    static final Step MESSAGE = tree();

    final int maxLength;

    @SuppressWarnings("ImmutableEnumChecker") // Made by List.of.
    private final List<String> paths;

    Field(int maxLength, String... paths) {
        this.maxLength = maxLength;
        this.paths = List.of(paths);
    }

    String path() {
        return paths.getFirst();
    }

    private static Step tree() {
        var root = new Step();
        for (Field field : values()) {
            for (String path : field.paths) root.at(path).field = field;
        }
        RouteTerms.forEachPath((path, term) -> root.at(path).term = term);
        return root;
    }
}
