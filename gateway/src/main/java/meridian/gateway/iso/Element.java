package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.namespace.QName;
import org.jspecify.annotations.Nullable;

/// An element of a message that is passed on or read whole, less its comments and prefixes.
///
/// @param content texts and elements, in order
public record Element(String namespace, String name, Map<QName, String> attributes, List<Object> content) {
    private static final int MAX_ID_LENGTH = 35;

    static Element of(String name, Object... content) {
        return new Element("", name, Map.of(), List.of(content));
    }

    public List<Element> children() {
        var children = new ArrayList<Element>();
        for (Object part : content) {
            if (part instanceof Element child) children.add(child);
        }
        return children;
    }

    /// Its first child of this name.
    @Nullable
    Element first(String name) {
        for (int i = 0, parts = content.size(); i < parts; i++) {
            if (content.get(i) instanceof Element child && child.name.equals(name)) return child;
        }
        return null;
    }

    /// All that lie at this path below it.
    public List<Element> at(String... path) {
        return collect(path, 0, List.of());
    }

    /// Most paths find one element or none, and then it makes no list that can grow.
    private List<Element> collect(String[] path, int depth, List<Element> before) {
        if (depth == path.length) {
            if (before.isEmpty()) return List.of(this);
            List<Element> all = before.size() == 1 ? new ArrayList<>(before) : before;
            all.add(this);
            return all;
        }
        List<Element> found = before;
        for (int i = 0, parts = content.size(); i < parts; i++) {
            if (content.get(i) instanceof Element child && child.name.equals(path[depth]))
                found = child.collect(path, depth + 1, found);
        }
        return found;
    }

    /// The text of the one element at this path, or empty if there is none.
    ///
    /// @throws Invalid if there are several
    public String text(String... path) {
        List<Element> found = at(path);
        if (found.size() > 1) throw Pacs008.malformed(null, String.join("/", path) + " is given twice");
        if (found.isEmpty()) return "";
        List<Object> parts = found.getFirst().content;
        if (parts.size() == 1 && parts.getFirst() instanceof String whole) return whole.strip();
        var text = new StringBuilder();
        for (Object part : parts) {
            if (part instanceof String piece) text.append(piece);
        }
        return text.toString().strip();
    }

    /// The same for an identifier.
    String id(String... path) {
        String text = text(path);
        if (text.codePointCount(0, text.length()) <= MAX_ID_LENGTH && !hasControls(text)) return text;
        throw Pacs008.malformed(
                null, String.join("/", path) + " is longer than 35 characters, or has a control character");
    }

    static boolean hasControls(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isISOControl(text.charAt(i))) return true;
        }
        return false;
    }

    Element named(String other) {
        return new Element(namespace, other, attributes, content);
    }

    Element holding(List<?> other) {
        return new Element(namespace, name, attributes, List.copyOf(other));
    }
}
