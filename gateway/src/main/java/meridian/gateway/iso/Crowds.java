package meridian.gateway.iso;

import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import meridian.gateway.iso.Message.Transaction;
import meridian.protocol.crypto.Sha256;

/// Two transactions of one message are two payments, though they share its name. Those with one `EndToEndId` and amount
/// are a *crowd* if [Kinship] would otherwise take any two of them for copies. A crowd's number comes from the
/// identifiers of all its members, so a copy of the message in which any has changed has another.
final class Crowds {
    static final long NONE = 0;

    /// Any reader of JSON keeps this many.
    private static final int BITS = 53;

    private Crowds() {}

    static ToLongFunction<Transaction> in(Message message) {
        if (message.transactions().size() == 1) return _ -> NONE;
        var numbers = new HashMap<String, Long>();
        message.transactions().stream().collect(groupingBy(Crowds::keyOf)).forEach((key, group) -> {
            List<Identity> members = group.stream().map(Transaction::identity).toList();
            if (members.size() > 1 && hasKin(members)) numbers.put(key, numberOf(members));
        });
        return each -> numbers.getOrDefault(keyOf(each), NONE);
    }

    private static String keyOf(Transaction each) {
        return each.identity().endToEndId() + "\n" + each.amount().stripTrailingZeros();
    }

    private static boolean hasKin(List<Identity> members) {
        Map<String, Set<Naming>> byInstructionId = new HashMap<>();
        for (Identity each : members)
            byInstructionId
                    .computeIfAbsent(each.instructionId(), _ -> new HashSet<>())
                    .add(Naming.of(each));
        Set<Naming> withNone = byInstructionId.getOrDefault("", Set.of());
        for (var given : byInstructionId.entrySet()) {
            for (Naming one : given.getValue()) {
                // Two with the very same identifiers are twins.
                if (given.getValue().stream().anyMatch(other -> other != one && one.sharesOnlyTheMessageWith(other))
                        || (!given.getKey().isEmpty() && withNone.stream().anyMatch(one::sharesOnlyTheMessageWith)))
                    return true;
            }
        }
        return false;
    }

    /// Their order does not count.
    private static long numberOf(List<Identity> members) {
        long sum = members.stream()
                .mapToLong(each -> Sha256.of(
                                "pacs.008-crowd/1",
                                out -> out.text(each.tidyId().toString())
                                        .text(each.transactionId())
                                        .text(each.instructionId()))
                        .a())
                .sum();
        return Math.max(1, sum >>> (Long.SIZE - BITS));
    }
}
