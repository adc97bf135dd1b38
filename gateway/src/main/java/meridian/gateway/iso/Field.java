package meridian.gateway.iso;

import java.util.Arrays;
import java.util.List;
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
        private ElementName[] names = {};
        private Step[] children = {};

        @Nullable
        Field field;

        RouteTerms.@Nullable Term term;

        @Nullable
        Step child(ElementName name) {
            for (int i = 0; i < names.length; i++) {
                if (names[i] == name) return children[i];
            }
            return null;
        }

        /// It is added if it is new.
        Step at(String path) {
            Step step = this;
            for (String name : path.split("/", -1)) step = step.at(ElementName.usual(name));
            return step;
        }

        private Step at(ElementName name) {
            Step known = child(name);
            if (known != null) return known;
            int last = names.length;
            names = Arrays.copyOf(names, last + 1);
            children = Arrays.copyOf(children, last + 1);
            names[last] = name;
            children[last] = new Step();
            return children[last];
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
