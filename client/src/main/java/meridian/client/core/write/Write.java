package meridian.client.core.write;

/// A submission on its way to the loop.
public record Write(Writes writes, Submission submission) implements Inbox.Call {
    @Override
    public int weight() {
        return Math.max(1, submission.size());
    }

    @Override
    public boolean isPatient() {
        return true;
    }

    @Override
    public void offered() {
        writes.offered(submission);
    }

    @Override
    public void run() {
        writes.submit(submission);
    }

    /// Without a look at the index, an earlier attempt cannot be ruled out, so this is no refusal.
    @Override
    public void turnAway(String reason) {
        submission.leaveRestPending(reason);
        submission.future().complete(submission);
    }
}
