package meridian.testkit.chaos.traffic;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Picks elements out of a gateway's XML, none of which may lie inside another of its own name. A parser would cost
/// the callers more than their traffic does; the gateway's own tests hold its documents against the schemas.
final class Elements {
    private static final Map<String, Pattern> PATTERNS = new ConcurrentHashMap<>();

    private Elements() {}

    /// The content of each element of that name.
    static List<String> all(String xml, String name) {
        return matcher(xml, name).results().map(found -> found.group(1)).toList();
    }

    /// The content of the first element along that path, whose steps may skip levels. Empty if there is none.
    static String text(String xml, String... path) {
        String content = xml;
        for (String name : path) {
            Matcher found = matcher(content, name);
            content = found.find() ? found.group(1) : "";
        }
        return content;
    }

    private static Matcher matcher(String xml, String name) {
        return PATTERNS.computeIfAbsent(
                        name, _ -> Pattern.compile("<" + name + "(?: [^>]*)?>(.*?)</" + name + ">", Pattern.DOTALL))
                .matcher(xml);
    }
}
