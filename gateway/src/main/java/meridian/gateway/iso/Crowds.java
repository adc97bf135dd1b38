package meridian.gateway.iso;

import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
        return among(
                message.transactions(),
                Transaction::identity,
                each -> each.amount().stripTrailingZeros().toString());
    }

    /// For a caller that does not say. Those with one `MsgId` and stamp are taken for one message.
    static ToLongFunction<Instruction> among(List<Instruction> all) {
        return among(
                all.stream()
                        .filter(each -> !each.identity().identifiers().isEmpty())
                        .toList(),
                Instruction::identity,
                each -> each.amount() + "\n" + each.identity().messageId() + "\n"
                        + each.identity().created());
    }

    private static <T> ToLongFunction<T> among(List<T> all, Function<T, Identity> identity, Function<T, String> rest) {
        if (all.size() <= 1) return _ -> NONE;
        var numbers = new IdentityHashMap<T, Long>();
        for (List<T> group : all.stream()
                .collect(groupingBy(each -> identity.apply(each).endToEndId() + "\n" + rest.apply(each)))
                .values()) {
            List<Identity> members = group.stream().map(identity).toList();
            if (members.size() == 1 || !hasKin(members)) continue;
            long number = numberOf(members);
            group.forEach(each -> numbers.put(each, number));
        }
        return each -> numbers.getOrDefault(each, NONE);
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
