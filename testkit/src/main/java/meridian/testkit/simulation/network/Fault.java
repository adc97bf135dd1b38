package meridian.testkit.simulation.network;

import java.lang.StackWalker.StackFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/// A rule that is meant to withhold or alter messages. If it never does, its test shows nothing: that happens when the
/// product begins to send another kind of message than the rule names.
public final class Fault {
    private static final ScopedValue<List<Fault>> PLANNED = ScopedValue.newInstance();

    /// These draw their faults by chance, and many miss.
    private static final String RANDOM_RUNS = "meridian.testkit.simulation.search.";

    private final List<StackFrame> origin;
    private boolean isOwed = true;

    private Fault(List<StackFrame> origin) {
        this.origin = origin;
    }

    /// Plays a story, and fails if a fault that it planned on this thread never struck. Of the faults that one
    /// line plans in a loop, one must strike.
    public static <X extends Throwable> void requireEachToStrike(ScopedValue.CallableOp<?, X> story) throws X {
        var planned = new ArrayList<Fault>();
        ScopedValue.where(PLANNED, planned).call(story);
        var missed = new TreeSet<String>();
        planned.forEach(fault -> missed.add(fault.place()));
        planned.stream().filter(fault -> !fault.isOwed).forEach(fault -> missed.remove(fault.place()));
        if (!missed.isEmpty()) throw new AssertionError("a fault never struck: " + String.join("; ", missed));
    }

    static Fault planned() {
        if (!PLANNED.isBound()) return new Fault(List.of());
        var fault = new Fault(StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(Fault::isOfTheNetwork)
                        .takeWhile(frame -> !frame.getClassName().startsWith("org.junit."))
                        .filter(frame -> frame.getClassName().startsWith("meridian."))
                        .toList()));
        if (fault.origin.stream().noneMatch(frame -> frame.getClassName().startsWith(RANDOM_RUNS)))
            PLANNED.get().add(fault);
        return fault;
    }

    void strike() {
        isOwed = false;
    }

    void excuse() {
        isOwed = false;
    }

    boolean isOwed() {
        return isOwed;
    }

    private static boolean isOfTheNetwork(StackFrame frame) {
        return List.of(Fault.class.getName(), SimNetwork.class.getName()).contains(frame.getClassName());
    }

    private String place() {
        return String.join(
                " < ",
                origin.stream()
                        .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                        .toList());
    }
}
