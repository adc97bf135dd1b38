package meridian.protocol.message;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Set;
import java.util.stream.Stream;

/// The kinds of message that one kind of peer has a reason to send to another. Any other is dropped before it is
/// decoded, so a new kind travels nowhere until it, or its family, is listed here.
@SuppressWarnings("ImmutableEnumChecker") // The set is unmodifiable.
public enum Direction {
    GATEWAY_TO_NODE(
            ClientMessage.Submit.class,
            ClientMessage.Subscribe.class,
            ClientMessage.Query.class,
            ClientMessage.Poll.class,
            ClientMessage.Relay.class,
            ClientMessage.Present.class,
            ClientMessage.Inquiry.class,
            ClientMessage.AnyRestart.class,
            ClientMessage.OwnAct.class,
            PostMessage.Listen.class,
            PostMessage.Knock.class,
            PostMessage.Carry.class,
            EvidenceMessage.class),
    NODE_TO_GATEWAY(
            ClientMessage.Executed.class,
            ClientMessage.Certified.class,
            ClientMessage.Epochs.class,
            ClientMessage.Reply.class,
            ClientMessage.Unavailable.class,
            ClientMessage.Polled.class,
            ClientMessage.Relay.class,
            ClientMessage.Relayed.class,
            ClientMessage.Lacking.class,
            ClientMessage.ActJudged.class,
            PostMessage.Listening.class,
            PostMessage.Knock.class,
            PostMessage.Carry.class,
            EvidenceMessage.class),
    WATCHER_TO_NODE(ConsensusMessage.OfferAct.class, FollowMessage.class, EvidenceMessage.class, MonitorMessage.class),
    NODE_TO_NODE(
            ConsensusMessage.class,
            MembershipMessage.class,
            FollowMessage.class,
            EvidenceMessage.class,
            MonitorMessage.class);

    private final Set<Class<? extends Message>> kinds;

    Direction(Class<?>... listed) {
        kinds = Messages.kinds().stream()
                .filter(kind -> Stream.of(listed).anyMatch(each -> each.isAssignableFrom(kind)))
                .collect(toUnmodifiableSet());
    }

    public boolean carries(Class<? extends Message> kind) {
        return kinds.contains(kind);
    }
}
