package meridian.client.post;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.client.core.Gateway;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.PostMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The nodes through which a gateway's letters go. No relay passes a parcel to another, so a gateway listens at every
/// standby and member, and two meet if they reach any one in common. Members carry only what standbys have failed to.
final class Relays {
    private static final long LISTEN_NANOS = 500_000_000;
    private static final long SILENT_NANOS = 1_200_000_000;

    private final Gateway gateway;
    private final Loop loop;
    private final long startedNanos;
    private final Map<Peer.Node, Long> answeredNanos = new HashMap<>();
    private final Writer out = new Writer();
    private final Distances distances = new Distances();
    private List<Peer.Node> standbys = List.of();
    private List<Peer.Node> nearStandbys = List.of();
    private List<Peer.Node> members = List.of();
    private long box;
    private long listenedNanos;

    Relays(Gateway gateway, Loop loop) {
        this.gateway = gateway;
        this.loop = loop;
        startedNanos = loop.nanoTime();
    }

    /// Calls on every relay, if that is due. Says whether it was, since only then are silent ones given up.
    boolean listen(long atBox) {
        long now = loop.nanoTime();
        if (atBox == box && now - listenedNanos < LISTEN_NANOS) return false;
        box = atBox;
        listenedNanos = now;
        answeredNanos.values().removeIf(at -> now - at > SILENT_NANOS);
        review();
        distances.asked(now);
        for (Role role : List.of(Role.STANDBY, Role.CORE)) {
            for (Peer.Node relay : nodes(role)) gateway.post().send(relay, new PostMessage.Listen(box));
        }
        return true;
    }

    /// A standby that takes a seat carries on only until gateways have left it, and reads at a member's pace.
    void leaveTheSeated() {
        for (Peer.Node standby : standbys) {
            if (!gateway.roster().isSeated(standby.name())) continue;
            answeredNanos.remove(standby);
            review();
        }
    }

    void answered(Peer.Node relay, long arrivedNanos) {
        distances.answered(relay, arrivedNanos);
        if (answeredNanos.put(relay, loop.nanoTime()) == null) review();
    }

    boolean isLive(Peer.Node relay) {
        return standbys.contains(relay) || members.contains(relay);
    }

    /// Whether it is a member, although a standby answers.
    boolean isDetour(Peer.Node relay) {
        return !standbys.isEmpty() && members.contains(relay);
    }

    /// A standby if any answers, or else a member. Null while none does.
    Peer.@Nullable Node pick(int turn) {
        if (!standbys.isEmpty()) return standbys.get(Math.floorMod(turn, standbys.size()));
        boolean mayYetAnswer = loop.nanoTime() - startedNanos < LISTEN_NANOS
                && !nodes(Role.STANDBY).isEmpty();
        return mayYetAnswer ? null : pickMember(turn);
    }

    boolean isNear(Peer.Node relay) {
        return nearStandbys.contains(relay);
    }

    /// One of the nearest standbys. Null while none answers.
    Peer.@Nullable Node pickNear(int turn) {
        return nearStandbys.isEmpty() ? null : nearStandbys.get(Math.floorMod(turn, nearStandbys.size()));
    }

    Peer.@Nullable Node pickMember(int turn) {
        return members.isEmpty() ? null : members.get(Math.floorMod(turn, members.size()));
    }

    void send(Peer.Node relay, int bank, long toBox, Parcel parcel) {
        Parcel.VARIANTS.write(out.clear(), parcel);
        gateway.post().send(relay, new PostMessage.Carry(bank, box, toBox, new Bytes(out.toBytes())));
    }

    void knock(int bank, int turn) {
        List<Peer.Node> members = nodes(Role.CORE);
        gateway.post().send(members.get(Math.floorMod(turn, members.size())), new PostMessage.Knock(bank));
    }

    private void review() {
        standbys = answering(Role.STANDBY);
        nearStandbys = distances.nearestOf(standbys);
        members = answering(Role.CORE);
    }

    private List<Peer.Node> answering(Role role) {
        return nodes(role).stream().filter(answeredNanos::containsKey).toList();
    }

    private List<Peer.Node> nodes(Role role) {
        return gateway.roster().nodes(role).stream().map(Node::peer).toList();
    }
}
