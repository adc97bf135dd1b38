package meridian.cli;

/// Standard output took no more, as when its disk is full or its reader has ended.
public final class OutputFailure extends CommandFailure {
    OutputFailure(String where) {
        super("the output could not be written " + where);
    }

    /// The same, with what the user can do about it.
    public CommandFailure advising(String remedy) {
        return new CommandFailure(getMessage() + "; " + remedy, this);
    }
}
