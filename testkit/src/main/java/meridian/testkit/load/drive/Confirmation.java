package meridian.testkit.load.drive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import meridian.client.Answer;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;

/// After a run, sends the first transfer of each stretch of early answers again, and waits for its COMMIT certificate.
/// That pins every stretch to its final place, and the checker's replay covers the outcomes within it.
public final class Confirmation {
    private static final int PER_REQUEST = 5000;

    private Confirmation() {}

    /// The transcript with its final answers. A bank whose gateway does not give them is left at that.
    public static Transcript of(Transcript run, Traffic traffic, Map<Integer, Door> doors) {
        var finals = new ArrayList<Answers>();
        run.answers().stream()
                .filter(answers -> answers.basis().isEarly())
                .collect(groupingBy(Answers::bank))
                .forEach((bank, early) -> confirm(early, traffic, requireNonNull(doors.get(bank)), finals));
        return run.withFinals(finals);
    }

    private static void confirm(List<Answers> early, Traffic traffic, Door door, List<Answers> finals) {
        for (List<Answers> some :
                early.stream().gather(Gatherers.windowFixed(PER_REQUEST)).toList()) {
            var coming = new CompletableFuture<List<Answer>>();
            door.confirm(traffic, some.stream().map(Answers::firstSequence).toList(), coming::complete);
            List<Answer> got = coming.join();
            if (got.size() < some.size()
                    || got.stream().anyMatch(answer -> answer.status().isOpen())) return;
            for (int i = 0; i < some.size(); i++) finals.add(finalOf(some.get(i), got.get(i)));
        }
    }

    private static Answers finalOf(Answers early, Answer answer) {
        int code = Reply.codeOf(answer.status(), answer.reason());
        return new Answers(
                early.bank(), early.firstSequence(), 1, code, answer.height(), answer.index(), answer.basis(), 0);
    }
}
