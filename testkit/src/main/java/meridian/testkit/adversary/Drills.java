package meridian.testkit.adversary;

import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The adversaries by the names that `meridian drill` knows.
public final class Drills {
    public static final String HEAL = "heal";

    /// @param argument how its one argument is written in the help, or empty if it takes none
    private record Drill(String name, String argument, String help, BiFunction<String, Roster, Adversary> make) {
        Drill(String name, String help, Supplier<Adversary> make) {
            this(name, "", help, (_, _) -> make.get());
        }

        String usage() {
            return (name + " " + argument).strip();
        }
    }

    private static final List<Drill> ALL = List.of(
            new Drill("equivocate", "show half of the members other blocks and votes", Equivocator::new),
            new Drill("slow", "MS", "delay all that it sends", (ms, _) -> new Slow(millis(ms))),
            new Drill("censor", "BANK", "leave a bank out of its blocks", (b, roster) -> new Censor(bank(b, roster))),
            new Drill("isolate", "cut it off from everyone", Isolated::new),
            new Drill(
                    "whisper",
                    "NODE",
                    "show one conflicting vote to one member",
                    (node, roster) -> new Whisperer(roster.requireNode(node).name())),
            new Drill(
                    "whisper-gateway",
                    "BANK",
                    "show one false result to one gateway",
                    (bank, roster) -> new GatewayWhisperer(bank(bank, roster))),
            new Drill("false-commit", "sign one false result and hide the true one", FalseCommitter::new),
            new Drill("skip", "deny one vote to finalize", Skipper::new),
            new Drill(
                    "whisper-skip",
                    "NODE",
                    "deny one vote to finalize, to that member",
                    (node, roster) -> new Skipper(roster.requireNode(node).name())),
            new Drill("overstay", "sign a result after its epoch ends", Overstayer::new),
            new Drill("withhold", "keep proposals, results and data back", Withholder::new),
            new Drill("stonewall", "with f others: let the next batch be locked, and not finalized", Stonewaller::new),
            new Drill("flood", "send thousands of meaningless votes", Flooder::new),
            new Drill(
                    "smokescreen",
                    "NODE",
                    "flood, and after 3 s also whisper",
                    (node, roster) -> new Smokescreen(roster.requireNode(node).name())),
            new Drill("conceal", "pass on no evidence", Concealer::new),
            new Drill("accuse", "spread forged proofs against honest members", Accuser::new),
            new Drill("replay-proof", "offer the next real proof against every member", ProofReplayer::new),
            new Drill("foreign-proof", "spread a proof of its own cheating on another ledger", Foreigner::new),
            new Drill(
                    "slander",
                    "NODE",
                    "try to evict or fence an honest member",
                    (node, roster) -> new Slanderer(roster.requireNode(node).name())),
            new Drill("wrong-data", "serve damaged blocks and state", WrongData::new),
            new Drill("trickle", "MS", "serve one piece of data a period", (ms, _) -> new Trickler(millis(ms))),
            new Drill(
                    "fork",
                    "HEIGHT",
                    "with the leader, f+1 in all: fork the ledger at a coming height",
                    (height, _) -> new Forker(positive(height))),
            new Drill(
                    "wrong-result",
                    "HEIGHT",
                    "with 2f others: certify a wrong state at a coming height",
                    (height, _) -> new WrongResult(positive(height))));

    private Drills() {}

    /// The adversary that words such as `slow 200` name, or null for [#HEAL].
    ///
    /// @throws IllegalArgumentException with the reason, if they name none
    public static @Nullable Adversary parse(List<String> words, Roster roster) {
        if (words.equals(List.of(HEAL))) return null;
        String name = words.isEmpty() ? "" : words.getFirst();
        Drill drill = ALL.stream()
                .filter(known -> known.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no drill '" + String.join(" ", words) + "'"));
        if (words.size() != (drill.argument().isEmpty() ? 1 : 2)) {
            throw new IllegalArgumentException("this drill is written '" + drill.usage() + "'");
        }
        try {
            return drill.make().apply(words.getLast(), roster);
        } catch (MalformedException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /// One line for each drill.
    static List<String> help() {
        return Stream.concat(
                        ALL.stream().map(drill -> "  %-22s %s".formatted(drill.usage(), drill.help())),
                        Stream.of("  %-22s %s".formatted(HEAL, "behave honestly again")))
                .toList();
    }

    private static Duration millis(String text) {
        return Duration.ofMillis(positive(text));
    }

    private static long positive(String text) {
        if (!text.matches("[1-9][0-9]{0,11}")) {
            throw new IllegalArgumentException("'" + text + "' is not a positive whole number");
        }
        return Long.parseLong(text);
    }

    private static int bank(String name, Roster roster) {
        Bank bank = roster.bankNamed(name);
        if (bank == null) throw new IllegalArgumentException("there is no bank " + name);
        return bank.index();
    }
}
