package meridian.cli.banking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import meridian.cli.payment.BankGateway;
import meridian.client.Status;

/// The ids of a command that sends several operations. The first has the command's own id, so that this can be looked
/// up and cancelled, and each other has one that is derived from it. Releases before 3.0.0 derived the first too.
final class CommandIds {
    /// The name of the first of several linked transfers.
    static final String FIRST_LINKED = "0";

    private CommandIds() {}

    /// @param name tells the operation from the command's others
    static UUID derived(UUID commandId, String name) {
        return UUID.nameUUIDFromBytes((commandId + "/" + name).getBytes(UTF_8));
    }

    /// The first operation's id, for a command that may have run before: the derived one if an earlier release used
    /// it, so that nothing is done twice. Cancelling the command's id did not stop such a release.
    static UUID ofFirst(BankGateway gateway, UUID commandId, String name) throws InterruptedException {
        boolean isTaken = gateway.outcome(commandId)
                .filter(own -> own.status() != Status.CANCELLED)
                .isPresent();
        UUID derived = derived(commandId, name);
        return isTaken || gateway.outcome(derived).isEmpty() ? commandId : derived;
    }
}
