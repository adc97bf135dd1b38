package meridian.client;

/// A quorum of the members would not order a bank's act. The message is the reason that most of them gave.
public final class ActRefusedException extends RuntimeException {
    public ActRefusedException(String reason) {
        super(reason, null, false, false);
    }
}
