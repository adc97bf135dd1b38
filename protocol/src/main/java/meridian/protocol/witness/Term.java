package meridian.protocol.witness;

import meridian.protocol.port.GuardedLoop;
import meridian.protocol.port.Loop;

/// A loop, for as long as one witness is in use. Its tasks and timers do nothing after that.
public final class Term extends GuardedLoop {
    private volatile boolean isOver;

    public Term(Loop loop) {
        super(loop);
    }

    public void end() {
        isOver = true;
    }

    @Override
    protected void run(Runnable task) {
        if (!isOver) task.run();
    }
}
