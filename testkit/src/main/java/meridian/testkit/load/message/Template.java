package meridian.testkit.load.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// A stretch of XML in a bank's layout, with gaps such as `{AMOUNT}`. Filling it in costs little more than a copy.
final class Template {
    private static final Pattern ELEMENT_OR_TAG = Pattern.compile("<[^/][^>]*>[^<]+</[^>]+>|<[^>]+>");

    enum Gap {
        MESSAGE_ID,
        STAMP,
        DATE,
        COUNT,
        TAG,
        UETR,
        AMOUNT,
        PAYER_BANK,
        PAYEE_BANK,
        FROM,
        TO,
        DEBTOR,
        CREDITOR,
        TEXT
    }

    private final List<byte[]> texts = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();

    Template(String text) {
        String[] parts = text.split("[{}]", -1);
        for (int i = 0; i < parts.length; i++) {
            if (i % 2 == 0) texts.add(parts[i].getBytes(UTF_8));
            else gaps.add(Gap.valueOf(parts[i]));
        }
    }

    /// Gives elements that have no prefix and no layout those of the dialect.
    ///
    /// @param depth of the first tag
    static String laidOut(String xml, Dialect dialect, int depth) {
        var out = new StringBuilder();
        for (Matcher each = ELEMENT_OR_TAG.matcher(xml); each.find(); ) {
            String part = each.group();
            if (part.startsWith("</")) depth--;
            out.append(dialect.indent().repeat(depth)).append(part).append(dialect.lineEnd());
            if (!part.contains("</")) depth++;
        }
        if (dialect.prefix().isEmpty()) return out.toString();
        return out.toString()
                .replaceAll("</?", "$0" + dialect.prefix() + ":")
                .replace(" xmlns=", " xmlns:" + dialect.prefix() + "=");
    }

    void write(ByteBuf out, Function<Gap, String> values) {
        for (int i = 0; i < gaps.size(); i++) {
            out.writeBytes(texts.get(i));
            out.writeCharSequence(values.apply(gaps.get(i)), UTF_8);
        }
        out.writeBytes(texts.getLast());
    }
}
