package meridian.gateway.iso;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What became of one request's transactions.
///
/// @param verdicts by position, what the payee's bank has signed, or empty
public record Settled(List<Settlement> settlements, IntFunction<String> verdicts) {
    public Stream<Pacs002.Entry> entries(List<Payment> payments) {
        return IntStream.range(0, payments.size())
                .mapToObj(i -> Pacs002.Entry.of(payments.get(i), settlements.get(i), verdicts.apply(i)));
    }
}
