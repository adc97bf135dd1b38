package meridian.protocol.roster;

import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// One process of a bank. Whether it holds a seat is the committee's to say: see [Roster#roleOf].
///
/// @param identityKey identifies it in TLS, and signs what it says about membership
/// @param votingKey signs its votes while it holds a seat. A watcher has none
/// @param resting withdrawn by its bank for maintenance: it gives up its seat and takes none
public record Node(
        String name,
        int bank,
        PublicKey identityKey,
        @Nullable PublicKey votingKey,
        Address address,
        Location location,
        boolean convicted,
        boolean resting)
        implements Writable {
    public Node {
        Names.checkNode(name);
    }

    public boolean isWatcher() {
        return votingKey == null;
    }

    public Peer.Node peer() {
        return new Peer.Node(name);
    }

    public Node withIdentityKey(PublicKey key) {
        return new Node(name, bank, key, votingKey, address, location, convicted, resting);
    }

    public Node withVotingKey(PublicKey key) {
        return new Node(name, bank, identityKey, key, address, location, convicted, resting);
    }

    public Node withAddress(Address moved) {
        return new Node(name, bank, identityKey, votingKey, moved, location, convicted, resting);
    }

    public Node withLocation(Location approved) {
        return new Node(name, bank, identityKey, votingKey, address, approved, convicted, resting);
    }

    public Node withConvicted(boolean isConvicted) {
        return new Node(name, bank, identityKey, votingKey, address, location, isConvicted, resting);
    }

    public Node withResting(boolean isResting) {
        return new Node(name, bank, identityKey, votingKey, address, location, convicted, isResting);
    }

    public static Node read(Reader in) {
        return new Node(
                Names.read(in),
                in.u16(),
                PublicKey.read(in),
                in.optional(PublicKey::read),
                Address.read(in),
                Location.read(in),
                in.bool(),
                in.bool());
    }

    @Override
    public void write(Writer out) {
        out.text(name)
                .u16(bank)
                .put(identityKey)
                .optional(votingKey)
                .put(address)
                .put(location)
                .bool(convicted)
                .bool(resting);
    }
}
