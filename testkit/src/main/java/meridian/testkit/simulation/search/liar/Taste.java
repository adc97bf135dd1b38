package meridian.testkit.simulation.search.liar;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.testkit.simulation.machine.Dice;

/// Dice that give the same answer whenever they are asked the same question, but for a rare whim. A liar that draws
/// each message afresh makes noise and is soon deposed. One that repeats its choices has a strategy.
final class Taste {
    private static final double RESTRAINT = 0.15;

    private final long seed;
    private final String topic;
    private final double whims;
    private final double restlessness;
    private final Dice dice;
    private final Map<String, String> answers;

    /// @param whims the share of answers that are drawn afresh
    Taste(long seed, double whims, Dice dice) {
        this(seed, "", whims, dice, new TreeMap<>());
    }

    private Taste(long seed, String topic, double whims, Dice dice, Map<String, String> answers) {
        this.seed = seed;
        this.topic = topic;
        this.whims = whims;
        this.restlessness = new Dice(seed).nextBoolean() ? 1 : RESTRAINT;
        this.dice = dice;
        this.answers = answers;
    }

    /// Answers the same questions independently of any other topic.
    Taste about(String subtopic) {
        return new Taste(seed, topic + subtopic + " ", whims, dice, answers);
    }

    Taste withoutWhims() {
        return new Taste(seed, topic, 0, dice, answers);
    }

    /// For choices that need not last.
    Dice dice() {
        return dice;
    }

    boolean likes(String question, double probability) {
        boolean likes = diceFor(question).chance(probability);
        if (likes) noted(question, "yes");
        return likes;
    }

    /// For a departure from honest conduct that the lie does not need. Half of all strategies have hardly any, since
    /// many at once only get a liar deposed before any of them tells.
    boolean hasQuirk(String question, double probability) {
        return likes(question, probability * restlessness);
    }

    /// A choice that is listed twice is twice as likely.
    <T> T pick(String question, List<T> choices) {
        return noted(question, diceFor(question).pick(choices));
    }

    long scale(String question, long low, long high) {
        return noted(question, diceFor(question).scale(low, high));
    }

    /// The first answers so far, without the noes.
    @Override
    public String toString() {
        return answers.toString();
    }

    private Dice diceFor(String question) {
        return dice.chance(whims) ? dice : new Dice(seed + topic.hashCode() * 1_000_003L + question.hashCode());
    }

    private <T> T noted(String question, T answer) {
        answers.computeIfAbsent(
                topic + question, _ -> answer instanceof Class<?> kind ? kind.getSimpleName() : String.valueOf(answer));
        return answer;
    }
}
