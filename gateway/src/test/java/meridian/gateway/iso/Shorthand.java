package meridian.gateway.iso;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.stream.Stream;

/// Writes the parts of a pacs.008 from words such as `bic=TESTDEFF branch=7`.
final class Shorthand {
    private static final Map<String, String> OF_AGENT = Map.of(
            "bic", "FinInstnId/BICFI",
            "system", "FinInstnId/ClrSysMmbId/ClrSysId/Cd",
            "member", "FinInstnId/ClrSysMmbId/MmbId",
            "scheme", "FinInstnId/Othr/SchmeNm/Prtry",
            "other", "FinInstnId/Othr/Id",
            "name", "FinInstnId/Nm",
            "branch", "BrnchId/Id");
    private static final Map<String, String> OF_ACCOUNT = Map.of(
            "iban", "Id/IBAN",
            "id", "Id/Othr/Id",
            "issuer", "Id/Othr/Issr",
            "scheme", "Id/Othr/SchmeNm/Cd",
            "type", "Tp/Cd");

    private Shorthand() {}

    /// Each transaction is of 1 EUR.
    static String message(String header, String... transactions) {
        String each = "<CdtTrfTxInf><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>%s</CdtTrfTxInf>";
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>M</MsgId><NbOfTxs>%d</NbOfTxs>%s</GrpHdr>%s</FIToFICstmrCdtTrf></Document>
                """.formatted(
                        transactions.length,
                        header,
                        Stream.of(transactions).map(each::formatted).collect(joining()));
    }

    static Message.Transaction first(Document document) {
        return document.messages().getFirst().transactions().getFirst();
    }

    /// @param role `Dbtr` or `Cdtr`
    static String party(String role, String agent, String account) {
        return agent(role + "Agt", agent) + at(role + "Acct", elements(account, OF_ACCOUNT));
    }

    static String agent(String element, String words) {
        return at(element, elements(words, OF_AGENT));
    }

    static String at(String path, String inner) {
        int slash = path.indexOf('/');
        return slash < 0
                ? "<%s>%s</%1$s>".formatted(path, inner)
                : at(path.substring(0, slash), at(path.substring(slash + 1), inner));
    }

    private static String elements(String words, Map<String, String> paths) {
        return Stream.of(words.split(" ", -1))
                .filter(word -> !word.isEmpty())
                .map(word -> word.split("=", 2))
                .map(word -> at(paths.getOrDefault(word[0], word[0]), word[1]))
                .collect(joining());
    }
}
