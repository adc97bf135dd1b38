package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// What a message with one transaction has outside its [Content], though no schema has a place for it there. A reader
/// of a proof could take that for sealed.
///
/// @param recast what was read from the text
public record Additions(String text, Posted recast) {
    private static final Set<String> BESIDE_A_TRANSACTION = Set.of("GrpHdr", "OrgnlGrpInf", "SplmtryData");

    /// Names the first, if there is any.
    public Optional<String> first() {
        String transaction = kind().transaction();
        for (Element part : message().children()) {
            if (!part.name().equals(transaction) && !BESIDE_A_TRANSACTION.contains(part.name()))
                return Optional.of(part.name() + " beside its transaction");
        }
        long sealed = Stream.concat(
                        message().at(transaction).stream(),
                        MessageReader.SHARED_TERMS.stream().flatMap(name -> message().at("GrpHdr", name).stream()))
                .mapToLong(this::transactionsIn)
                .sum();
        var start = Pattern.compile("<([^<>:/\\s]+:)?" + transaction + "[\\s/>]");
        return Optional.of("a second " + transaction)
                .filter(_ -> start.matcher(text).results().count() > sealed);
    }

    /// The message without them, and without its totals. It has the same content.
    public String removed() {
        List<Element> parts = Stream.concat(
                        Posted.sharedBy(message()).stream().map(this::withoutTransactions),
                        message().at(kind().transaction()).stream())
                .toList();
        return new String(Posted.write(version(), parts.getFirst().namespace(), kind(), parts), UTF_8);
    }

    private long transactionsIn(Element part) {
        return (part.name().equals(kind().transaction()) ? 1 : 0)
                + part.children().stream().mapToLong(this::transactionsIn).sum();
    }

    private Element withoutTransactions(Element part) {
        if (transactionsIn(part) == 0) return part;
        boolean isHeader = part.name().equals("GrpHdr");
        return part.holding(part.children().stream()
                .filter(child ->
                        transactionsIn(child) == 0 || (isHeader && MessageReader.SHARED_TERMS.contains(child.name())))
                .toList());
    }

    private Element message() {
        return recast.payments().getFirst();
    }

    private String version() {
        return recast.document().messages().getFirst().version();
    }

    private Kind kind() {
        return Kind.of(version());
    }
}
