package meridian.client.post;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import meridian.client.core.Gateway;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.PostMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The nodes through which a gateway's letters go. It listens at every standby, so a sender may take any. It turns to
/// the
/// members only while no standby answers.
final class Relays {
    private static final long LISTEN_NANOS = 500_000_000;
    private static final long SILENT_NANOS = 1_200_000_000;

    private final Gateway gateway;
    private final Loop loop;
    private final long startedNanos;
    private final Map<Peer.Node, Long> answeredNanos = new HashMap<>();
    private List<Peer.Node> live = List.of();
    private long box;
    private long listenedNanos;

    Relays(Gateway gateway, Loop loop) {
        this.gateway = gateway;
        this.loop = loop;
        startedNanos = loop.nanoTime();
    }

    void listen(long atBox) {
        long now = loop.nanoTime();
        if (atBox == box && now - listenedNanos < LISTEN_NANOS) return;
        box = atBox;
        listenedNanos = now;
        answeredNanos.values().removeIf(at -> now - at > SILENT_NANOS);
        review();
        var asked = new ArrayList<>(nodes(Role.STANDBY));
        boolean areSilent =
                now - startedNanos > SILENT_NANOS && answering(Role.STANDBY).isEmpty();
        if (asked.isEmpty() || areSilent) asked.addAll(nodes(Role.CORE));
        for (Peer.Node relay : asked) gateway.post().send(relay, new PostMessage.Listen(box));
    }

    void answered(Peer.Node relay) {
        if (answeredNanos.put(relay, loop.nanoTime()) == null) review();
    }

    boolean isLive(Peer.Node relay) {
        return live.contains(relay);
    }

    /// Null while none answers.
    Peer.@Nullable Node pick(int turn) {
        return live.isEmpty() ? null : live.get(Math.floorMod(turn, live.size()));
    }

    /// Another, if there is one.
    Peer.Node after(Peer.Node failed, int spread) {
        int at = live.indexOf(failed);
        return Objects.requireNonNullElse(pick(at < 0 ? spread : at + 1), failed);
    }

    void send(Peer.Node relay, int bank, long toBox, Parcel parcel) {
        var out = new Writer();
        Parcel.VARIANTS.write(out, parcel);
        gateway.post().send(relay, new PostMessage.Carry(bank, box, toBox, new Bytes(out.toBytes())));
    }

    void knock(int bank, int turn) {
        List<Peer.Node> members = nodes(Role.CORE);
        gateway.post().send(members.get(Math.floorMod(turn, members.size())), new PostMessage.Knock(bank));
    }

    private void review() {
        live = answering(Role.STANDBY);
        if (live.isEmpty()) live = answering(Role.CORE);
    }

    private List<Peer.Node> answering(Role role) {
        return nodes(role).stream().filter(answeredNanos::containsKey).toList();
    }

    private List<Peer.Node> nodes(Role role) {
        return gateway.roster().nodes(role).stream().map(Node::peer).toList();
    }
}
