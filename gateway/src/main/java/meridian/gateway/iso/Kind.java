package meridian.gateway.iso;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.gateway.json.Invalid;

/// The messages that a bank's system can send to another bank, or to its own gateway.
public enum Kind {
    PAYMENT("pacs.008", "FIToFICstmrCdtTrf"),
    BANK_TRANSFER("pacs.009", "FICdtTrf"),
    RETURN("pacs.004", "PmtRtr"),
    VERDICT("pacs.002", "FIToFIPmtStsRpt"),
    STATUS_REQUEST("pacs.028", "FIToFIPmtStsReq"),
    RECALL("camt.056", "FIToFIPmtCxlReq"),
    RESOLUTION("camt.029", "RsltnOfInvstgtn");

    private static final Kind[] ALL = values();

    private final String type;
    final String root;

    Kind(String type, String root) {
        this.type = type;
        this.root = root;
    }

    /// Of a type with or without its version.
    ///
    /// @throws Invalid if it is none of these
    public static Kind of(String type) {
        for (Kind kind : ALL) {
            if (type.startsWith(kind.type)) return kind;
        }
        String taken = Stream.of(values()).map(Kind::type).collect(Collectors.joining(", "));
        throw new Invalid("unsupported_message", "this is a " + type + ", and only these are taken: " + taken);
    }

    /// Such as `pacs.008`.
    public String type() {
        return type;
    }

    /// Whether an `OrgnlMsgNmId` may mean it, in any version and with or without its dots. An empty one does.
    public boolean mayBe(String quoted) {
        return quoted.startsWith(type)
                || Identity.nameIn(quoted).isEmpty()
                || quoted.replace(".", "").toLowerCase(Locale.ROOT).startsWith(type.replace(".", ""));
    }

    /// Of one that moves money.
    public String transaction() {
        return this == RETURN ? "TxInf" : "CdtTrfTxInf";
    }
}
