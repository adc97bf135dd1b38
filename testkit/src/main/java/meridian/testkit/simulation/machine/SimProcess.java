package meridian.testkit.simulation.machine;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;

/// One life of a program, from its start to its death. Nothing that it scheduled runs after that.
public final class SimProcess {
    /// Unwinds the task during which its process died. It is an `Error`, so that production code does not catch it.
    public static final class Death extends Error {
        public Death() {
            super(null, null, false, false);
        }
    }

    private final Machine machine;
    private final Consumer<String> onStop;
    private final Map<String, SimLoop> loops = new HashMap<>();
    private final List<Runnable> held = new ArrayList<>();
    private final long nanoOrigin;
    private long endedNanos = Long.MAX_VALUE;
    private boolean paused;

    /// @param onStop hears the cause when the process ends itself
    public SimProcess(Machine machine, Consumer<String> onStop) {
        this.machine = machine;
        this.onStop = onStop;
        // A JVM's nanoTime has an arbitrary origin, and may be negative.
        this.nanoOrigin = machine.dice().nextLong() >> 8;
    }

    public Machine machine() {
        return machine;
    }

    public Loop loop(String name) {
        return loopNamed(name);
    }

    public void holdUp(String loop, long nanos) {
        loopNamed(loop).holdUp(nanos);
    }

    private SimLoop loopNamed(String name) {
        return loops.computeIfAbsent(name, _ -> new SimLoop(this));
    }

    int busyLoops() {
        int busy = 0;
        for (SimLoop loop : loops.values()) {
            if (loop.isBusy()) busy++;
        }
        return busy;
    }

    /// About how much memory the program holds, with the tasks that wait for its loops.
    public long heapBytes(Object program) {
        var roots = new ArrayList<>(List.of(program));
        loops.values().forEach(loop -> roots.add(loop.waiting()));
        return Heap.bytesReachableFrom(roots);
    }

    public boolean isAlive() {
        return endedNanos == Long.MAX_VALUE;
    }

    public boolean wasAliveAt(long nanos) {
        return nanos <= endedNanos;
    }

    public boolean isPaused() {
        return paused;
    }

    public void kill() {
        if (isAlive()) endedNanos = machine.scheduler().nowNanos();
        held.clear();
    }

    /// The program's own decision to exit.
    public void stop(String cause) {
        if (!isAlive()) return;
        kill();
        onStop.accept(cause);
    }

    /// Freezes every loop. Timers and messages wait, and the clocks go on.
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        held.forEach(event -> machine.scheduler().at(0, event));
        held.clear();
    }

    /// Runs the program's code now, or when the process resumes, or never if it is dead. A failing disk stops the
    /// process, as it does in production. Any other exception is a bug, and ends the simulation.
    public void run(Runnable code) {
        if (!isAlive()) return;
        if (paused) {
            held.add(() -> run(code));
            return;
        }
        try {
            Trace.running(machine, code);
        } catch (Death _) {
            kill();
        } catch (UncheckedIOException e) {
            stop("the disk failed: " + e.getMessage());
        } catch (RuntimeException e) {
            throw new AssertionError("CRASH: " + machine + " threw " + e, e);
        }
    }

    long nanoTime() {
        return nanoOrigin + machine.scheduler().nowNanos();
    }
}
