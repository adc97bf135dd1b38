package meridian.testkit.load.message;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/// One `TxInfAndSts` of a gateway's pacs.002. It is searched as text, since a load generator must cost less than what
/// it measures. What is absent is empty.
record Status(String xml) {
    static List<Status> allIn(String report) {
        var all = new ArrayList<Status>(1);
        for (int at = 0; (at = report.indexOf("<TxInfAndSts>", at)) >= 0; ) {
            int end = report.indexOf("</TxInfAndSts>", at);
            all.add(new Status(report.substring(at, end)));
            at = end;
        }
        return all;
    }

    String word() {
        return field("<TxSts>");
    }

    String code() {
        return field("<Cd>");
    }

    String reason() {
        return field("<AddtlInf>");
    }

    UUID id() {
        String digits = field("<StsId>");
        return new UUID(HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }

    /// As the [Trace] has it, or 0.
    long place() {
        String text = field("<ClrSysRef>");
        int slash = text.indexOf('/');
        if (slash < 0) return 0;
        return Trace.place(Long.parseLong(text, 0, slash, 10), Integer.parseInt(text, slash + 1, text.length(), 10));
    }

    private String field(String tag) {
        int at = xml.indexOf(tag);
        return at < 0 ? "" : xml.substring(at + tag.length(), xml.indexOf('<', at + 1));
    }
}
