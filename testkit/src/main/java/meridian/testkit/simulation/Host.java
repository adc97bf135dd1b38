package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static meridian.testkit.invariant.Promise.NO_NEEDLESS_STOP;

import java.time.Duration;
import meridian.protocol.committee.Peer;
import meridian.testkit.simulation.machine.Machine;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.machine.Tally;
import meridian.testkit.simulation.machine.Trace;
import meridian.testkit.simulation.network.Endpoint;
import meridian.testkit.simulation.network.Interference;
import meridian.testkit.simulation.network.Named;
import org.jspecify.annotations.Nullable;

/// A machine that runs one program, and all that can happen to its process. Killing a dead process, or starting a live
/// one, does nothing.
public abstract class Host implements Named {
    /// Several times what any honest process needs for the small ledgers of a simulation.
    private static final long MAX_HEAP_BYTES = 64 << 20;

    final World world;
    final Machine machine;
    private @Nullable SimProcess process;
    private @Nullable Endpoint endpoint;
    private @Nullable String stopCause;
    private boolean expectedToStop;

    Host(World world, String name, int site) {
        this.world = world;
        this.machine = new Machine(name, site, world.scheduler(), world.dice().fork());
    }

    abstract Peer identity();

    /// Builds the program and makes it listen.
    abstract void launch(SimProcess life, Endpoint network);

    /// Whether the scenario has given the program a reason to exit.
    abstract boolean hasCauseToStop();

    /// Arranges the next start if the program would make one by itself, and says whether it would.
    boolean startsAgainAfter(String cause) {
        return false;
    }

    abstract void ended(boolean powerLost);

    /// The object that holds all of the running program's state.
    Object program() {
        return requireNonNull(endpoint).receiver();
    }

    /// What the running program says of itself.
    abstract String report();

    @Override
    public String name() {
        return machine.name();
    }

    public int site() {
        return machine.site();
    }

    public Tally tally() {
        return machine.processor().tally();
    }

    public boolean isUp() {
        return process != null && process.isAlive();
    }

    public boolean isPaused() {
        return isUp() && process().isPaused();
    }

    public void start() {
        if (isUp()) return;
        note("starts");
        var life = new SimProcess(machine, this::stopped);
        var network = world.network().endpoint(life, identity());
        process = life;
        endpoint = network;
        stopCause = null;
        life.run(() -> launch(life, network));
    }

    /// `kill -9`: peers notice at once, and the page cache survives.
    public void kill() {
        end("is killed", false);
    }

    /// Peers notice only after a timeout, and any part of what was not synced is lost.
    public void cutPower() {
        end("loses power", true);
    }

    public void restart() {
        kill();
        start();
    }

    /// `SIGSTOP`: connections stay open.
    public void pause() {
        note("pauses");
        if (isUp()) process().pause();
    }

    public void resume() {
        if (!isPaused()) return;
        note("resumes");
        process().resume();
    }

    /// Stops its process in bursts of 20 to 160 ms, as other tenants do, with gaps of up to this length between them.
    public Interference limp(Duration longestGap) {
        note("limps, with gaps of up to " + longestGap);
        var limp = new Limp(this, longestGap);
        limp.stopLater();
        return limp;
    }

    /// See [Machine#setClockError].
    public void setClockError(Duration error) {
        note("has its clock off by " + error);
        machine.setClockError(error);
    }

    /// See [Machine#setBusyTick].
    public void setBusyTick(Duration tick) {
        machine.setBusyTick(tick);
    }

    /// See [Machine#setClockStep].
    public void setClockStep(Duration step) {
        note("has its clock stepped by " + step);
        machine.setClockStep(step);
    }

    /// Makes each of its threads take up to this long to wake.
    public void slowDown(Duration longestWake) {
        note("takes up to " + longestWake + " to wake");
        machine.slowDown(longestWake);
    }

    /// Makes each task of each of its threads take this long, as on a host that is short of CPU.
    public void starve(Duration taskCost) {
        note("takes " + taskCost + " a task");
        machine.setTaskCost(taskCost);
    }

    /// Keeps one of its threads busy, while the others run on.
    public void holdUp(String loop, Duration span) {
        note("has its " + loop + " loop held up for " + span);
        process().holdUp(loop, span.toNanos());
    }

    public void restoreSpeed() {
        machine.restoreSpeed();
    }

    /// About how much memory the running process holds. It takes some milliseconds to find out.
    public long heapBytes() {
        return isUp() ? process().heapBytes(program()) : 0;
    }

    public void requireBoundedMemory() {
        long bytes = heapBytes();
        NO_NEEDLESS_STOP.require(
                bytes <= MAX_HEAP_BYTES, () -> name() + " is out of memory, with " + (bytes >> 20) + " MiB");
    }

    /// Lets the program exit by itself. Otherwise that fails the run, unless its disk is full or failing.
    public void expectToStop() {
        expectedToStop = true;
    }

    /// Why the last process exited by itself, or null if it did not.
    public @Nullable String stopCause() {
        return stopCause;
    }

    @Override
    public String toString() {
        return name();
    }

    String describe() {
        if (!isUp()) return stopCause == null ? "down" : "exited: " + stopCause;
        return (isPaused() ? "paused, " : "") + report();
    }

    /// Closes the running process's connections, and gives it a place on the network under a new session.
    Endpoint reconnect() {
        requireNonNull(endpoint).close(false);
        endpoint = world.network().endpoint(process(), identity());
        return endpoint;
    }

    SimProcess process() {
        return requireNonNull(process, "it has never been started");
    }

    void note(String event) {
        Trace.note(world.scheduler(), () -> "fault " + name() + " " + event);
    }

    private void stopped(String cause) {
        stopCause = cause;
        end("exits: " + cause, false);
        if (startsAgainAfter(cause)) return;
        NO_NEEDLESS_STOP.require(expectedToStop || hasCauseToStop(), () -> name() + " exited: " + cause);
    }

    private void end(String how, boolean powerLost) {
        note(how);
        if (process != null) process.kill();
        if (endpoint != null) endpoint.close(powerLost);
        ended(powerLost);
    }
}
