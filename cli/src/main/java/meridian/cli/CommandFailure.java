package meridian.cli;

/// Ends a command with exit code 1. The message is the one line that the user sees, so it names the cause and, where
/// there is one, the remedy.
public class CommandFailure extends RuntimeException {
    public CommandFailure(String message) {
        super(message);
    }

    public CommandFailure(String message, Throwable cause) {
        super(message, cause);
    }
}
