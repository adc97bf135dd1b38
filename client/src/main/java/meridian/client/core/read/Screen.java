package meridian.client.core.read;

import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;

/// The hashing that replies need, done on the threads for questions so that payments do not wait for it. Every message
/// from a node passes through here before it reaches the loop, which verifies the anchor.
public final class Screen {
    private Screen() {}

    /// Turns a reply into a refusal unless each balance or feed page in it leads to its anchor.
    public static ClientMessage pass(ClientMessage message) {
        if (!(message instanceof ClientMessage.Reply reply)) return message;
        var anchor = reply.anchor();
        boolean leadsThere = switch (reply.finding()) {
            case Finding.Balance(var proofs) -> proofs.stream().allMatch(proof -> proof.isIn(anchor.commit()));
            case Finding.Feed(var page) -> page.leadsTo(anchor.commit());
            default -> true;
        };
        return leadsThere ? reply : new ClientMessage.Unavailable(reply.id());
    }
}
