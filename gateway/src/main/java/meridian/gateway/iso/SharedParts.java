package meridian.gateway.iso;

import java.util.List;
import java.util.Set;
import meridian.gateway.json.Invalid;

/// Bounds what a message's rows share. Each row is read with its header and its group, so those cost their size times
/// the number of rows, which the length of the request does not bound.
public final class SharedParts {
    /// As much as the letters of a request's payments may have together.
    private static final long MAX_IN_ALL = 24 << 20;

    private static final int WEIGHT_OF_AN_ELEMENT = 8;
    private static final Set<String> ROWS = Set.of("TxInfAndSts", "TxInf", "CdtTrfTxInf");
    private static final Set<String> GROUPS = Set.of("OrgnlGrpInfAndSts", "OrgnlGrpInf");

    private SharedParts() {}

    /// Of all messages but the pacs.008, whose reader counts its own.
    public static int rowsIn(Posted posted) {
        int rows = 0;
        for (Posted.Other other : posted.others()) {
            for (Element message : messagesIn(other)) rows += rowsIn(message);
        }
        return rows;
    }

    /// @throws Invalid with 413 if they are too large
    static Posted requireBounded(Posted posted) {
        long weight = 0;
        for (Posted.Other other : posted.others()) {
            for (Element message : messagesIn(other)) {
                int rows = rowsIn(message);
                if (rows > 1) weight += rows * sharedIn(message);
            }
        }
        if (weight <= MAX_IN_ALL) return posted;
        throw new Invalid(
                413,
                "too_many_elements",
                "headers and groups, counted once for each of their transactions, may have 24 MiB; split the document");
    }

    private static List<Element> messagesIn(Posted.Other other) {
        Element element = other.element();
        return Envelope.isMessage(element.name()) ? List.of(element) : element.children();
    }

    /// Groups are read with the header too, so they count if there are more of them.
    private static int rowsIn(Element message) {
        int rows = 0;
        int groups = 0;
        for (Object part : message.content()) {
            if (!(part instanceof Element child)) continue;
            if (ROWS.contains(child.name())) rows++;
            else if (GROUPS.contains(child.name())) groups++;
        }
        return Math.max(rows, groups);
    }

    /// A row belongs to one group at most.
    private static long sharedIn(Element message) {
        long others = 0;
        long largestGroup = 0;
        for (Element part : message.children()) {
            if (GROUPS.contains(part.name())) largestGroup = Math.max(largestGroup, weightOf(part));
            else if (!ROWS.contains(part.name())) others += weightOf(part);
        }
        return others + largestGroup;
    }

    private static long weightOf(Element element) {
        long weight = WEIGHT_OF_AN_ELEMENT;
        for (Object part : element.content())
            weight += part instanceof Element child ? weightOf(child) : ((String) part).length() + 1;
        return weight;
    }
}
